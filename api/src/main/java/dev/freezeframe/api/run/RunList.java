package dev.freezeframe.api.run;

import java.util.List;

/** The runs of a cluster, in order of submission. */
public record RunList(List<RunSummary> runs) {}
