package dev.freezeframe.cli.node;

import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.ClusterConfig;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.config.NodeProperties;
import dev.freezeframe.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Creates the keys and configuration of the local nodes that do not exist yet. */
record LocalProvisioner(
    ClusterDirectory directory, LocalClusterOptions options, PortReservations ports) {
  /** Lets tasks that exchange messages run at the same time on a machine with few CPUs. */
  private static final int MIN_DEFAULT_SLOTS = 4;

  /**
   * A task also waits for mounts and the disk, so one slot per CPU leaves about 4% of the CPUs
   * idle.
   */
  private static final double SLOTS_PER_CPU = 1.25;

  /** Everything that a local cluster keeps in its directory. */
  private static final String CLUSTER_FILES_GLOB =
      "{coordinator-[0-9]*,worker-[0-9]*,client.json,join-token,ca.pem,local.lock}";

  void createMissingNodes() throws IOException {
    if (!directory.isInitialized()) {
      createCoordinators();
    }
    boolean firstStart = !NodeLock.hasLockFile(getFirstReplica());
    int workerCount =
        options.workerCount().orElse(firstStart ? LocalClusterOptions.DEFAULT_WORKER_COUNT : 0);
    Map<String, Integer> workerCountsByMachine = new LinkedHashMap<>();
    for (int number = 1; number <= options.machineCount().orElse(workerCount); number++) {
      workerCountsByMachine.put("machine-" + number, 0);
    }
    for (int number = 1; number <= workerCount; number++) {
      if (!Files.exists(getWorkerDirectory(number).getConfigFile())) {
        String leastUsedMachine =
            Collections.min(workerCountsByMachine.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        createWorker(number, workerCount, leastUsedMachine);
      }
      workerCountsByMachine.computeIfPresent(readMachineId(number), (_, count) -> count + 1);
    }
  }

  private String readMachineId(int workerNumber) throws IOException {
    return NodeCommand.parseInput(
            NodeProperties.load(getWorkerDirectory(workerNumber))::toWorkerConfig)
        .address()
        .getMachine();
  }

  private void createCoordinators() throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    while (addresses.size() < options.coordinatorCount()) {
      addresses.add(
          InetSocketAddress.createUnresolved(PortReservations.HOST, ports.reservePorts(2)));
    }
    Map<String, String> entries = new HashMap<>(options.coordinatorEntries());
    entries.putIfAbsent(NodeProperties.BIND_HOST, PortReservations.HOST);
    directory.initializeCluster(addresses, entries);
  }

  private void createWorker(int number, int workerCount, String machineId) throws IOException {
    ClusterConfig cluster =
        NodeCommand.parseInput(NodeProperties.load(getFirstReplica())::toCoordinatorConfig)
            .cluster();
    NodeProperties properties =
        NodeProperties.ofCluster(cluster)
            .withEntries(createWorkerEntries(number, workerCount, machineId))
            .withEntries(options.workerEntries());
    NodeCommand.parseInput(properties::toWorkerConfig);
    CertificateAuthority.load(getFirstReplica())
        .issueCredentials(NodeIdentity.ofWorker(getWorkerId(number)), List.of())
        .save(getWorkerDirectory(number));
    properties.save(getWorkerDirectory(number));
  }

  private Map<String, Object> createWorkerEntries(int number, int workerCount, String machineId)
      throws IOException {
    Map<String, Object> entries =
        new HashMap<>(WorkerOptions.getDefaultEntries(directory.root(), workerCount));
    int cpuCount = Runtime.getRuntime().availableProcessors();
    double totalSlots = SLOTS_PER_CPU * cpuCount;
    entries.put(
        NodeProperties.SLOTS,
        Math.max(MIN_DEFAULT_SLOTS, (int) Math.ceil(totalSlots / workerCount)));
    if (!options.workerEntries().containsKey(NodeProperties.SLOTS)) {
      // Long compiles that share a CPU delay the critical path.
      entries.put(NodeProperties.NINJA_JOBS, Math.ceilDiv(cpuCount, workerCount));
    }
    entries.put(NodeProperties.ID, getWorkerId(number));
    entries.put(NodeProperties.MACHINE, machineId);
    entries.put(NodeProperties.HOST, PortReservations.HOST);
    entries.put(NodeProperties.BIND_HOST, PortReservations.HOST);
    entries.put(NodeProperties.HIDDEN_SIBLINGS, CLUSTER_FILES_GLOB);
    entries.put(NodeProperties.PORT, ports.reservePorts(1));
    if (options.cgroupDirectory().isPresent()) {
      entries.put(
          NodeProperties.CGROUP_DIRECTORY,
          options.cgroupDirectory().get().toAbsolutePath().resolve(getWorkerId(number)));
    }
    return entries;
  }

  /** Any of the initial replicas may have been replaced, and its directory deleted. */
  private NodeDirectory getFirstReplica() throws IOException {
    return LocalFiles.listChildren(directory.root()).stream()
        .map(child -> String.valueOf(child.getFileName()))
        .filter(name -> name.startsWith("coordinator-"))
        .sorted()
        .map(directory::getNodeDirectory)
        .filter(replica -> Files.exists(replica.getConfigFile()))
        .findFirst()
        .orElseThrow(
            () -> CommandException.forInvalidInput(directory.root() + " holds no replica"));
  }

  private NodeDirectory getWorkerDirectory(int number) {
    return directory.getNodeDirectory(getWorkerId(number));
  }

  private static String getWorkerId(int number) {
    return "worker-" + number;
  }
}
