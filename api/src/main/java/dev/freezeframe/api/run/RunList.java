package dev.freezeframe.api.run;

import java.util.List;
import java.util.Objects;

/** The runs of a cluster, in order of submission, and what the paused ones hold. */
public record RunList(List<RunSummary> runs, List<PausedRun> pausedRuns) {
  /** The reply of an older release lacks {@code pausedRuns}. */
  public RunList {
    pausedRuns = Objects.requireNonNullElse(pausedRuns, List.of());
  }
}
