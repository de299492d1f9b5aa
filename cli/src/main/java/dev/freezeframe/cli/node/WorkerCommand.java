package dev.freezeframe.cli.node;

import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.config.WorkerConfig;
import dev.freezeframe.transport.join.JoinClient;
import dev.freezeframe.transport.join.JoinToken;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.worker.node.DataOwner;
import dev.freezeframe.worker.node.WorkerNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code worker} command. */
@Command(
    description = {
      "Run a worker.",
      "The first start needs --join and --token-file, and saves its options in node.properties."
          + " At later starts, options override that file."
    })
public final class WorkerCommand extends NodeCommand {
  private static final int DEFAULT_PORT = 7410;
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);

  private final Map<String, Object> entries = new HashMap<>();

  @Option(
      names = "--join",
      paramLabel = "HOST[:PORT]",
      split = ",",
      converter = CoordinatorAddressConverter.class,
      description = "The node port of any coordinator (default port: 7400).")
  List<InetSocketAddress> joinAddresses = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The join token that 'init' wrote.")
  @Nullable Path tokenFile;

  @Mixin WorkerOptions workerOptions = new WorkerOptions();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Unique in the cluster (default: the host name).")
  void setId(String id) {
    entries.put(NodeProperties.ID, id);
  }

  @Option(
      names = "--machine",
      paramLabel = "ID",
      description = "The failure domain (default: the host name, except in a container).")
  void setMachine(String machine) {
    entries.put(NodeProperties.MACHINE, machine);
  }

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "Where other nodes reach it (default: the host name).")
  void setHost(String host) {
    entries.put(NodeProperties.HOST, host);
  }

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The port for other nodes (default: 7410).")
  void setPort(int port) {
    entries.put(NodeProperties.PORT, port);
  }

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The address to listen on (default: all).")
  void setBindHost(String host) {
    entries.put(NodeProperties.BIND_HOST, host);
  }

  @Option(
      names = "--cgroup-directory",
      paramLabel = "DIRECTORY",
      description = "A delegated cgroup v2 directory, for freezing tasks that cannot be traced.")
  void setCgroupDirectory(Path directory) {
    entries.put(NodeProperties.CGROUP_DIRECTORY, directory.toAbsolutePath());
  }

  @Override
  Runnable startNode(NodeDirectory directory) throws IOException, InterruptedException {
    entries.putAll(workerOptions.getEntries());
    if (tokenFile != null && Files.isRegularFile(tokenFile)) {
      entries.put(NodeProperties.JOIN_TOKEN_FILE, tokenFile.toRealPath());
    }
    boolean isFirstStart = !Files.exists(directory.getConfigFile());
    HostName hostName = HostName.read();
    NodeProperties properties =
        isFirstStart
            ? joinCluster(directory, hostName)
            : NodeProperties.load(directory).withEntries(entries);
    WorkerConfig config = parseInput(properties::toWorkerConfig);
    checkMachineId(hostName, config.address().getMachine());
    NodeIdentity identity = NodeIdentity.ofWorker(config.address().getWorker());
    Transport transport = NettyTransport.create(loadCredentials(directory, identity));
    transport.listen(config.getBindAddress());
    WorkerNode node = WorkerNode.start(directory, config, transport);
    if (isFirstStart) {
      // Only now, so that an option with which the worker cannot start is not kept.
      properties.save(directory);
    }
    return node::close;
  }

  private void checkMachineId(HostName hostName, String machineId) {
    if (!entries.containsKey(NodeProperties.MACHINE)) {
      hostName.checkImplicitMachineId(machineId);
    }
  }

  private NodeProperties joinCluster(NodeDirectory directory, HostName host)
      throws IOException, InterruptedException {
    if (joinAddresses.isEmpty() || tokenFile == null) {
      throw CommandException.forInvalidInput(
          directory.getConfigFile()
              + " does not exist: a new worker needs --join and --token-file");
    }
    String hostName = host.name();
    // Before the join, which would reserve the worker's ID.
    checkMachineId(host, hostName);
    String workerId = entries.getOrDefault(NodeProperties.ID, hostName).toString();
    JoinClient.Membership membership =
        JoinClient.joinCluster(JoinToken.load(tokenFile), joinAddresses, workerId, JOIN_TIMEOUT);
    NodeProperties properties =
        membership
            .clusterProperties()
            .withEntries(Map.of(NodeProperties.ID, workerId, NodeProperties.MACHINE, hostName))
            .withEntries(Map.of(NodeProperties.HOST, hostName, NodeProperties.PORT, DEFAULT_PORT))
            .withEntries(WorkerOptions.getDefaultEntries(directory.root(), /* workerCount= */ 1))
            .withEntries(entries);
    // The directory may still have the keys with which its own cluster reaches the data.
    DataOwner.checkJoin(directory, parseInput(properties::toWorkerConfig).cluster().clusterId());
    membership.credentials().save(directory);
    return properties;
  }
}
