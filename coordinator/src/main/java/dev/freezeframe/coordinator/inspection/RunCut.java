package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A run's task table together with the parts that were read for some of its assigned tasks.
 *
 * @param parts by task index
 * @param missingReasons the tasks that have not acknowledged the epoch, by task index
 */
record RunCut(
    RunView run,
    Map<Integer, FetchedPart> parts,
    Map<Integer, MissingAttempt.Reason> missingReasons,
    Set<Integer> lostTasks) {
  static final String PART_UNREADABLE = "part_unreadable";

  /** A part and the worker that supplied it, which holds either the attempt or its backup. */
  record FetchedPart(CutPart part, WorkerAddress source) {}

  /** Returns whether tasks may be executing, so that there is no cut to read. */
  static boolean isLive(RunView run) {
    return !RunStates.isPaused(run.header()) && !RunStates.isFinished(run.header());
  }

  Epoch getEpoch() {
    return run.getEpoch();
  }

  String getTaskName(int task) {
    return run.graph().getTaskName(task);
  }

  AttemptState getAttempt(int task) {
    return run.tasks().get(task).getCurrent();
  }

  Optional<FetchedPart> findPart(int task) {
    return Optional.ofNullable(parts.get(task));
  }

  /** Returns the task's counters and variables, unless they are unavailable. */
  Optional<EndpointState> findEndpoint(int task) {
    return run.tasks().get(task).getPhase() == TaskState.Phase.ASSIGNED
        ? findPart(task).map(fetched -> fetched.part().getEndpoint())
        : Optional.of(getAttempt(task).getResult().getEndpoint());
  }

  List<UnavailablePart> listUnavailableParts(Collection<Integer> tasks) {
    return tasks.stream()
        .filter(task -> findEndpoint(task).isEmpty())
        .map(task -> describeUnavailablePart(task, getUnavailabilityReason(task)))
        .toList();
  }

  UnavailablePart describeUnavailablePart(int task, String reason) {
    AttemptState attempt = getAttempt(task);
    return new UnavailablePart(
        getTaskName(task), attempt.getNumber(), attempt.getWorker().getWorker(), reason);
  }

  private String getUnavailabilityReason(int task) {
    MissingAttempt.Reason reason = missingReasons.get(task);
    return reason == null ? PART_UNREADABLE : Json.formatEnum(reason);
  }
}
