package dev.freezeframe.cli.run;

import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.command.TimingOption;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code freezeframe status}. */
@Command(description = "Show the state of a run, its breakpoint hits and its failures.")
public final class StatusCommand extends RunScopedCommand {
  @Mixin TimingOption timing = new TimingOption();

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    timing.printStatus(output, client.getStatus(run));
    return ExitCode.SUCCESS;
  }
}
