package dev.freezeframe.faults;

import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.local.HarnessDirectory;
import dev.freezeframe.faults.local.LocalFaults;
import dev.freezeframe.faults.local.NamespaceCluster;
import dev.freezeframe.faults.local.ProcessMonitor;
import dev.freezeframe.faults.scenario.ScenarioOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code local} command. */
@Command(
    name = "local",
    description =
        "Start a cluster in namespaces, run a scenario with its faults, and check the history.")
final class LocalCommand implements Callable<Integer> {
  /** All machines share one clock, so only the rounding of times and anchors remains. */
  private static final long CLOCK_TOLERANCE_MS = 3;

  /** Every fault is recorded, so only the delivery of a resume or a lease remains. */
  private static final long STOP_TOLERANCE_MS = 1000;

  @Mixin ScenarioOptions scenario = new ScenarioOptions();

  @Option(
      names = "--directory",
      required = true,
      description = "An empty directory for the records and the nodes' logs.")
  Path root = Path.of("");

  @Option(names = "--coordinators", description = "The number of replicas.")
  int replicaCount = 3;

  @Option(names = "--workers", description = "The number of workers, each with its own machine ID.")
  int workerCount = 5;

  @Option(
      names = "--disk-mib",
      description = "The size of each node's file system, which is held in memory.")
  int diskMebibytes = 1024;

  @Option(names = "--lease-ms", description = "The workers' lease.")
  long leaseMs = 10_000;

  @Option(
      names = "--cgroup-directory",
      description = "A delegated cgroup v2 directory, for workers with the cgroup freezer.")
  Optional<Path> cgroupDirectory = Optional.empty();

  @Option(
      names = "--shared-host",
      description =
          "Other programs may starve a worker, so a late attempt needs no injected cause.")
  boolean isHostShared;

  @Option(names = "--rounds", description = "random: how often each kind of fault is applied.")
  int roundCount = 1;

  @Option(
      names = "--throttle",
      description = "random: the last worker is also throttled for 15 s of every 30 s.")
  boolean throttlesWorker;

  @Override
  public Integer call() throws IOException, InterruptedException {
    HarnessDirectory directory = new HarnessDirectory(root.toAbsolutePath());
    NamespaceCluster cluster =
        new NamespaceCluster(
            directory,
            new NamespaceCluster.Shape(
                replicaCount, workerCount, diskMebibytes, Duration.ofMillis(leaseMs)));
    cluster.startNodes(cgroupDirectory);
    boolean hasPassed;
    try (Driver driver =
        new Driver(
            directory.getClientConfigFile(),
            directory.getDriverRecordDirectory(),
            Duration.ofMillis(scenario.tickMs))) {
      if (isHostShared) {
        driver
            .getLog()
            .appendEvent(
                new Event.HostLoad(new Interval(ClockAnchor.readMonotonicMs(), Long.MAX_VALUE)));
      }
      cluster.waitUntilReady(driver);
      System.out.println(
          "initial worker memory in MiB: " + cluster.readPeakWorkerMemoryMebibytes());
      try (ProcessMonitor _ = new ProcessMonitor(driver.getLog())) {
        scenario.runScenario(
            driver, new LocalFaults(cluster, driver, scenario.seed, roundCount, throttlesWorker));
        cluster.waitUntilReady(driver);
        System.out.println("peak worker memory in MiB: " + cluster.readPeakWorkerMemoryMebibytes());
      } finally {
        hasPassed =
            Main.printReport(
                directory.getHistoryDirectory(), CLOCK_TOLERANCE_MS, STOP_TOLERANCE_MS, Set.of());
      }
    }
    return hasPassed ? 0 : 1;
  }
}
