package dev.freezeframe.coordinator.scheduler;

import static dev.freezeframe.coordinator.scheduler.WorkerPool.Presence.CONNECTED;
import static dev.freezeframe.coordinator.scheduler.WorkerPool.Presence.DRAINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorkerPoolTest {
  private static final WorkerId FULL = new WorkerId("full");
  private static final WorkerId BUSY = new WorkerId("busy");
  private static final WorkerId LOCAL = new WorkerId("local");
  private static final Requirements ONE_CPU = Requirements.newBuilder().setMilliCpus(1000).build();

  private final WorkerPool pool = new WorkerPool();

  @BeforeEach
  void addWorkers() {
    pool.updateWorker(describeWorker(FULL), CONNECTED);
    pool.updateWorker(describeWorker(BUSY), CONNECTED);
    pool.setLowDiskSpace(FULL, true);
    pool.changeUsage(BUSY, WorkerPool.Usage.NONE, new WorkerPool.Usage(1000, 0, 0));
    pool.candidates.clearCapacityChanges();
  }

  @Test
  void avoidsAllWorkersOfAFailingMachineForLongerEachTime() {
    WorkerDescriptor.Builder worker = describeWorker(LOCAL).toBuilder();
    worker.getAddressBuilder().setMachine("failing");
    pool.updateWorker(worker.build(), CONNECTED);
    List<Duration> delays = new ArrayList<>();
    Queue<Runnable> expiries = new ArrayDeque<>();
    var machines =
        new FailingMachines(
            pool,
            (delay, action) -> {
              delays.add(delay);
              expiries.add(action);
            });

    for (int round = 0; round < 3; round++) {
      machines.recordWorkerFailure(pool.getMachine(LOCAL));
      machines.recordWorkerFailure(pool.getMachine(LOCAL));
      assertThat(pool.canTake(LOCAL, ONE_CPU)).isFalse();
      expiries.remove().run();
      assertThat(pool.canTake(LOCAL, ONE_CPU)).isTrue();
    }
    machines.recordSuccess(pool.getMachine(LOCAL));
    machines.recordWorkerFailure(pool.getMachine(LOCAL));

    assertThat(delays).map(Duration::toMinutes).containsExactly(1L, 2L, 4L, 1L);
  }

  @Test
  void skipsAWorkerUntilItHasDiskSpaceAgain() {
    assertThat(pool.canTake(FULL, ONE_CPU)).isFalse();
    assertThat(pool.findWorker(ONE_CPU, WorkerPool.Scope.AVAILABLE)).isEmpty();

    pool.setLowDiskSpace(FULL, false);

    assertThat(pool.findWorker(ONE_CPU, WorkerPool.Scope.CAPACITY_INCREASED)).contains(FULL);
  }

  @Test
  void usesItOnceEveryWorkerIsLowOnDiskSpace() {
    pool.setLowDiskSpace(BUSY, true);

    assertThat(pool.findWorker(ONE_CPU, WorkerPool.Scope.CAPACITY_INCREASED)).contains(FULL);
  }

  @Test
  void skipsItWhileAnotherWorkerReconnects() {
    pool.updateWorker(describeWorker(BUSY), WorkerPool.Presence.RECONNECTING);
    assertThat(pool.canTake(FULL, ONE_CPU)).isFalse();

    pool.updateWorker(describeWorker(BUSY), WorkerPool.Presence.FENCED);
    assertThat(pool.canTake(FULL, ONE_CPU)).isTrue();
  }

  @Test
  void usesItForATaskThatNoOtherWorkerMatches() {
    assertThat(pool.canTake(FULL, ONE_CPU.toBuilder().putLabels("name", "full").build())).isTrue();
  }

  @Test
  void findsAFreeWorkerOnTheMachineOfABusyHolder() {
    pool.updateWorker(
        describeWorker(new WorkerId("remote")).toBuilder()
            .setAddress(WorkerAddress.newBuilder().setMachine("other"))
            .build(),
        CONNECTED);
    assertThat(pool.findWorkerOn(pool.getMachine(BUSY), ONE_CPU)).isEmpty();

    pool.updateWorker(describeWorker(LOCAL), CONNECTED);

    assertThat(pool.findWorkerOn(pool.getMachine(BUSY), ONE_CPU)).contains(LOCAL);
  }

  @Test
  void countsAQueuedAttemptAsASuccessorOnceItIsCommitted() {
    pool.updateWorker(describeWorker(FULL), DRAINED);
    pool.changeUsage(BUSY, WorkerPool.Usage.NONE, new WorkerPool.Usage(1000, 0, 0));
    pool.changeUncommittedQueue(BUSY, 1000);
    assertThat(pool.candidates.hasSuccessorOnEveryWorker()).isFalse();

    pool.changeUncommittedQueue(BUSY, -1000);
    assertThat(pool.candidates.hasSuccessorOnEveryWorker()).isTrue();

    pool.changeUsage(BUSY, new WorkerPool.Usage(1000, 0, 0), new WorkerPool.Usage(0, 0, 1));
    assertThat(pool.candidates.hasSuccessorOnEveryWorker()).isFalse();
  }

  @Test
  void neverOvercommitsAWorkerWithoutSlots() {
    pool.updateWorker(
        describeWorker(new WorkerId("storage")).toBuilder().setSlots(0).build(), CONNECTED);
    Requirements requirements = ONE_CPU.toBuilder().putLabels("name", "storage").build();

    assertThat(pool.findWorker(requirements, WorkerPool.Scope.OVERCOMMITTED)).isEmpty();
    assertThat(pool.hasMatchingWorker(requirements)).isFalse();
  }

  @Test
  void fillsTheSlotsWithAsManyEdgesAsTheWorkerHasNinjaJobs() {
    pool.updateWorker(
        describeWorker(LOCAL).toBuilder().setSlots(4).setNinjaJobs(3).build(), CONNECTED);
    var edge = new WorkerPool.Usage(pool.scaleEdgeMilliCpus(LOCAL, 1000), 0, 0);
    for (int edgeCount = 0; edgeCount < 3; edgeCount++) {
      assertThat(pool.canTake(LOCAL, ONE_CPU)).isTrue();
      pool.changeUsage(LOCAL, WorkerPool.Usage.NONE, edge);
    }
    assertThat(pool.canTake(LOCAL, ONE_CPU)).isFalse();
    assertThat(pool.candidates.getQueuedSlotCount()).isZero();

    pool.changeUsage(LOCAL, WorkerPool.Usage.NONE, edge);
    assertThat(pool.candidates.getQueuedSlotCount()).isOne();
  }

  private static WorkerDescriptor describeWorker(WorkerId worker) {
    return WorkerDescriptor.newBuilder()
        .setIncarnation(Incarnation.newBuilder().setWorker(worker.value()))
        .setSlots(1)
        .putLabels("name", worker.value())
        .build();
  }
}
