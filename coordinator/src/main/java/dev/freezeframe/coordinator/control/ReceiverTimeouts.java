package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Keeps the fault of another worker from failing a receiver that times out before the fence. */
final class ReceiverTimeouts {
  private ReceiverTimeouts() {}

  /** Returns {@code finished}, as a lost attempt if it may have waited for a silent worker. */
  static AttemptFinished reviseResult(
      Run run, AttemptFinished finished, Predicate<WorkerId> isReachable) {
    Termination termination = finished.getResult().getTermination();
    if (termination.getCause() != Termination.Cause.TIMEOUT) {
      return finished;
    }
    AttemptFinished.Builder revised = finished.toBuilder();
    findSilentWorker(run, finished.getAttempt().getTask(), isReachable)
        .ifPresent(
            worker ->
                revised
                    .getResultBuilder()
                    .getTerminationBuilder()
                    .setCause(Termination.Cause.LOST)
                    .setMessage(
                        "%s while worker %s, which runs a task upstream, did not answer"
                            .formatted(termination.getMessage(), worker.value())));
    return revised.build();
  }

  private static Optional<WorkerId> findSilentWorker(
      Run run, int receiver, Predicate<WorkerId> isReachable) {
    BitSet upstream = new BitSet();
    Reachability.addReachableTasks(
        Arrays.stream(run.getGraph().getSenders(receiver)),
        task -> listPredecessors(run, task),
        upstream);
    return upstream.stream()
        .mapToObj(run::getTask)
        .filter(state -> state.getPhase() == TaskState.Phase.ASSIGNED)
        .map(state -> WorkerId.of(state.getCurrent().getWorker()))
        .filter(isReachable.negate())
        .findFirst();
  }

  private static IntStream listPredecessors(Run run, int task) {
    return run.getTask(task).getPhase() == TaskState.Phase.SUCCEEDED
        ? IntStream.empty()
        : IntStream.concat(
            Arrays.stream(run.getGraph().getSenders(task)),
            run.getGraph().getTask(task).getDependenciesList().stream()
                .mapToInt(Integer::intValue));
  }
}
