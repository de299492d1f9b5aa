package dev.freezeframe.benchmarks.run;

import java.time.Duration;

/**
 * How long a benchmark waits.
 *
 * @param pauseTimeout after which a pause is a miss
 * @param phaseTimeout for all tasks to start, or for the run to finish
 * @param holdTime the minimum time from a {@code frozen} report until the resume
 */
public record RunTimeouts(Duration pauseTimeout, Duration phaseTimeout, Duration holdTime) {}
