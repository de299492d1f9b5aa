package dev.freezeframe.coordinator.blocking;

import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.RunHeader;
import java.util.ArrayList;
import java.util.List;

/** Reads many runs without occupying the control thread for long. */
public final class RunViews {
  private RunViews() {}

  /** Returns the runs of {@code headers} that still exist, taking one view at a time. */
  public static List<RunView> readRuns(CoordinatorService service, List<RunHeader> headers)
      throws InterruptedException {
    List<RunView> runs = new ArrayList<>();
    for (RunHeader header : headers) {
      try {
        runs.add(Futures.await(service.getRun(header.getId())));
      } catch (RefusalException e) {
        if (e.getCode() != RefusalException.Code.NOT_FOUND) {
          throw e;
        }
      }
    }
    return runs;
  }
}
