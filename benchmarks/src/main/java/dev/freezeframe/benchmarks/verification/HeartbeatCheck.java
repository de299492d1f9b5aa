package dev.freezeframe.benchmarks.verification;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;

/** Compares heartbeats with the reported freezes of one run. Thread-safe. */
public final class HeartbeatCheck {
  /** The time from a resume until the task wrote a heartbeat again. */
  public record Thaw(String taskId, long delayMs) {}

  private final List<FreezeWindow> windows;
  private final long toleranceMs;
  private final Map<FreezeWindow, Thaw> slowestThaws = new ConcurrentHashMap<>();

  /**
   * Creates a check that ignores heartbeats within {@code clockTolerance} of a window's ends.
   *
   * @param windows in time order
   */
  public HeartbeatCheck(List<FreezeWindow> windows, Duration clockTolerance) {
    this.windows = List.copyOf(windows);
    this.toleranceMs = clockTolerance.toMillis();
  }

  /** Returns one description for each freeze in which the task wrote a heartbeat. */
  public List<String> findViolations(String taskId, List<Long> heartbeatTimesMs) {
    List<String> violations = new ArrayList<>();
    int heartbeatIndex = 0;
    for (int windowIndex = 0; windowIndex < windows.size(); windowIndex++) {
      FreezeWindow window = windows.get(windowIndex);
      if (window.missingTaskIds().contains(taskId)) {
        continue;
      }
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
        slowestThaws.merge(
            window,
            new Thaw(taskId, measureUnfrozenMs(windowIndex, timeMs)),
            BinaryOperator.maxBy(Comparator.comparingLong(Thaw::delayMs)));
      }
    }
    return violations;
  }

  /** A frozen task's sleep stands still, so its next heartbeat can follow further freezes. */
  private long measureUnfrozenMs(int windowIndex, long endMs) {
    long delayMs = endMs - windows.get(windowIndex).resumeTimeMs();
    for (FreezeWindow later : windows.subList(windowIndex + 1, windows.size())) {
      if (later.frozenTimeMs() >= endMs) {
        break;
      }
      delayMs -= Math.min(later.resumeTimeMs(), endMs) - later.frozenTimeMs();
    }
    return Math.max(delayMs, 0);
  }

  /**
   * Returns the time from the resume until the last of the frozen tasks wrote a heartbeat again.
   * That includes the rest of its interval, and excludes later freezes.
   */
  public long getThawDelayMs(FreezeWindow window) {
    return findSlowestThaw(window).map(Thaw::delayMs).orElse(0L);
  }

  public Optional<Thaw> findSlowestThaw(FreezeWindow window) {
    return Optional.ofNullable(slowestThaws.get(window));
  }
}
