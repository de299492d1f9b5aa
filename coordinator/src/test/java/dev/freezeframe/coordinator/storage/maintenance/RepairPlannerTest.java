package dev.freezeframe.coordinator.storage.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairPlannerTest {
  private static final Incarnation FIRST = createIncarnation(new WorkerId("a"), 1);
  private static final Incarnation SECOND = createIncarnation(new WorkerId("b"), 1);
  private static final Incarnation THIRD = createIncarnation(new WorkerId("c"), 1);
  private static final Incarnation RESTARTED = createIncarnation(new WorkerId("a"), 2);
  private static final SavedBundle SAVED = createSavedBundle(FIRST, SECOND);

  private final Map<WorkerId, WorkerState> workers = new HashMap<>();
  private final Set<WorkerId> reachableWorkers = new HashSet<>();
  private final Set<MachineId> drainedMachines = new HashSet<>();
  private final AtomicLong clockNanos = new AtomicLong();
  private final RepairTransfers transfers = new RepairTransfers(clockNanos::get);
  private final Map<WorkerId, PinAudit> audits = new HashMap<>();

  @BeforeEach
  void registerWorkers() {
    Stream.of(FIRST, SECOND, THIRD, createIncarnation(new WorkerId("b2"), 1))
        .forEach(this::registerWorker);
  }

  @Test
  void trustsAReceiptThatIsNewerThanTheAudit() {
    audits.put(new WorkerId("a"), new PinAudit(FIRST, Set.of(), Set.of()));

    assertThat(createPlanner().isHealthy(SAVED)).isTrue();
    assertThat(createPlanner().planRepair(SAVED)).isEmpty();
  }

  @Test
  void replacesAFencedHolderOnAnotherMachineBeforeRemovingIt() {
    fenceWorker("a");

    assertThat(planTarget()).isEqualTo("c");
    assertThat(createPlanner().planRepair(createSavedBundle(FIRST, SECOND, THIRD)))
        .contains(new RepairAction.UpdateHolders(List.of(SECOND, THIRD), List.of(FIRST)));
  }

  @Test
  void keepsADrainedHolderUntilTwoOtherCopiesAreReachable() {
    drainedMachines.add(new MachineId("a"));
    assertThat(planTarget()).isEqualTo("c");

    reachableWorkers.remove(new WorkerId("b"));
    assertThat(createPlanner().planRepair(createSavedBundle(FIRST, SECOND, THIRD))).isEmpty();
  }

  @Test
  void recordsTheNewIncarnationOnlyAfterItsAudit() {
    registerWorker(RESTARTED);
    assertThat(createPlanner().isHealthy(SAVED)).isFalse();
    assertThat(createPlanner().planRepair(SAVED)).isEmpty();

    audits.put(new WorkerId("a"), new PinAudit(RESTARTED, Set.of("bundle"), Set.of()));
    assertThat(createPlanner().planRepair(SAVED))
        .contains(
            new RepairAction.ConfirmCopy(
                FIRST, workers.get(new WorkerId("a")).getRegistration().getAddress()));
  }

  @Test
  void removesAHolderThatReturnsWithAnEmptyDisk() {
    registerWorker(RESTARTED);
    audits.put(new WorkerId("a"), new PinAudit(RESTARTED, Set.of(), Set.of()));

    assertThat(createPlanner().planRepair(SAVED))
        .contains(new RepairAction.UpdateHolders(List.of(), List.of(FIRST)));
  }

  @Test
  void countsNeitherDamagedNorFencedCopiesAsAvailable() {
    audits.put(new WorkerId("a"), new PinAudit(FIRST, Set.of(), Set.of("bundle")));
    assertThat(planTarget()).isIn("a", "c");

    fenceWorker("b");
    assertThat(createPlanner().isAvailable(SAVED)).isFalse();
    assertThat(createPlanner().planRepair(SAVED)).isEmpty();
  }

  @Test
  void adoptsAnUnrecordedCopyWhenNoHolderIsLeft() {
    fenceWorker("a");
    fenceWorker("b");
    audits.put(new WorkerId("c"), new PinAudit(THIRD, Set.of("bundle"), Set.of()));

    assertThat(planTarget()).isEqualTo("c");
  }

  @Test
  void repeatsAStalledReplicationOnAnotherTarget() {
    fenceWorker("b");
    registerWorker(createIncarnation(new WorkerId("d"), 1));
    String stalled = planTarget();
    transfers.addTransfer("bundle", new WorkerId(stalled));
    assertThat(createPlanner().planRepair(SAVED)).isEmpty();

    clockNanos.addAndGet(Duration.ofMinutes(1).toNanos());

    assertThat(planTarget()).isNotEqualTo(stalled);
  }

  @Test
  void avoidsATargetWhoseReplicationOfAnotherBundleIsSlow() {
    fenceWorker("b");
    registerWorker(createIncarnation(new WorkerId("d"), 1));
    String stalled = planTarget();
    transfers.addTransfer("other", new WorkerId(stalled));

    clockNanos.addAndGet(MaintenanceContext.MAX_STEP_WAIT.toNanos());

    assertThat(planTarget()).isNotEqualTo(stalled);
  }

  @ParameterizedTest
  @ValueSource(strings = {"c", "d", "e"})
  void reusesACopyThatAnEarlierRepairHasReplaced(String worker) {
    registerWorker(createIncarnation(new WorkerId("d"), 1));
    registerWorker(createIncarnation(new WorkerId("e"), 1));
    drainedMachines.add(new MachineId("a"));
    addAuditedCopy(worker);

    assertThat(planTarget()).isEqualTo(worker);
  }

  @Test
  void findsAReplacedCopyAmongManyTargets() {
    for (int index = 0; index < 1000; index++) {
      registerWorker(createIncarnation(new WorkerId("d" + index), 1));
    }
    drainedMachines.add(new MachineId("a"));

    for (String worker : List.of("d0", "d500")) {
      audits.clear();
      addAuditedCopy(worker);
      assertThat(planTarget()).isEqualTo(worker);
    }
  }

  @Test
  void aReplacedCopyOnAFailingTargetBlocksNoRepair() {
    registerWorker(createIncarnation(new WorkerId("d"), 1));
    drainedMachines.add(new MachineId("a"));
    String defaultTarget = planTarget();
    String failingTarget = defaultTarget.equals("c") ? "d" : "c";
    addAuditedCopy(failingTarget);

    transfers.recordResult(new WorkerId(failingTarget), false);

    assertThat(planTarget()).isEqualTo(defaultTarget);
  }

  private void addAuditedCopy(String worker) {
    var id = new WorkerId(worker);
    audits.put(id, new PinAudit(createIncarnation(id, 1), Set.of("bundle"), Set.of()));
  }

  private String planTarget() {
    return ((RepairAction.Replicate) createPlanner().planRepair(SAVED).orElseThrow())
        .target()
        .getWorker();
  }

  private RepairPlanner createPlanner() {
    return new RepairPlanner(
        new ClusterView(workers, reachableWorkers, drainedMachines, List.of()),
        audits,
        Set.of(),
        transfers,
        0);
  }

  /** The first letter of a worker's ID is its machine. */
  private void registerWorker(Incarnation incarnation) {
    String id = incarnation.getWorker();
    workers.put(
        new WorkerId(id),
        WorkerState.newBuilder()
            .setRegistration(
                WorkerDescriptor.newBuilder()
                    .setIncarnation(incarnation)
                    .setAddress(
                        WorkerAddress.newBuilder().setWorker(id).setMachine(id.substring(0, 1))))
            .build());
    reachableWorkers.add(new WorkerId(id));
  }

  private void fenceWorker(String id) {
    workers.put(
        new WorkerId(id), workers.get(new WorkerId(id)).toBuilder().setFenced(true).build());
    reachableWorkers.remove(new WorkerId(id));
  }

  private static SavedBundle createSavedBundle(Incarnation... holders) {
    return SavedBundle.newBuilder()
        .setBundle(Bundle.newBuilder().setId("bundle"))
        .addAllHolders(List.of(holders))
        .build();
  }

  private static Incarnation createIncarnation(WorkerId worker, long nonce) {
    return Incarnation.newBuilder().setWorker(worker.value()).setNonce(nonce).build();
  }
}
