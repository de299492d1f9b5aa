package dev.freezeframe.cli.run;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.workflow.Quantities;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code freezeframe wait}. */
@Command(description = "Wait until a run is finished or frozen.")
public final class WaitCommand extends RunScopedCommand {
  @Option(names = "--for", paramLabel = "frozen|finished", description = "Default: finished.")
  WaitCondition condition = WaitCondition.FINISHED;

  @Option(names = "--timeout", paramLabel = "DURATION", description = "Such as 30s. Default: none.")
  Duration timeout = Quantities.MAX_DURATION;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    RunStatus status = client.waitForRun(run, condition, timeout);
    printStatus(output, status);
    return ExitCode.forState(
        status.state(), condition == WaitCondition.FROZEN ? RunState.FROZEN : RunState.SUCCEEDED);
  }
}
