package dev.freezeframe.dap;

import dev.freezeframe.client.FreezeframeClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** Supplies the adapter's client. The implementation closes it after the session. */
@FunctionalInterface
public interface ClusterConnector {
  /**
   * Connects to a cluster.
   *
   * @param configFile the {@code config} attribute of the launch or attach request
   * @param mayStartCluster whether to start a local cluster if none is configured
   */
  FreezeframeClient connectClient(Optional<Path> configFile, boolean mayStartCluster)
      throws IOException, InterruptedException;
}
