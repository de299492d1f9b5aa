package dev.freezeframe.cli.control;

import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code freezeframe resume}. */
@Command(description = "Thaw a paused run.")
public final class ResumeCommand extends RunScopedCommand {
  @Mixin EpochOption epoch = new EpochOption();

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    printStatus(output, client.resumeRun(run, epoch.newRequest().build()));
    return ExitCode.SUCCESS;
  }
}
