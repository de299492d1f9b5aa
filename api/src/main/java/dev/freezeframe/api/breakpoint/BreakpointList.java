package dev.freezeframe.api.breakpoint;

import java.util.List;

/** The breakpoints of a run. */
public record BreakpointList(List<BreakpointInfo> breakpoints) {}
