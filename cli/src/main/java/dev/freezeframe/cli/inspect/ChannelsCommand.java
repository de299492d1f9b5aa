package dev.freezeframe.cli.inspect;

import dev.freezeframe.api.inspection.ChannelList;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code freezeframe channels}. */
@Command(description = "List the channels of a run with their message counts.")
public final class ChannelsCommand extends RunScopedCommand {
  @Option(
      names = "--task",
      paramLabel = "TASK",
      description = "Only the channels from or to this task.")
  @Nullable String task;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    ChannelList channels = new InspectionClient(client.getConnection()).listChannels(run, task);
    output.printResult(channels, () -> Tables.formatChannels(channels));
    return ExitCode.SUCCESS;
  }
}
