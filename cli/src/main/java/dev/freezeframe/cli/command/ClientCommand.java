package dev.freezeframe.cli.command;

import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import java.io.IOException;

/** A command that needs a configured cluster. */
public abstract class ClientCommand extends CliCommand {
  @Override
  protected final ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    try (FreezeframeClient client = context.connectClient()) {
      return executeCommand(client, context.output());
    }
  }

  protected abstract ExitCode executeCommand(FreezeframeClient client, Output output)
      throws IOException, InterruptedException;
}
