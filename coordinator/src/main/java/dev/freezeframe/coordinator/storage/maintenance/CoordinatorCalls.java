package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.LogRecord;

/** Blocking calls to the coordinator that tolerate concurrent changes of state. */
final class CoordinatorCalls {
  private CoordinatorCalls() {}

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
