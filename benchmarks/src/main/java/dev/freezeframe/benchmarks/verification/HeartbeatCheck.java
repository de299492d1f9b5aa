package dev.freezeframe.benchmarks.verification;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** Compares heartbeats with the reported freezes of one run. Thread-safe. */
public final class HeartbeatCheck {
  private final List<FreezeWindow> windows;
  private final long toleranceMs;
  private final AtomicLongArray thawDelaysMs;

  /**
   * Creates a check that ignores heartbeats within {@code clockTolerance} of a window's ends.
   *
   * @param windows in time order
   */
  public HeartbeatCheck(List<FreezeWindow> windows, Duration clockTolerance) {
    this.windows = List.copyOf(windows);
    this.toleranceMs = clockTolerance.toMillis();
    this.thawDelaysMs = new AtomicLongArray(windows.size());
  }

  /** Returns one description for each freeze in which the task wrote a heartbeat. */
  public List<String> findViolations(String taskId, List<Long> heartbeatTimesMs) {
    List<String> violations = new ArrayList<>();
    int heartbeatIndex = 0;
    for (int windowIndex = 0; windowIndex < windows.size(); windowIndex++) {
      FreezeWindow window = windows.get(windowIndex);
      while (heartbeatTimesMs.get(heartbeatIndex) <= window.frozenTimeMs() + toleranceMs) {
        if (++heartbeatIndex == heartbeatTimesMs.size()) {
          return violations;
        }
      }
      long timeMs = heartbeatTimesMs.get(heartbeatIndex);
      if (timeMs < window.resumeTimeMs() - toleranceMs) {
        violations.add(
            "%s wrote a heartbeat %d ms after the report of freeze %d and %d ms before the resume"
                .formatted(
                    taskId,
                    timeMs - window.frozenTimeMs(),
                    windowIndex,
                    window.resumeTimeMs() - timeMs));
      } else if (heartbeatIndex > 0) {
        thawDelaysMs.accumulateAndGet(windowIndex, timeMs - window.resumeTimeMs(), Math::max);
      }
    }
    return violations;
  }

  /**
   * Returns the time from the resume until the last of the frozen tasks wrote a heartbeat again.
   */
  public long getThawDelayMs(FreezeWindow window) {
    return thawDelaysMs.get(windows.indexOf(window));
  }
}
