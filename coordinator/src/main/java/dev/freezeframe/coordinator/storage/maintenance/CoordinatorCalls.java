package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.LogRecord;
import java.util.Optional;

/** Blocking calls to the coordinator that tolerate concurrent changes of state. */
final class CoordinatorCalls {
  private CoordinatorCalls() {}

  /** Returns nothing if the run has been deleted. */
  static Optional<RunView> findRun(CoordinatorService coordinator, String run)
      throws InterruptedException {
    try {
      return Optional.of(Futures.await(coordinator.getRun(run)));
    } catch (RefusalException e) {
      if (e.getCode() != RefusalException.Code.NOT_FOUND) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** A refusal means that state has changed, and the next pass plans again. */
  static boolean tryCommit(CoordinatorService coordinator, LogRecord record)
      throws InterruptedException {
    try {
      Futures.await(coordinator.commit(record));
      return true;
    } catch (RefusalException _) {
      return false;
    }
  }
}
