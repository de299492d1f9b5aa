package dev.freezeframe.cli.control;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.command.TimingOption;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code freezeframe pause}. */
@Command(description = "Freeze every task of a run.")
public final class PauseCommand extends RunScopedCommand {
  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for every task to freeze. Default: 1s.")
  @Nullable Duration timeout;

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "Shown to other users in status and history.")
  @Nullable String reason;

  @Option(
      names = "--ttl",
      paramLabel = "DURATION",
      description = "Resume automatically after this long.")
  @Nullable Duration ttl;

  @Mixin TimingOption timing = new TimingOption();
  @Mixin EpochOption epoch = new EpochOption();

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    RunStatus status =
        client.pauseRun(
            run, epoch.newRequest().setTimeout(timeout).setReason(reason).setTtl(ttl).build());
    timing.printStatus(output, status);
    return ExitCode.forState(status.state(), RunState.FROZEN);
  }
}
