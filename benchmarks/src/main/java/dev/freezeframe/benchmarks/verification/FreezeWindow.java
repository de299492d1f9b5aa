package dev.freezeframe.benchmarks.verification;

import java.util.Set;

/**
 * From the receipt of a pause's report until the resume was sent, on the client's wall clock.
 *
 * @param missingTaskIds the tasks that the report named as missing, which may execute meanwhile
 */
public record FreezeWindow(long frozenTimeMs, long resumeTimeMs, Set<String> missingTaskIds) {
  public FreezeWindow(long frozenTimeMs, long resumeTimeMs) {
    this(frozenTimeMs, resumeTimeMs, Set.of());
  }
}
