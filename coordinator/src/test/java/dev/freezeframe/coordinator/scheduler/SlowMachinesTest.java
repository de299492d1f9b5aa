package dev.freezeframe.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Machines {@code a} to {@code d} have each saved 1 GB in 5 s. */
class SlowMachinesTest {
  private static final long GIGABYTE = 1_000_000_000;
  private static final MachineId SLOW = new MachineId("a");
  private static final MachineId PEER = new MachineId("d");

  private final WorkerPool workers = new WorkerPool();
  private final List<Map.Entry<Duration, Runnable>> timers = new ArrayList<>();
  private final SlowMachines machines =
      new SlowMachines(workers, (delay, action) -> timers.add(Map.entry(delay, action)));

  @BeforeEach
  void recordNormalSaves() {
    for (String id : List.of("a", "b", "c", "d")) {
      addMachine(id);
      machines.recordSave(new MachineId(id), Optional.empty(), GIGABYTE, 5000);
    }
  }

  @Test
  void oneSlowSaveCountsAtOnceAndExpires() {
    machines.recordSave(SLOW, Optional.of(PEER), GIGABYTE, 77_000);
    assertThat(machines.getReasons())
        .containsOnly(Map.entry(SLOW, "its machine saves at 9% of the median speed"));

    List.copyOf(timers).stream()
        .sorted(Map.Entry.<Duration, Runnable>comparingByKey().reversed())
        .forEach(timer -> timer.getValue().run());
    assertThat(machines.getReasons()).isEmpty();
  }

  @Test
  void peerThatIsSlowForTwoProducersIsNamedInsteadOfThem() {
    IntStream.range(0, 30).forEach(index -> addMachine("spare-" + index));
    List.of("e", "f", "g")
        .forEach(id -> machines.recordSave(new MachineId(id), Optional.empty(), GIGABYTE, 5000));

    machines.recordSave(SLOW, Optional.of(PEER), GIGABYTE, 50_000);
    machines.recordSave(new MachineId("b"), Optional.of(PEER), GIGABYTE, 50_000);

    assertThat(machines.getReasons())
        .containsOnly(Map.entry(PEER, "its machine stores copies at 10% of the median speed"));
  }

  @Test
  void producerThatIsSlowTwiceDoesNotMakeItsPeerSlow() {
    machines.recordSave(SLOW, Optional.of(PEER), GIGABYTE, 50_000);
    machines.recordSave(SLOW, Optional.of(PEER), GIGABYTE, 50_000);

    assertThat(machines.isSuspected(SLOW)).isTrue();
    assertThat(machines.isSuspected(PEER)).isFalse();
  }

  @Test
  void saveToAPeerThatLacksCpuTimeDoesNotCount() {
    machines.recordWithheldCpu(new WorkerId(PEER.value()), 80);

    machines.recordSave(SLOW, Optional.of(PEER), GIGABYTE, 77_000);

    assertThat(machines.isSuspected(SLOW)).isFalse();
    assertThat(machines.isSuspected(PEER)).isTrue();
  }

  @Test
  void moderateStealCountsOnlyFromTenMachinesOn() {
    List.of("e", "f", "g", "h", "i").forEach(this::addMachine);
    recordSteal(30);
    assertThat(machines.getReasons()).isEmpty();

    addMachine("j");
    recordSteal(30);
    assertThat(machines.getReasons()).containsOnlyKeys(SLOW);
  }

  private void recordSteal(int percent) {
    machines.recordWithheldCpu(new WorkerId(SLOW.value()), percent);
    List.copyOf(timers).forEach(timer -> timer.getValue().run());
  }

  private void addMachine(String id) {
    workers.updateWorker(
        WorkerDescriptor.newBuilder()
            .setIncarnation(Incarnation.newBuilder().setWorker(id))
            .setAddress(WorkerAddress.newBuilder().setWorker(id).setMachine(id))
            .build(),
        WorkerPool.Presence.CONNECTED);
    machines.recordWithheldCpu(new WorkerId(id), 0);
  }

  @Test
  void slowSmallSaveDoesNotCount() {
    machines.recordSave(SLOW, Optional.of(PEER), 1000, 77_000);

    assertThat(machines.getReasons()).isEmpty();
  }
}
