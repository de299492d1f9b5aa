package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The log of an attempt that ended without saving it. Only its worker has it, and repair and drains
 * know of that copy once it is recorded as {@code archived_log}.
 */
public record UnrecordedLog(RunView run, AttemptId attempt, Incarnation writer) {
  /** Omits the logs on workers that are fenced or removed. */
  public static List<UnrecordedLog> listLogs(RunView run, ClusterView cluster) {
    return listLogs(run, IntStream.range(0, run.tasks().size()), cluster);
  }

  static List<UnrecordedLog> listLogs(RunView run, IntStream tasks, ClusterView cluster) {
    List<UnrecordedLog> logs = new ArrayList<>();
    for (int task : tasks.toArray()) {
      TaskState state = run.tasks().get(task);
      for (AttemptState attempt : BundleReference.listAttempts(state)) {
        boolean lacksLog =
            attempt.hasResult()
                ? attempt.getResult().getTermination().getCause() == Termination.Cause.LOST
                    && !attempt.getResult().hasSaved()
                : attempt.getNumber() < state.getCurrent().getNumber();
        if (lacksLog
            && attempt.hasWorker()
            && !attempt.hasArchivedLog()
            && isUnfenced(attempt.getWorker(), cluster)) {
          AttemptId id =
              Identifiers.createAttemptId(run.header().getId(), task, attempt.getNumber());
          logs.add(new UnrecordedLog(run, id, attempt.getWorker()));
        }
      }
    }
    return logs;
  }

  /** Returns whether no process of the attempt can still add to the log. */
  boolean isComplete() {
    TaskState state = run.tasks().get(attempt.getTask());
    return !TaskStates.isUnreaped(state, attempt.getNumber());
  }

  /** {@code archive} is the worker's answer. */
  LogRecord.Builder createRecord(SavedBundle archive) {
    return new BundleReference(run, Optional.of(attempt), archive, /* isArchivedLog= */ true)
        .createHoldersRecord(archive.getHoldersList(), List.of());
  }

  private static boolean isUnfenced(Incarnation writer, ClusterView cluster) {
    WorkerState worker = cluster.workers().get(WorkerId.of(writer));
    return worker != null && !worker.getFenced();
  }
}
