package dev.freezeframe.ninja.run;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.suite.TestReport;
import java.util.Set;

/**
 * How a collected run has ended.
 *
 * @param mixedNames the programs and system files of which it has used several versions. The
 *     affected edges are outdated, and another run needs these as {@link BuildOptions#pinnedNames}.
 * @param isDiscarded nothing was written, because further edges are left to {@code ninja}
 * @param isUnconfirmed it is the run of an interrupted command, and its outcome can come from a
 *     host file that has changed before this command
 */
public record RunOutcome(
    RunStatus status,
    Set<String> mixedNames,
    boolean isDiscarded,
    boolean isUnconfirmed,
    TestReport tests) {}
