package dev.freezeframe.simulator;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.coordinator.http.documents.DrainProgress;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineDrained;
import dev.freezeframe.protocol.MachineId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Injects random faults into disks, and drains and replaces machines as an operator does. */
final class DiskFaultInjector {
  /** Long enough for a worker to be fenced and then removed. */
  static final int MAX_FAULT_MS = 12_000;

  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(500);

  private enum Fault {
    LOSE_DISK,
    ROLL_BACK_DISK,
    CORRUPT_COPY,
    FILL_DISK,
    FAIL_FSYNC,
    LOSE_POWER,
    DRAIN_MACHINE
  }

  private final Simulation simulation;
  private final EventQueue events;
  private final BooleanSupplier active;
  private final List<Fault> enabledFaults;
  private final int maxIntervalMs;

  DiskFaultInjector(Simulation simulation, BooleanSupplier active) {
    this.simulation = simulation;
    this.active = active;
    events = simulation.events;
    enabledFaults =
        Arrays.stream(Fault.values()).filter(_ -> simulation.events.drawBoolean(0.5)).toList();
    maxIntervalMs = events.drawElement(List.of(3000, 10_000, 30_000));
  }

  /** Every fault ends within {@link #MAX_FAULT_MS}, except that machines stay drained. */
  void start() {
    events.schedule(
        events.drawDuration(maxIntervalMs),
        () -> {
          if (active.getAsBoolean() && !enabledFaults.isEmpty()) {
            injectFault(events.drawElement(enabledFaults));
            start();
          }
        });
  }

  PendingReply<Long> setDrained(MachineId machine, boolean drained) {
    return simulation.client.commitRecord(
        LogRecord.newBuilder()
            .setMachineDrained(
                MachineDrained.newBuilder().setMachine(machine.value()).setDrained(drained)));
  }

  private void injectFault(Fault fault) {
    simulation.countEvent("disk faults: " + fault);
    SimulatedWorker worker = events.drawElement(simulation.getWorkers());
    SimulatedDisk disk = simulation.disks.getDisk(worker.getWorkerId());
    Duration duration =
        events.drawBoolean(0.5)
            ? events.drawDuration(MAX_FAULT_MS)
            : Duration.ofMillis(events.drawInt(0, MAX_FAULT_MS));
    switch (fault) {
      case LOSE_DISK -> crashWorker(worker, duration, SimulatedDisk::eraseContent);
      case ROLL_BACK_DISK -> {
        if (events.drawBoolean(0.5)) {
          disk.takeBackup();
        } else {
          crashWorker(worker, duration, SimulatedDisk::restoreBackup);
        }
      }
      case CORRUPT_COPY ->
          disk.listBundles().stream()
              .filter(_ -> events.drawBoolean(0.3))
              .forEach(disk::corruptBundle);
      case FILL_DISK -> impairDisk(disk, SimulatedDisk.Condition.FULL, duration);
      case FAIL_FSYNC -> impairDisk(disk, SimulatedDisk.Condition.FAILING_FSYNC, duration);
      case LOSE_POWER ->
          listWorkers(getMachine(worker))
              .forEach(each -> crashWorker(each, duration, SimulatedDisk::losePower));
      case DRAIN_MACHINE -> {
        setDrained(getMachine(worker), true);
        replaceOnceDrained(getMachine(worker), duration);
      }
    }
  }

  private void impairDisk(
      SimulatedDisk disk, SimulatedDisk.Condition condition, Duration duration) {
    disk.setCondition(condition);
    events.schedule(duration, () -> disk.setCondition(SimulatedDisk.Condition.HEALTHY));
  }

  private void crashWorker(
      SimulatedWorker worker, Duration downtime, Consumer<SimulatedDisk> damage) {
    simulation.crashNode(worker, downtime);
    damage.accept(simulation.disks.getDisk(worker.getWorkerId()));
  }

  private void replaceOnceDrained(MachineId machine, Duration downtime) {
    if (!active.getAsBoolean()) {
      return;
    }
    List<RunView> runs =
        simulation.state.getRetainedRunIds().stream().map(simulation.state::createView).toList();
    DrainStatus status =
        new DrainProgress(machine, simulation.state.createClusterView())
            .describeDrain(runs, /* hostsLeader= */ false);
    if (status.state() != DrainStatus.State.DRAINED) {
      events.schedule(DRAIN_POLL_INTERVAL, () -> replaceOnceDrained(machine, downtime));
      return;
    }
    simulation.countEvent("drains completed");
    simulation.storageChecker.checkDrained(machine);
    listWorkers(machine)
        .forEach(worker -> crashWorker(worker, downtime, SimulatedDisk::eraseContent));
    setDrained(machine, false);
  }

  private List<SimulatedWorker> listWorkers(MachineId machine) {
    return simulation.getWorkers().stream()
        .filter(worker -> getMachine(worker).equals(machine))
        .toList();
  }

  private static MachineId getMachine(SimulatedWorker worker) {
    return MachineId.of(worker.getRegistration().getAddress());
  }
}
