package dev.freezeframe.integration;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Partitions a local cluster through host names that only some nodes can resolve. */
final class HostNames {
  private static final String LOCAL_HOSTS = "127.0.0.1 localhost\n";
  private static final String WORKER_HOSTS =
      "127.0.0.1 worker-1.test worker-2.test worker-3.test worker-4.test\n";

  private HostNames() {}

  /** Restarts the cluster with a host name for each of {@code workers}, which all nodes resolve. */
  static void advertiseNames(TestCluster cluster, List<String> workers) throws IOException {
    cluster.listNodes().forEach(node -> cluster.terminateNode(node.id()));
    for (String worker : workers) {
      NodeDirectory directory = new NodeDirectory(cluster.getDirectory().resolve(worker));
      NodeProperties.load(directory).withEntries(Map.of("host", worker + ".test")).save(directory);
    }
    startResolvingNodes(cluster);
  }

  /** Starts the stopped nodes so that they can connect to every worker. */
  static void startResolvingNodes(TestCluster cluster) throws IOException {
    startStoppedNodes(cluster, LOCAL_HOSTS + WORKER_HOSTS);
  }

  /** Starts the stopped nodes so that they cannot connect to a worker that has a host name. */
  static void startUnresolvingNodes(TestCluster cluster) throws IOException {
    startStoppedNodes(cluster, LOCAL_HOSTS);
  }

  private static void startStoppedNodes(TestCluster cluster, String hostsFileContent)
      throws IOException {
    Path hostsFile =
        Files.writeString(cluster.createDirectory("resolver").resolve("hosts"), hostsFileContent);
    cluster.withEnvironment("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hostsFile).start();
  }
}
