package dev.freezeframe.faults.local;

import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.BlobCorruption;
import dev.freezeframe.faults.history.Event.CoordinatorOutage;
import dev.freezeframe.faults.history.Event.DiskLoss;
import dev.freezeframe.faults.history.Event.Outage;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.load.Driver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Applies every kind of fault once per round, in random order and for random durations. */
final class RandomFaults {
  private enum Action {
    KILL,
    SUSPEND,
    PARTITION,
    DROP_OUTGOING,
    DROP_INCOMING,
    WIPE_DISK,
    ROLL_BACK_DISK,
    CORRUPT_BLOBS,
    FILL_DISK
  }

  private enum Target {
    LEADER,
    ANY_WORKER,
    ALL_REPLICAS,
    ALL_NODES,
    /** The only worker whose disk loses data, since P5 covers the loss of one of two copies. */
    FIRST_WORKER
  }

  /** A long fault outlasts the lease and the fencing timeout. */
  private record Fault(Action action, Target target, boolean isLong) {}

  private static final List<Fault> FAULTS =
      List.of(
          new Fault(Action.KILL, Target.LEADER, false),
          new Fault(Action.KILL, Target.ANY_WORKER, false),
          new Fault(Action.KILL, Target.ALL_REPLICAS, true),
          new Fault(Action.KILL, Target.ALL_NODES, false),
          new Fault(Action.SUSPEND, Target.LEADER, false),
          new Fault(Action.SUSPEND, Target.ANY_WORKER, false),
          new Fault(Action.SUSPEND, Target.ANY_WORKER, true),
          new Fault(Action.PARTITION, Target.LEADER, false),
          new Fault(Action.PARTITION, Target.ANY_WORKER, true),
          new Fault(Action.DROP_INCOMING, Target.LEADER, false),
          new Fault(Action.DROP_OUTGOING, Target.ANY_WORKER, false),
          new Fault(Action.WIPE_DISK, Target.LEADER, false),
          new Fault(Action.WIPE_DISK, Target.FIRST_WORKER, false),
          new Fault(Action.ROLL_BACK_DISK, Target.LEADER, false),
          new Fault(Action.ROLL_BACK_DISK, Target.FIRST_WORKER, false),
          new Fault(Action.CORRUPT_BLOBS, Target.FIRST_WORKER, false),
          new Fault(Action.FILL_DISK, Target.LEADER, false),
          new Fault(Action.FILL_DISK, Target.ANY_WORKER, false));

  private static final int MIN_DURATION_MS = 200;
  private static final int MAX_DURATION_MS = 2500;

  private final NamespaceCluster cluster;
  private final Driver driver;
  private final Random random;
  private long placeholderCount;

  RandomFaults(NamespaceCluster cluster, Driver driver, Random random) {
    this.cluster = cluster;
    this.driver = driver;
    this.random = random;
  }

  void applyRound() throws IOException, InterruptedException {
    List<Fault> faults = new ArrayList<>(FAULTS);
    Collections.shuffle(faults, random);
    for (Fault fault : faults) {
      Thread.sleep(random.nextInt(MAX_DURATION_MS));
      placeholderCount +=
          cluster.getWorkers().stream()
              .mapToLong(worker -> worker.getDisk().countPlaceholders())
              .sum();
      applyFault(fault);
    }
  }

  /** Returns the sum, over all faults, of the workers' placeholders at the fault's start. */
  long getPlaceholderCount() {
    return placeholderCount;
  }

  private void applyFault(Fault fault) throws IOException, InterruptedException {
    List<Machine> machines = chooseMachines(fault.target());
    long durationMs =
        random.nextInt(MIN_DURATION_MS, MAX_DURATION_MS)
            + (fault.isLong() ? cluster.getFencingTimeout().toMillis() : 0);
    Driver.printProgress(fault.action() + " " + machines + " for " + durationMs + " ms");
    long startMs = ClockAnchor.readMonotonicMs();
    machines.forEach(machine -> beginFault(fault.action(), machine));
    long begunMs = ClockAnchor.readMonotonicMs();
    Thread.sleep(durationMs);
    for (Machine machine : machines) {
      endFault(fault.action(), machine);
    }
    cluster.waitUntilReady(driver);
    if (!Collections.disjoint(machines, cluster.getReplicas())) {
      driver.getLog().appendEvent(new CoordinatorOutage(Interval.since(startMs)));
    }
    boolean isPartition =
        List.of(Action.PARTITION, Action.DROP_INCOMING, Action.DROP_OUTGOING)
            .contains(fault.action());
    for (Machine machine : machines) {
      driver
          .getLog()
          .appendEvent(new Outage(machine.getName(), Interval.since(startMs), isPartition));
      if (fault.action() == Action.CORRUPT_BLOBS) {
        driver
            .getLog()
            .appendEvent(new BlobCorruption(machine.getName(), new Interval(startMs, begunMs)));
      } else if (fault.target() == Target.FIRST_WORKER) {
        driver.getLog().appendEvent(new DiskLoss(machine.getName(), Interval.since(startMs)));
      }
    }
  }

  private List<Machine> chooseMachines(Target target) {
    List<Machine> workers = cluster.getWorkers();
    return switch (target) {
      case LEADER -> List.of(cluster.getMachine(driver.findLeader().id()));
      case ANY_WORKER -> List.of(workers.get(random.nextInt(workers.size())));
      case FIRST_WORKER -> List.of(workers.getFirst());
      case ALL_REPLICAS -> cluster.getReplicas();
      case ALL_NODES -> cluster.listMachines();
    };
  }

  private void beginFault(Action action, Machine machine) {
    switch (action) {
      case KILL, WIPE_DISK -> machine.killNode();
      case SUSPEND -> machine.signalNode("STOP");
      case PARTITION -> cluster.isolateMachines(List.of(machine));
      case DROP_OUTGOING ->
          cluster.getNetwork().dropPackets(List.of(machine), cluster.listMachines());
      case DROP_INCOMING ->
          cluster.getNetwork().dropPackets(cluster.listMachines(), List.of(machine));
      case ROLL_BACK_DISK -> {
        machine.signalNode("STOP");
        machine.getDisk().backUpData();
        machine.signalNode("CONT");
      }
      case CORRUPT_BLOBS -> machine.getDisk().corruptBlobs();
      case FILL_DISK -> machine.getDisk().fillFreeSpace();
    }
  }

  private void endFault(Action action, Machine machine) throws IOException {
    switch (action) {
      case KILL -> machine.startNode();
      case SUSPEND -> machine.signalNode("CONT");
      case PARTITION, DROP_OUTGOING, DROP_INCOMING -> cluster.getNetwork().healPartitions();
      case WIPE_DISK -> {
        machine.getDisk().wipeData();
        machine.startNode();
      }
      case ROLL_BACK_DISK -> {
        machine.killNode();
        machine.getDisk().restoreData();
        machine.startNode();
      }
      case CORRUPT_BLOBS -> {}
      case FILL_DISK -> {
        machine.getDisk().releaseFreeSpace();
        // A replica that cannot write its log exits, and relies on its service manager.
        if (cluster.getReplicas().contains(machine)) {
          machine.restartNode();
        } else {
          driver.recordFullDiskExposure(machine.getName());
        }
      }
    }
  }
}
