package dev.freezeframe.cli.control;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code freezeframe step}. */
@Command(description = "Run one task of a frozen run to its next stop.")
public final class StepCommand extends TaskScopedCommand {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the run to freeze again. Default: 60s.")
  @Nullable Duration timeout;

  @Mixin EpochOption epoch = new EpochOption();

  @Override
  protected ExitCode execute(FreezeframeClient client, Output output) {
    RunStatus status =
        client.stepTask(run, epoch.newRequest().setTask(task).setTimeout(timeout).build());
    printStatus(output, status);
    return ExitCode.forState(status.state(), RunState.FROZEN);
  }
}
