package dev.freezeframe.api.run;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One row of the list of runs. */
public record RunSummary(
    String run,
    String name,
    long epoch,
    RunState state,
    String submittedBy,
    Instant submitTime,
    long elapsedMs,
    @Nullable String pausedBy,
    int taskCount,
    Priority priority) {}
