package dev.freezeframe.api.breakpoint;

import org.jspecify.annotations.Nullable;

/** A breakpoint and the user who set it. */
public record BreakpointInfo(
    int id, String glob, String at, @Nullable String condition, boolean once, String user) {}
