package dev.freezeframe.cli.control;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RestartOptions;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.CommandText;
import dev.freezeframe.client.text.StatusText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code freezeframe restart}. */
@Command(description = "Rerun a task, and everything that consumed its outputs or messages.")
public final class RestartCommand extends TaskScopedCommand {
  @Mixin RestartOptions changes = new RestartOptions();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the acknowledgement. Default: 60s.")
  @Nullable Duration timeout;

  @Mixin EpochOption epoch = new EpochOption();

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output)
      throws IOException, InterruptedException {
    RunStatus status =
        changes.toRestart(task).send(client, run, epoch.newRequest().setTimeout(timeout));
    output.printResult(status, () -> formatResult(status));
    boolean pending = requireNonNull(status.restart()).state() == RestartResult.State.PENDING;
    return pending ? ExitCode.TIMED_OUT : ExitCode.SUCCESS;
  }

  private static List<String> formatResult(RunStatus status) {
    List<String> lines = new ArrayList<>(CommandText.formatRestart(status));
    lines.add(StatusText.formatHeadline(status));
    return lines;
  }
}
