package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.StoredBackups;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Tells the holders of cut backups which of them they can delete. Methods block. */
public final class BackupRetention {
  private final CoordinatorService service;

  public BackupRetention(CoordinatorService service) {
    this.service = service;
  }

  /**
   * Returns the backups of attempts that are no longer assigned, and the parts of tasks that may
   * have executed since.
   */
  public StoredBackups findObsoleteBackups(StoredBackups stored)
      throws RpcException, InterruptedException {
    Map<String, List<StoredBackups.Backup>> backupsByRun =
        stored.getBackupsList().stream()
            .collect(Collectors.groupingBy(backup -> backup.getId().getAttempt().getRun()));
    StoredBackups.Builder obsolete = StoredBackups.newBuilder();
    try {
      Futures.await(service.confirmLeadership());
      for (var backups : backupsByRun.entrySet()) {
        Predicate<StoredBackups.Backup> isNeeded = readNeededBackups(backups.getKey());
        backups.getValue().stream().filter(isNeeded.negate()).forEach(obsolete::addBackups);
      }
    } catch (RefusalException e) {
      throw new RpcException(RpcErrorCode.NOT_LEADER, String.valueOf(e.getMessage()), e);
    }
    return obsolete.build();
  }

  private Predicate<StoredBackups.Backup> readNeededBackups(String runId)
      throws InterruptedException {
    RunView run;
    try {
      run = Futures.await(service.getRun(runId));
    } catch (RefusalException e) {
      if (e.getCode() == RefusalException.Code.NOT_FOUND) {
        return _ -> false;
      }
      throw e;
    }
    PartValidity validity = new PartValidity(run);
    return backup ->
        isAssigned(run, backup.getId())
            && (!backup.getId().getIsPart()
                || backup.getEpoch()
                    >= validity.getMinEpoch(backup.getId().getAttempt().getTask()));
  }

  private static boolean isAssigned(RunView run, BackupId backup) {
    int task = backup.getAttempt().getTask();
    if (!run.graph().hasTask(task)) {
      return false;
    }
    TaskState state = run.tasks().get(task);
    return state.getPhase() == TaskState.Phase.ASSIGNED
        && state.getCurrent().getNumber() == backup.getAttempt().getNumber()
        && state.getCurrent().getWorker().getNonce() == backup.getOwnerNonce();
  }
}
