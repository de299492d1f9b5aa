package dev.freezeframe.simulator;

import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The pins on one worker's disk, as {@code PinnedBundles} keeps them. It outlives incarnations. */
final class SimulatedDisk {
  /** How the disk responds to a pin. */
  enum Condition {
    HEALTHY,
    FULL,
    FAILING_FSYNC
  }

  private enum CopyState {
    INTACT,
    /** Nobody has read it since it was corrupted. */
    CORRUPT,
    DISCARDED,
    /** Only the page cache has it. */
    UNSYNCED
  }

  private record Pin(CopyState state, long revision, long pinnedNanos) {
    Pin withState(CopyState next) {
      return new Pin(next, revision, pinnedNanos);
    }
  }

  private final Simulation simulation;
  private final WorkerId worker;
  private final Set<String> faultedBundles = new HashSet<>();
  private Map<String, Pin> pins = new LinkedHashMap<>();
  private Map<String, Pin> backup = Map.of();
  private Condition condition = Condition.HEALTHY;
  private WorkerDescriptor owner = WorkerDescriptor.getDefaultInstance();
  private long capacityBytes = 1L << 40;
  private long lastRevision;

  SimulatedDisk(Simulation simulation, WorkerId worker) {
    this.simulation = simulation;
    this.worker = worker;
  }

  /** Replays and rewrites the pin log for a new incarnation, whose revisions begin again. */
  void open(WorkerDescriptor registration) {
    owner = registration;
    lastRevision = 0;
    pins.replaceAll(
        (_, pin) -> createPin(pin.state() == CopyState.UNSYNCED ? CopyState.INTACT : pin.state()));
    pins.forEach(
        (bundleId, pin) -> {
          if (pin.state() != CopyState.DISCARDED) {
            simulation.disks.recordWriter(bundleId, owner);
          }
        });
  }

  /** Returns whether the worker gives a receipt. */
  boolean pinBundle(String bundleId) {
    if (condition == Condition.HEALTHY) {
      simulation.events.writeTrace(worker, "pins", bundleId);
      pins.put(bundleId, createPin(CopyState.INTACT));
      simulation.disks.recordWriter(bundleId, owner);
    } else if (condition == Condition.FAILING_FSYNC && !hasIntactCopy(bundleId)) {
      simulation.countEvent("pins whose fsync failed");
      pins.put(bundleId, createPin(CopyState.UNSYNCED));
    }
    return condition == Condition.HEALTHY;
  }

  void renewPin(String bundleId) {
    pins.computeIfPresent(bundleId, (_, pin) -> createPin(pin.state()));
  }

  /** Returns whether the read succeeds. It discards and reports a corrupt copy. */
  boolean readBundle(String bundleId) {
    if (hasState(bundleId, CopyState.CORRUPT)) {
      pins.computeIfPresent(bundleId, (_, pin) -> pin.withState(CopyState.DISCARDED));
      reportDamage(simulation.getWorker(worker).getProcess());
    }
    return hasIntactCopy(bundleId) || hasState(bundleId, CopyState.UNSYNCED);
  }

  /** Every pin takes one byte. */
  PinInventory getInventory() {
    PinInventory.Builder inventory =
        PinInventory.newBuilder()
            .setIncarnation(owner.getIncarnation())
            .setCapacityBytes(capacityBytes);
    pins.forEach(
        (bundleId, pin) ->
            inventory
                .addPinsBuilder()
                .setBundleId(bundleId)
                .setRevision(pin.revision())
                .setSizeBytes(1)
                .setAgeMs(
                    TimeUnit.NANOSECONDS.toMillis(
                        simulation.events.getNanoTime() - pin.pinnedNanos()))
                .setDamaged(
                    pin.state() == CopyState.DISCARDED || pin.state() == CopyState.UNSYNCED));
    return inventory.build();
  }

  void unpinBundles(PinInventory garbage) {
    for (PinStatus status : garbage.getPinsList()) {
      Pin pin = pins.get(status.getBundleId());
      if (garbage.getIncarnation().equals(owner.getIncarnation())
          && pin != null
          && pin.revision() == status.getRevision()) {
        simulation.events.writeTrace(worker, "unpins", status.getBundleId());
        simulation.countEvent("pins collected");
        simulation.storageChecker.checkUnpin(
            worker, status.getBundleId(), hasIntactCopy(status.getBundleId()));
        pins.remove(status.getBundleId());
      }
    }
  }

  List<String> listBundles() {
    return List.copyOf(pins.keySet());
  }

  boolean hasIntactCopy(String bundleId) {
    return hasState(bundleId, CopyState.INTACT);
  }

  /** Returns whether an injected fault has ever destroyed this disk's copy of the bundle. */
  boolean hasLostCopy(String bundleId) {
    return faultedBundles.contains(bundleId);
  }

  /** Retention compares the pins with this size. It does not make the disk full. */
  void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  void setCondition(Condition next) {
    simulation.events.writeTrace(worker, "has a disk that is", next);
    condition = next;
  }

  void corruptBundle(String bundleId) {
    simulation.events.writeTrace(worker, "has a corrupt copy of", bundleId);
    faultedBundles.add(bundleId);
    pins.computeIfPresent(
        bundleId,
        (_, pin) -> pin.state() == CopyState.INTACT ? pin.withState(CopyState.CORRUPT) : pin);
  }

  void losePower() {
    pins.values().removeIf(pin -> pin.state() == CopyState.UNSYNCED);
  }

  /** A running worker still lists its pins, and notices the loss only when it reads them. */
  void eraseContent() {
    listBundles().forEach(this::corruptBundle);
    if (!simulation.getWorker(worker).getProcess().isAlive()) {
      simulation.events.writeTrace(worker, "loses its disk", "");
      pins.clear();
    }
  }

  void takeBackup() {
    backup = new LinkedHashMap<>(pins);
  }

  /** The worker must be down. */
  void restoreBackup() {
    simulation.events.writeTrace(worker, "rolls its disk back to", backup.keySet());
    Map<String, Pin> newer = pins;
    pins = new LinkedHashMap<>(backup);
    newer.keySet().stream()
        .filter(bundleId -> !hasIntactCopy(bundleId))
        .forEach(faultedBundles::add);
  }

  private Pin createPin(CopyState state) {
    return new Pin(state, ++lastRevision, simulation.events.getNanoTime());
  }

  private boolean hasState(String bundleId, CopyState state) {
    Pin pin = pins.get(bundleId);
    return pin != null && pin.state() == state;
  }

  /** Repeats the report until a replica that believes that it leads has received it. */
  private void reportDamage(SimulatedProcess reporter) {
    reporter.schedule(
        simulation.drawIoDelay(),
        () ->
            simulation.getCoordinators().stream()
                .filter(SimulatedCoordinator::isLeading)
                .filter(leader -> simulation.network.canConnect(reporter, leader.getProcess()))
                .findFirst()
                .ifPresentOrElse(
                    leader -> leader.getMaintenance().requestAudit(worker),
                    () -> reporter.schedule(Duration.ofSeconds(1), () -> reportDamage(reporter))));
  }
}
