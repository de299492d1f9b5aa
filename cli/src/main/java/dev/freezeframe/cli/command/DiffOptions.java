package dev.freezeframe.cli.command;

import dev.freezeframe.api.task.AttemptDiff;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code diff}, on the command line and at the prompt. */
public final class DiffOptions {
  @Option(
      names = "--attempt",
      paramLabel = "N",
      description = "Default: the last that has started.")
  @Nullable Integer attempt;

  @Option(names = "--base-run", paramLabel = "RUN", description = "Compare with the task in RUN.")
  @Nullable String baseRun;

  @Option(
      names = "--base-attempt",
      paramLabel = "N",
      description = "Default: the attempt before or, with --base-run, the last one there.")
  @Nullable Integer baseAttempt;

  public AttemptDiff compareAttempts(FreezeframeClient client, String run, String task) {
    return new InspectionClient(client.getConnection())
        .compareAttempts(run, task, attempt, baseRun, baseAttempt);
  }
}
