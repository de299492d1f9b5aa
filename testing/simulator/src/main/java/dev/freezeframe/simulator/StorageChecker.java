package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.storage.maintenance.BundleReference;
import dev.freezeframe.coordinator.storage.maintenance.GarbagePlanner;
import dev.freezeframe.protocol.HoldersChanged;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares what maintenance commits and unpins with what the disks hold and the users did. */
final class StorageChecker {
  /** A replica's clock may be this much faster than simulated time. */
  private static final double MAX_CLOCK_RATE = 1.06;

  private final Simulation simulation;
  private final Map<String, Long> finishNanosByRun = new HashMap<>();

  StorageChecker(Simulation simulation) {
    this.simulation = simulation;
  }

  void checkTransition(LogRecord record, RunSnapshot before, RunSnapshot after) {
    RunHeader header = after.getHeader();
    if (RunStates.isFinished(header) && !RunStates.isFinished(before.getHeader())) {
      finishNanosByRun.put(header.getId(), simulation.events.getNanoTime());
    }
    if (record.hasHoldersChanged()) {
      checkHolders(header.getId(), record.getHoldersChanged());
    }
  }

  /** A copy of an upload may go if it is not recorded and the run has others. */
  void checkUnpin(WorkerId worker, String bundleId, boolean intact) {
    Property.COLLECTION_IS_EXACT.check(
        !intact || !isReferenced(bundleId) || isSurplusUpload(worker, bundleId),
        () -> worker + " unpinned " + bundleId + ", which a run refers to");
  }

  /** Checks a deletion that retention, and no user, has asked for. */
  void checkExpiry(RunSnapshot run) {
    String id = run.getHeader().getId();
    Duration maxAge = simulation.maintenanceSettings.retention().maxAge();
    double ageNanos =
        MAX_CLOCK_RATE * (simulation.events.getNanoTime() - finishNanosByRun.getOrDefault(id, 0L));
    // The simulated wall clock jumps, so only the confirmation period limits deletion by age.
    if (ageNanos >= maxAge.dividedBy(24).toNanos()) {
      simulation.countEvent("runs expired after the confirmation period");
      return;
    }
    simulation.countEvent("runs expired by size");
    Property.RETENTION_IS_FAIR.check(
        ageNanos >= maxAge.dividedBy(576).toNanos(),
        () -> id + " was deleted just after it had finished");
    Property.RETENTION_IS_FAIR.check(
        run.getTasksList().stream().noneMatch(task -> task.getCurrent().getSandboxRetained()),
        () -> id + " was deleted with a held sandbox");
    Property.RETENTION_IS_FAIR.check(
        finishNanosByRun.keySet().stream()
            .anyMatch(other -> !other.equals(id) && getUser(other).equals(getUser(id))),
        () -> id + " was deleted although it was the only run of " + getUser(id));
  }

  /** Checks that a machine can be taken away once it is reported as drained. */
  void checkDrained(MachineId machine) {
    for (String bundleId : listSavedBundles().map(saved -> saved.getBundle().getId()).toList()) {
      Property.P5_DURABLE_ARTIFACTS.check(
          simulation.disks.listDisks().stream().anyMatch(disk -> disk.hasLostCopy(bundleId))
              || simulation.getWorkers().stream()
                  .filter(worker -> !getMachine(worker.getWorkerId()).equals(machine))
                  .anyMatch(
                      worker ->
                          simulation.disks.getDisk(worker.getWorkerId()).hasIntactCopy(bundleId)),
          () -> machine + " is drained but has the last copy of " + bundleId);
    }
  }

  /** Returns a bundle that has an intact copy, but not two on the machines of live holders. */
  Optional<String> findUnrepairedBundle() {
    return listSavedBundles()
        .filter(saved -> !simulation.disks.isLost(saved.getBundle().getId()))
        .filter(
            saved ->
                countMachines(
                        saved.getHoldersList().stream()
                            .filter(simulation.state::isLive)
                            .filter(
                                holder -> getDisk(holder).hasIntactCopy(saved.getBundle().getId())))
                    < 2)
        .map(saved -> saved.getBundle().getId())
        .findFirst();
  }

  Optional<String> findUncollectedBundle() {
    return simulation.disks.listDisks().stream()
        .flatMap(disk -> disk.listBundles().stream())
        .filter(bundleId -> !isReferenced(bundleId))
        .findFirst();
  }

  private void checkHolders(String run, HoldersChanged change) {
    String bundleId =
        change.hasAttempt()
            ? Identifiers.toBundleId(change.getAttempt())
            : change.getSourceBundleId();
    for (Incarnation added : change.getAddedList()) {
      simulation.countEvent("holders added by repair");
      Property.P5_DURABLE_ARTIFACTS.check(
          simulation.disks.getWriters(bundleId).stream()
              .anyMatch(writer -> writer.getIncarnation().equals(added)),
          () -> added.getWorker() + " became a holder of " + bundleId + " without a durable copy");
    }
    for (Incarnation removed : change.getRemovedList()) {
      if (!getDisk(removed).hasLostCopy(bundleId)) {
        simulation.countEvent("holders with an intact copy removed by repair");
        Property.P5_DURABLE_ARTIFACTS.check(
            listSavedBundles(run)
                .filter(saved -> saved.getBundle().getId().equals(bundleId))
                .allMatch(saved -> countMachines(saved.getHoldersList().stream()) >= 2),
            () ->
                "the intact copy of "
                    + bundleId
                    + " on "
                    + removed.getWorker()
                    + " was dropped before two others existed");
      }
    }
  }

  private boolean isReferenced(String bundleId) {
    return simulation.state.getRetainedRunIds().stream()
        .anyMatch(
            run ->
                bundleId.startsWith(run + ".")
                    || simulation.state.getRun(run).getPlan().getTasksList().stream()
                        .anyMatch(task -> task.getSourceBundleIdsMap().containsValue(bundleId))
                    || simulation.state.getRun(run).getHeader().getSourceBundlesList().stream()
                        .anyMatch(saved -> saved.getBundle().getId().equals(bundleId)));
  }

  /** A new run may refer to an upload while the unpin of an older copy of it is in flight. */
  private boolean isSurplusUpload(WorkerId worker, String bundleId) {
    return bundleId.startsWith(GarbagePlanner.UPLOAD_ID_PREFIX)
        && listSavedBundles()
            .filter(saved -> saved.getBundle().getId().equals(bundleId))
            .flatMap(saved -> saved.getHoldersList().stream())
            .noneMatch(holder -> WorkerId.of(holder).equals(worker));
  }

  private Stream<SavedBundle> listSavedBundles() {
    return simulation.state.getRetainedRunIds().stream().flatMap(this::listSavedBundles);
  }

  private Stream<SavedBundle> listSavedBundles(String run) {
    return BundleReference.listBundles(simulation.state.createView(run), _ -> true).stream()
        .map(BundleReference::saved);
  }

  private long countMachines(Stream<Incarnation> holders) {
    return holders.map(holder -> getMachine(WorkerId.of(holder))).distinct().count();
  }

  private MachineId getMachine(WorkerId worker) {
    return MachineId.of(simulation.getWorker(worker).getRegistration().getAddress());
  }

  private SimulatedDisk getDisk(Incarnation holder) {
    return simulation.disks.getDisk(WorkerId.of(holder));
  }

  private String getUser(String run) {
    return simulation.state.getWorkload(run).options().getUser();
  }
}
