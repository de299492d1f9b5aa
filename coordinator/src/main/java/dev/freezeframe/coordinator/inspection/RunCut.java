package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.inspection.UnavailablePart;
import dev.freezeframe.coordinator.epoch.FreezeStatus;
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
import java.util.HashMap;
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
    Set<Integer> lostTasks,
    LeaderCopies copies) {
  static final String PART_UNREADABLE = "part_unreadable";

  /** A part and the worker that supplied it, which is absent if it is the leader's copy. */
  record FetchedPart(CutPart part, Optional<WorkerAddress> source) {}

  /** Returns the task table of a run, without parts. */
  static RunCut of(RunView run, FreezeStatus freeze) {
    Map<Integer, MissingAttempt.Reason> reasons = new HashMap<>();
    freeze
        .missingTasks()
        .forEach(missing -> reasons.put(missing.attempt().getTask(), missing.reason()));
    return new RunCut(
        run,
        Map.of(),
        reasons,
        freeze.lostTasks(),
        new LeaderCopies(run, freeze.acknowledgements()));
  }

  RunCut withParts(Map<Integer, FetchedPart> fetched) {
    return new RunCut(run, fetched, missingReasons, lostTasks, copies);
  }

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
    if (reason != null) {
      return Json.formatEnum(reason);
    }
    return lostTasks.contains(task) ? "lost" : PART_UNREADABLE;
  }
}
