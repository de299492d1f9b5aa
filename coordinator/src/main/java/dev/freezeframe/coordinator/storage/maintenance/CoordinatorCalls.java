package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.Futures;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import java.util.ArrayList;
import java.util.List;

/** Blocking calls to the coordinator that tolerate concurrent changes of state. */
final class CoordinatorCalls {
  private CoordinatorCalls() {}

  /** Reads the runs that have not been deleted meanwhile. */
  static List<RunView> readRuns(CoordinatorService coordinator, List<RunHeader> headers)
      throws InterruptedException {
    List<RunView> runs = new ArrayList<>();
    for (RunHeader header : headers) {
      try {
        runs.add(Futures.await(coordinator.getRun(header.getId())));
      } catch (RefusalException e) {
        if (e.getCode() != RefusalException.Code.NOT_FOUND) {
          throw e;
        }
      }
    }
    return runs;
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
