package dev.freezeframe.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  private static final Requirements ONE_CPU = Requirements.newBuilder().setMilliCpus(1000).build();

  private final WorkerPool pool = new WorkerPool();

  @BeforeEach
  void addWorkers() {
    pool.updateWorker(describeWorker("full"), true);
    pool.updateWorker(describeWorker("busy"), true);
    pool.setLowDiskSpace("full", true);
    pool.changeUsage("busy", WorkerPool.Usage.NONE, new WorkerPool.Usage(1000, 0, 0));
    pool.clearCapacityChanges();
  }

  @Test
  void skipsAWorkerUntilItHasDiskSpaceAgain() {
    assertThat(pool.canTake("full", ONE_CPU)).isFalse();
    assertThat(pool.findWorker(ONE_CPU, WorkerPool.Scope.AVAILABLE)).isEmpty();

    pool.setLowDiskSpace("full", false);

    assertThat(pool.findWorker(ONE_CPU, WorkerPool.Scope.CAPACITY_INCREASED)).contains("full");
  }

  @Test
  void usesItOnceEveryWorkerIsLowOnDiskSpace() {
    pool.setLowDiskSpace("busy", true);

    assertThat(pool.findWorker(ONE_CPU, WorkerPool.Scope.CAPACITY_INCREASED)).contains("full");
  }

  @Test
  void usesItForATaskThatNoOtherWorkerMatches() {
    assertThat(pool.canTake("full", ONE_CPU.toBuilder().putLabels("name", "full").build()))
        .isTrue();
  }

  @Test
  void findsAFreeWorkerOnTheMachineOfABusyHolder() {
    pool.updateWorker(
        describeWorker("remote").toBuilder()
            .setAddress(WorkerAddress.newBuilder().setMachine("other"))
            .build(),
        true);
    assertThat(pool.findWorkerOn(pool.getMachine("busy"), ONE_CPU)).isEmpty();

    pool.updateWorker(describeWorker("local"), true);

    assertThat(pool.findWorkerOn(pool.getMachine("busy"), ONE_CPU)).contains("local");
  }

  @Test
  void countsAQueuedAttemptAsASuccessorOnceItIsCommitted() {
    pool.updateWorker(describeWorker("full"), false);
    pool.changeUsage("busy", WorkerPool.Usage.NONE, new WorkerPool.Usage(1000, 0, 0));
    pool.changeUncommittedQueue("busy", 1000);
    assertThat(pool.hasSuccessorOnEveryWorker()).isFalse();

    pool.changeUncommittedQueue("busy", -1000);
    assertThat(pool.hasSuccessorOnEveryWorker()).isTrue();

    pool.changeUsage("busy", new WorkerPool.Usage(1000, 0, 0), new WorkerPool.Usage(0, 0, 1));
    assertThat(pool.hasSuccessorOnEveryWorker()).isFalse();
  }

  @Test
  void neverOvercommitsAWorkerWithoutSlots() {
    pool.updateWorker(describeWorker("storage").toBuilder().setSlots(0).build(), true);
    Requirements requirements = ONE_CPU.toBuilder().putLabels("name", "storage").build();

    assertThat(pool.findWorker(requirements, WorkerPool.Scope.OVERCOMMITTED)).isEmpty();
    assertThat(pool.hasMatchingWorker(requirements)).isFalse();
  }

  @Test
  void fillsTheSlotsWithAsManyEdgesAsTheWorkerHasNinjaJobs() {
    pool.updateWorker(
        describeWorker("local").toBuilder().setSlots(4).setNinjaJobs(3).build(), true);
    var edge = new WorkerPool.Usage(pool.scaleEdgeMilliCpus("local", 1000), 0, 0);
    for (int edgeCount = 0; edgeCount < 3; edgeCount++) {
      assertThat(pool.canTake("local", ONE_CPU)).isTrue();
      pool.changeUsage("local", WorkerPool.Usage.NONE, edge);
    }
    assertThat(pool.canTake("local", ONE_CPU)).isFalse();
    assertThat(pool.getQueuedSlotCount()).isZero();

    pool.changeUsage("local", WorkerPool.Usage.NONE, edge);
    assertThat(pool.getQueuedSlotCount()).isOne();
  }

  private static WorkerDescriptor describeWorker(String worker) {
    return WorkerDescriptor.newBuilder()
        .setIncarnation(Incarnation.newBuilder().setWorker(worker))
        .setSlots(1)
        .putLabels("name", worker)
        .build();
  }
}
