package dev.freezeframe.api.breakpoint;

import java.util.List;

/**
 * A committed breakpoint.
 *
 * @param pendingWorkers workers that have not installed it, whose tasks may still pass it
 */
public record BreakpointResult(
    BreakpointInfo breakpoint, boolean installed, List<String> pendingWorkers) {}
