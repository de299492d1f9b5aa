package dev.freezeframe.cli.command;

import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The environment of one command.
 *
 * @param configFile the value of {@code --config} or else of {@code FREEZEFRAME_CONFIG}
 */
public record CommandContext(Output output, Optional<Path> configFile) {
  /** Returns a client for the configured cluster. The caller closes it. */
  public FreezeframeClient connectClient() {
    try {
      return FreezeframeClient.connect(loadClientConfig());
    } catch (IOException e) {
      throw createConfigError(e);
    }
  }

  public ClientConfig loadClientConfig() {
    if (configFile.isEmpty()) {
      throw CommandException.forInvalidInput(
          "no cluster is configured: pass --config FILE or set FREEZEFRAME_CONFIG."
              + " 'freezeframe local start --directory D' starts a cluster and writes D/client.json");
    }
    try {
      return ClientConfig.load(configFile.get());
    } catch (IOException e) {
      throw createConfigError(e);
    }
  }

  private static CommandException createConfigError(IOException cause) {
    return CommandException.forInvalidInput(
        "cannot load the client configuration: " + Failure.fromException(cause).message());
  }
}
