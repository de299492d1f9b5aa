package dev.freezeframe.coordinator.storage.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class DiskUsageTest {
  private static final long CAPACITY_BYTES = 1000;
  private static final long MEMORY_CAPACITY_BYTES = 100;

  private final DiskUsage usage = new DiskUsage(DiskUsage.Resource.DISKS);
  private final Map<WorkerId, WorkerState> workers = new HashMap<>();
  private final Set<WorkerId> reachableWorkers = new HashSet<>();

  @Test
  void chargesARunForTwoCopiesAndCountsTheOthersTowardTheMaximum() {
    addAuditedWorker("drained", "disk-1", 50);
    addAuditedWorker("peer", "disk-2", 50);
    addAuditedWorker("replacement", "disk-3", 70);

    assertThat(createBudget().chargedBytesByRun()).isEqualTo(Map.of("r-1", 100L));
    assertThat(createBudget().occupiedBytesByRun()).isEqualTo(Map.of("r-1", 170L));
  }

  @Test
  void countsTheMemoryOfEachWorkerOnASharedFileSystem() {
    var memory = new DiskUsage(DiskUsage.Resource.MEMORY);
    for (String id : List.of("worker-1", "worker-2")) {
      addAuditedWorker(id, "disk-1", 0);
      memory.recordInventory(
          PinInventory.newBuilder()
              .setIncarnation(Incarnation.newBuilder().setWorker(id))
              .setMemoryCapacityBytes(100)
              .addPins(PinStatus.newBuilder().setBundleId("r-1.0.1").setMemoryBytes(30))
              .build(),
          0);
    }

    RetentionBudget budget =
        memory.createBudget(new ClusterView(workers, reachableWorkers, Set.of(), List.of()));

    assertThat(budget.targetBytes()).isEqualTo(80);
    assertThat(budget.chargedBytesByRun()).isEqualTo(Map.of("r-1", 60L));
  }

  @Test
  void countsASharedFileSystemOnce() {
    addAuditedWorker("worker-1", "disk-1", 0);
    addAuditedWorker("worker-2", "disk-1", 0);
    addAuditedWorker("worker-3", "disk-2", 0);

    assertThat(createBudget().targetBytes()).isEqualTo(800);
  }

  @Test
  void countsTheDiskOfAWorkerThatThisLeaderHasNeverReached() {
    addAuditedWorker("worker-1", "disk-1", 0);
    registerWorker("worker-2", "disk-2", 4500);
    registerWorker("worker-3", "disk-3", 4500);

    assertThat(createBudget().targetBytes()).isEqualTo(4000);
    assertThat(createBudget().measurementNanos()).isPresent();
  }

  @Test
  void countsTheMemoryOfAWorkerThatThisLeaderHasNeverReached() {
    var memory = new DiskUsage(DiskUsage.Resource.MEMORY);
    Incarnation audited = registerWorker("worker-1", "disk-1", CAPACITY_BYTES);
    reachableWorkers.add(WorkerId.of(audited));
    memory.recordInventory(
        PinInventory.newBuilder()
            .setIncarnation(audited)
            .setMemoryCapacityBytes(MEMORY_CAPACITY_BYTES)
            .build(),
        0);
    registerWorker("worker-2", "disk-2", CAPACITY_BYTES);

    RetentionBudget budget =
        memory.createBudget(new ClusterView(workers, reachableWorkers, Set.of(), List.of()));

    assertThat(budget.targetBytes()).isEqualTo(80);
    assertThat(budget.measurementNanos()).isPresent();
  }

  @Test
  void countsNoMoreOfOneMachineThanTheOthersCanReplicate() {
    addAuditedWorker("worker-1", "disk-1", 0);
    registerWorker("worker-2", "disk-2", 5 * CAPACITY_BYTES);
    assertThat(createBudget().targetBytes()).isEqualTo(800);

    registerWorker("worker-3", "disk-2", 5 * CAPACITY_BYTES);
    assertThat(createBudget().targetBytes()).as("two machines share disk-2").isEqualTo(2400);
  }

  @Test
  void isIncompleteWithAnUnknownCapacityOrAnUnauditedWorker() {
    addAuditedWorker("worker-1", "disk-1", 0);
    registerWorker("worker-2", "", 0);
    assertThat(createBudget().measurementNanos()).isEmpty();

    reachableWorkers.add(WorkerId.of(registerWorker("worker-2", "disk-2", CAPACITY_BYTES)));
    assertThat(createBudget().measurementNanos()).isEmpty();
  }

  private void addAuditedWorker(String worker, String fileSystemId, long pinnedBytes) {
    Incarnation incarnation = registerWorker(worker, fileSystemId, CAPACITY_BYTES);
    reachableWorkers.add(WorkerId.of(incarnation));
    usage.recordInventory(
        PinInventory.newBuilder()
            .setIncarnation(incarnation)
            .setCapacityBytes(CAPACITY_BYTES)
            .addPins(PinStatus.newBuilder().setBundleId("r-1.0.1").setSizeBytes(pinnedBytes))
            .build(),
        0);
  }

  private Incarnation registerWorker(String worker, String fileSystemId, long capacityBytes) {
    Incarnation incarnation = Incarnation.newBuilder().setWorker(worker).build();
    workers.put(
        WorkerId.of(incarnation),
        WorkerState.newBuilder()
            .setRegistration(
                WorkerDescriptor.newBuilder()
                    .setIncarnation(incarnation)
                    .setAddress(WorkerAddress.newBuilder().setWorker(worker).setMachine(worker))
                    .setPinMemoryCapacityBytes(MEMORY_CAPACITY_BYTES)
                    .setFileSystemId(fileSystemId)
                    .setCapacityBytes(capacityBytes))
            .build());
    return incarnation;
  }

  private RetentionBudget createBudget() {
    return usage.createBudget(new ClusterView(workers, reachableWorkers, Set.of(), List.of()));
  }
}
