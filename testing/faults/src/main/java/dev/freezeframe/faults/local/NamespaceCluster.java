package dev.freezeframe.faults.local;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.OutageMonitor;
import dev.freezeframe.faults.load.Workloads;
import dev.freezeframe.fixture.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A cluster that is deployed with {@code init}, {@code coordinator} and {@code worker}. Its
 * processes and mounts end with the namespaces that the launcher script creates.
 */
public final class NamespaceCluster {
  /** The size and the lease of a cluster. */
  public record Shape(int replicaCount, int workerCount, int diskMebibytes, Duration lease) {}

  private static final Duration WATCHDOG_GRACE = Duration.ofSeconds(2);
  private static final Duration DRIFT_MARGIN = Duration.ofSeconds(1);
  private static final int SLOTS_PER_WORKER = 2;

  private final Network network = new Network();
  private final List<Machine> replicas = new ArrayList<>();
  private final List<Machine> workers = new ArrayList<>();
  private final HarnessDirectory directory;
  private final Shape shape;

  public NamespaceCluster(HarnessDirectory directory, Shape shape) throws IOException {
    this.directory = directory;
    this.shape = shape;
    ClockAnchor.prepareDirectory(directory.getDriverRecordDirectory(), "driver");
    for (String name : Workloads.createNames("coordinator", shape.replicaCount())) {
      replicas.add(new Machine(name, network, directory, shape.diskMebibytes()));
    }
    for (String name : Workloads.createNames("worker", shape.workerCount())) {
      workers.add(new Machine(name, network, directory, shape.diskMebibytes()));
    }
  }

  public void startNodes(Optional<Path> cgroupDirectory) throws IOException {
    Path initDirectory = directory.getInitDirectory();
    String addresses = replicas.stream().map(Machine::getAddress).collect(joining(","));
    CommandRunner.forFreezeframe()
        .run(
            "init",
            "--directory=" + initDirectory,
            "--coordinator=" + addresses,
            "--set=cluster.lease-ms=" + shape.lease().toMillis(),
            "--set=cluster.watchdog-grace-ms=" + WATCHDOG_GRACE.toMillis(),
            "--set=cluster.drift-margin-ms=" + DRIFT_MARGIN.toMillis())
        .expectSuccess();
    for (Machine replica : replicas) {
      CommandRunner.forProgram("cp", "-aT")
          .run(initDirectory.resolve(replica.getName()), replica.getDisk().getDirectory())
          .expectSuccess();
      replica.setCommand("coordinator");
      replica.startNode();
    }
    for (Machine worker : workers) {
      worker.setCommand(
          "worker",
          "--join=" + addresses,
          "--token-file=" + initDirectory.resolve("join-token"),
          "--id=" + worker.getName(),
          "--machine=" + worker.getName(),
          "--advertise=" + worker.getAddress(),
          "--slots=" + SLOTS_PER_WORKER);
      if (cgroupDirectory.isPresent()) {
        worker.addOption("--cgroup-directory=" + createCgroup(cgroupDirectory.get(), worker));
      }
      worker.startNode();
    }
  }

  /** Returns a path outside {@code /sys}, which {@code ip netns exec} replaces. */
  private Path createCgroup(Path parent, Machine worker) throws IOException {
    Path mountPoint = Files.createDirectories(directory.getCgroupMountPoint(worker.getName()));
    CommandRunner.forProgram("mount", "--bind")
        .run(Files.createDirectories(parent.resolve(worker.getName())), mountPoint)
        .expectSuccess();
    return mountPoint;
  }

  /** Waits until the cluster lists every node as ready, and fails if one has exited. */
  public void waitUntilReady(Driver driver) {
    Driver.waitUntil(
        "every node is ready",
        () -> {
          Set<Long> pids =
              listMachines().stream().map(machine -> machine.getProcess().pid()).collect(toSet());
          return driver.listNodes().stream()
                  .filter(node -> OutageMonitor.isReachable(node) && pids.contains(node.pid()))
                  .count()
              == pids.size();
        });
  }

  /** Returns the highest resident memory that any worker process has had. */
  public long readPeakWorkerMemoryMebibytes() throws IOException {
    long peakMebibytes = 0;
    for (Machine worker : workers) {
      peakMebibytes = Math.max(peakMebibytes, worker.readPeakMemoryMebibytes());
    }
    return peakMebibytes;
  }

  /** Returns how long a worker must be silent to be fenced. */
  Duration getFencingTimeout() {
    return shape.lease().plus(WATCHDOG_GRACE).plus(DRIFT_MARGIN);
  }

  HarnessDirectory getDirectory() {
    return directory;
  }

  Network getNetwork() {
    return network;
  }

  List<Machine> getReplicas() {
    return replicas;
  }

  List<Machine> getWorkers() {
    return workers;
  }

  List<Machine> listMachines() {
    return Stream.concat(replicas.stream(), workers.stream()).toList();
  }

  Machine getMachine(String name) {
    return listMachines().stream()
        .filter(machine -> machine.getName().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("unknown machine " + name));
  }

  void isolateMachines(List<Machine> machines) {
    network.dropPackets(machines, listMachines());
    network.dropPackets(listMachines(), machines);
  }
}
