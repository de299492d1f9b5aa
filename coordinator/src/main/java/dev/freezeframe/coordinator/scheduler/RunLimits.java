package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.Requirements;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** The pools, the job limit and the user's quota, which bound a run whatever capacity is free. */
final class RunLimits {
  private final Run run;
  private final UserShare user;
  private final RunReservations reservations;

  /** Tasks whose superseded attempt may still execute, and so keeps its pool slot and job slot. */
  private final BitSet unreapedTasks = new BitSet();

  private PoolOccupancy poolOccupancy;

  RunLimits(Run run, UserShare user, RunReservations reservations) {
    this.run = run;
    this.user = user;
    this.reservations = reservations;
    this.poolOccupancy = countPoolTasks(Stream.empty());
  }

  /** Counts the pools' tasks again, since a revised graph may have changed their requirements. */
  void recountPools() {
    poolOccupancy =
        countPoolTasks(
            Stream.concat(reservations.getTasks().stream(), unreapedTasks.stream().boxed()));
  }

  void changePoolCount(int task, int change) {
    poolOccupancy.changeCount(getRequirements(task), change);
  }

  void setUnreaped(int task, boolean isUnreaped) {
    if (isUnreaped != unreapedTasks.get(task)) {
      unreapedTasks.set(task, isUnreaped);
      changePoolCount(task, isUnreaped ? 1 : -1);
    }
  }

  boolean hasUnreapedTask(BitSet tasks) {
    return unreapedTasks.intersects(tasks);
  }

  /** Returns whether a pool, the job limit or the user's quota keeps such a task from starting. */
  boolean isAtLimit(Requirements requirements) {
    return isPoolFull(requirements) || isQuotaExhausted(requirements);
  }

  boolean isQuotaExhausted(Requirements requirements) {
    return user.countAdmittedTasks(requirements) == 0;
  }

  boolean isPoolFull(Requirements requirements) {
    return countFreePoolSlots(requirements) <= 0;
  }

  /** Returns whether the task's pool is full, and a superseded attempt has one of its slots. */
  boolean awaitsUnreapedPoolSlot(Requirements requirements) {
    return poolOccupancy.getFreeSlotCount(requirements) <= 0
        && unreapedTasks.stream()
            .anyMatch(task -> getRequirements(task).getPool().equals(requirements.getPool()));
  }

  /** The job limit acts as a pool that contains every task of the run. */
  int countFreePoolSlots(Requirements requirements) {
    return Math.min(poolOccupancy.getFreeSlotCount(requirements), countFreeJobSlots());
  }

  int countFreeJobSlots() {
    int maxJobCount = run.getGraph().getPlan().getSettings().getMaxJobCount();
    return maxJobCount > 0
        ? maxJobCount
            - reservations.getTasks().size()
            - reservations.getExtraReservationCount()
            - unreapedTasks.cardinality()
        : Integer.MAX_VALUE;
  }

  PoolOccupancy countPoolTasks(Stream<Integer> tasks) {
    return new PoolOccupancy(
        run.getGraph().getPlan().getSettings().getPoolDepthsMap(),
        tasks.map(this::getRequirements));
  }

  boolean hasPoolSlotsFor(List<Integer> tasks) {
    return tasks.size() == 1
        ? !isAtLimit(getRequirements(tasks.getFirst()))
        : poolOccupancy.hasRoomFor(countPoolTasks(tasks.stream()))
            && !isQuotaExhausted(getRequirements(tasks.getFirst()));
  }

  /** A cycle may need more slots than a pool that is not full has left. */
  boolean hasPoolHolder(Requirements needed) {
    return needed.hasPool()
        && reservations.getTasks().stream()
            .anyMatch(task -> getRequirements(task).getPool().equals(needed.getPool()));
  }

  private Requirements getRequirements(int task) {
    return run.getGraph().getRequirements(task);
  }
}
