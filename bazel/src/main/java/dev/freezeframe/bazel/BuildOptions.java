package dev.freezeframe.bazel;

import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.run.SubmitOptions;
import java.util.List;

/**
 * How to start the run of an invocation.
 *
 * @param name the name of the run
 * @param submitOptions with {@code stop} and {@code continue}, the client decides what follows a
 *     failure
 * @param breakpoints set before the first action arrives
 */
public record BuildOptions(
    String name, SubmitOptions submitOptions, List<BreakpointRequest> breakpoints) {}
