package dev.freezeframe.faults.local;

import dev.freezeframe.benchmarks.run.ParallelCalls;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Event.Slowdown;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.scenario.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/** Applies the faults of a scenario to a local cluster, and records the outages that they cause. */
public final class LocalFaults implements Faults {
  private static final Duration BURST_DURATION = Duration.ofSeconds(8);
  private static final Duration SLOWDOWN_DURATION = Duration.ofSeconds(15);
  private static final Duration THROTTLE_STOP_DURATION = Duration.ofMillis(500);
  private static final Duration THROTTLE_RUN_DURATION = Duration.ofMillis(50);

  private final NamespaceCluster cluster;
  private final Driver driver;
  private final RandomFaults randomFaults;
  private final int roundCount;
  private final boolean throttlesDuringRounds;
  private final Map<String, Long> isolationStartMsByMachine = new HashMap<>();

  public LocalFaults(
      NamespaceCluster cluster,
      Driver driver,
      long seed,
      int roundCount,
      boolean throttlesDuringRounds) {
    this.cluster = cluster;
    this.driver = driver;
    this.randomFaults = new RandomFaults(cluster, driver, new Random(seed));
    this.roundCount = roundCount;
    this.throttlesDuringRounds = throttlesDuringRounds;
  }

  @Override
  public void isolateMachines(List<String> machines) {
    machines.forEach(
        machine -> isolationStartMsByMachine.put(machine, ClockAnchor.readMonotonicMs()));
    cluster.isolateMachines(machines.stream().map(cluster::getMachine).toList());
  }

  @Override
  public void separateReplicas() {
    cluster.getNetwork().dropPackets(cluster.getReplicas(), cluster.getReplicas());
  }

  @Override
  public void healPartitions() {
    cluster.getNetwork().healPartitions();
    isolationStartMsByMachine.forEach(
        (machine, startMs) ->
            driver
                .getLog()
                .appendEvent(
                    new Outage(machine, Interval.since(startMs), /* isPartition= */ true)));
    isolationStartMsByMachine.clear();
  }

  @Override
  public void prepareBursts(List<String> machines) throws IOException {
    for (String machine : machines) {
      Path request = cluster.getDirectory().getRecordDirectory(machine).resolve("prepare-burst");
      Files.createFile(request);
      Driver.waitUntil("a task has deleted " + request, () -> Files.notExists(request));
    }
  }

  @Override
  public void requestBursts(List<String> machines) throws IOException, InterruptedException {
    for (String machine : machines) {
      Files.createFile(cluster.getDirectory().getRecordDirectory(machine).resolve("burst"));
    }
    Thread.sleep(BURST_DURATION);
  }

  @Override
  public void throttleMachine(String machine, Duration duration)
      throws IOException, InterruptedException {
    Path marker =
        Files.createFile(cluster.getDirectory().getRecordDirectory(machine).resolve("slow"));
    long endMs = ClockAnchor.readMonotonicMs() + duration.toMillis();
    while (ClockAnchor.readMonotonicMs() < endMs) {
      cluster.getMachine(machine).trySignalNode("STOP");
      Thread.sleep(THROTTLE_STOP_DURATION);
      cluster.getMachine(machine).trySignalNode("CONT");
      Thread.sleep(THROTTLE_RUN_DURATION);
    }
    Files.delete(marker);
  }

  @Override
  public void crashReplica(String nodeId) throws IOException {
    Machine replica = cluster.getMachine(nodeId);
    long startMs = ClockAnchor.readMonotonicMs();
    replica.killNode();
    replica.startNode();
    // The caller must not wait for the election, because it may have separated the replicas.
    Thread.startVirtualThread(
        () -> {
          driver.findLeader();
          driver.getLog().appendEvent(new CoordinatorOutage(Interval.since(startMs)));
        });
  }

  @Override
  public void applyRandomFaults() throws IOException, InterruptedException {
    AtomicBoolean haveRoundsEnded = new AtomicBoolean();
    FutureTask<Void> throttling =
        new FutureTask<>(
            () -> {
              while (throttlesDuringRounds && !haveRoundsEnded.get()) {
                throttleLastWorker();
              }
              return null;
            });
    Thread.ofPlatform().daemon().start(throttling);
    try {
      for (int round = 0; round < roundCount; round++) {
        randomFaults.applyRound();
      }
    } finally {
      haveRoundsEnded.set(true);
    }
    ParallelCalls.getResult(throttling);
    System.out.println(
        "placeholders at the starts of faults: " + randomFaults.getPlaceholderCount());
  }

  /** The first worker has to stay stopped while its disk is copied. */
  private void throttleLastWorker() throws IOException, InterruptedException {
    // A slow machine gets no tasks, so it first has to recover.
    Thread.sleep(SLOWDOWN_DURATION);
    String machine = cluster.getWorkers().getLast().getName();
    Driver.printProgress("THROTTLE " + machine);
    long startMs = ClockAnchor.readMonotonicMs();
    throttleMachine(machine, SLOWDOWN_DURATION);
    driver.getLog().appendEvent(new Slowdown(machine, Interval.since(startMs)));
  }
}
