package dev.freezeframe.benchmarks.run;

import dev.freezeframe.api.run.RunStatus;
import java.util.Optional;

/**
 * One attempt to freeze a run.
 *
 * @param latencyMs from the request until its reply
 * @param replyTimeMs the client's wall clock at the reply
 * @param frozenStatus empty for a miss: a pause that was partial, refused or timed out
 */
public record Freeze(double latencyMs, long replyTimeMs, Optional<RunStatus> frozenStatus) {
  /** Returns the latency, or infinity for a miss. */
  public double getSampleMs() {
    return isMiss() ? Double.POSITIVE_INFINITY : latencyMs;
  }

  public boolean isMiss() {
    return frozenStatus.isEmpty();
  }
}
