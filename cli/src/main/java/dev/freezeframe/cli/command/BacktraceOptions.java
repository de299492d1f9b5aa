package dev.freezeframe.cli.command;

import dev.freezeframe.api.task.MergedBacktrace;
import dev.freezeframe.client.DebugClient;
import dev.freezeframe.client.FreezeframeClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code backtrace}, on the command line and at the prompt. */
public final class BacktraceOptions {
  @Option(names = "--all", description = "Merge the stacks of all frozen tasks into one tree.")
  boolean mergesTasks;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "With --all, name the tasks that are not read by then. Default: 1m.")
  Duration timeout = MergedBacktrace.DEFAULT_TIMEOUT;

  public boolean mergesTasks() {
    return mergesTasks;
  }

  /** Selects all tasks if {@code glob} is null. */
  public MergedBacktrace mergeStacks(FreezeframeClient client, String run, @Nullable String glob) {
    return new DebugClient(client.getConnection())
        .getMergedBacktrace(
            run, glob, timeout, /* includesBacktraces= */ false, /* usesGdb= */ false);
  }
}
