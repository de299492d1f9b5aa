package dev.freezeframe.cli.control;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RestartOptions;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.CommandText;
import dev.freezeframe.client.text.StatusText;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe restart}. */
@Command(description = "Rerun a task, and everything that consumed its outputs or messages.")
public final class RestartCommand extends RunScopedCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TASK",
      description = "A task ID or, with --all or --lost, a glob.")
  @Nullable String task;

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
        changes
            .toRestart(Optional.ofNullable(task), RestartCommand::refuseMissingTask)
            .send(client, run, epoch.newRequest().setTimeout(timeout));
    output.printResult(status, () -> formatResult(status));
    boolean pending = requireNonNull(status.restart()).state() == RestartResult.State.PENDING;
    return pending ? ExitCode.TIMED_OUT : ExitCode.SUCCESS;
  }

  private static String refuseMissingTask() {
    throw CommandException.forInvalidInput("restart needs a TASK, --all GLOB or --lost");
  }

  private static List<String> formatResult(RunStatus status) {
    List<String> lines = new ArrayList<>(CommandText.formatRestart(status));
    lines.add(StatusText.formatHeadline(status));
    return lines;
  }
}
