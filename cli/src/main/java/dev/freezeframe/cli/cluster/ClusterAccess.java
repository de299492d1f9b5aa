package dev.freezeframe.cli.cluster;

import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.protocol.ShellQuoting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** A client of the configured cluster or, if there is none, of a temporary local one. */
public final class ClusterAccess implements AutoCloseable {
  private final FreezeframeClient client;
  private final Path configFile;
  private final Optional<TemporaryCluster> temporaryCluster;

  private ClusterAccess(CommandContext context, Optional<TemporaryCluster> temporaryCluster) {
    this.client = context.connectClient();
    this.configFile = context.configFile().orElseThrow();
    this.temporaryCluster = temporaryCluster;
  }

  /** Requires a configured cluster. */
  public static ClusterAccess connect(CommandContext context) {
    return new ClusterAccess(context, Optional.empty());
  }

  public static ClusterAccess connectOrStart(CommandContext context)
      throws IOException, InterruptedException {
    if (context.configFile().isPresent()) {
      return connect(context);
    }
    TemporaryCluster cluster = TemporaryCluster.create();
    Path configFile = cluster.getClientConfigFile();
    Output output = context.output();
    output.printProgress(
        "No cluster is configured; starting a temporary local one with simulated machine IDs.");
    cluster.start();
    output.printProgress(
        "For other terminals: export FREEZEFRAME_CONFIG="
            + ShellQuoting.quoteWord(configFile.toString()));
    return new ClusterAccess(
        new CommandContext(output, Optional.of(configFile)), Optional.of(cluster));
  }

  public FreezeframeClient getClient() {
    return client;
  }

  public Path getConfigFile() {
    return configFile;
  }

  public boolean isTemporary() {
    return temporaryCluster.isPresent();
  }

  @Override
  public void close() {
    client.close();
    temporaryCluster.ifPresent(TemporaryCluster::close);
  }
}
