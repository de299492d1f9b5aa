package dev.freezeframe.api.run;

import java.util.List;

/** The runs of a cluster, in order of submission, and what the paused ones hold. */
public record RunList(List<RunSummary> runs, List<PausedRun> pausedRuns) {}
