package dev.freezeframe.cli.command;

import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import java.io.IOException;

/** A command that needs a configured cluster. */
public abstract class ClientCommand extends CliCommand {
  @Override
  protected final ExitCode execute(CommandContext context)
      throws IOException, InterruptedException {
    try (FreezeframeClient client = context.connectClient()) {
      return execute(client, context.output());
    }
  }

  protected abstract ExitCode execute(FreezeframeClient client, Output output)
      throws IOException, InterruptedException;
}
