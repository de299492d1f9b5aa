package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Finds workers for the tasks of one run. The task with the longest remaining path goes first, on a
 * machine that holds its inputs if one is free. A machine may take a somewhat less urgent task
 * instead, if it holds that task's inputs, and a task with large inputs waits briefly for one of
 * their holders.
 */
final class TaskPlacer {
  private final ClusterState cluster;
  private final WorkerPool workers;
  private final AssignmentProposer assignments;
  private final LongSupplier clockNanos;

  TaskPlacer(
      ClusterState cluster,
      WorkerPool workers,
      AssignmentProposer assignments,
      LongSupplier clockNanos) {
    this.cluster = cluster;
    this.workers = workers;
    this.assignments = assignments;
    this.clockNanos = clockNanos;
  }

  void placeEarlyConsumers(RunSchedule schedule) {
    if (!schedule.earlyStarts.hasOutputs() || !RunStates.isRunning(schedule.getRun().getHeader())) {
      return;
    }
    for (WorkerId worker : workers.candidates.listWorkersWithIncreasedCapacity()) {
      boolean placed = true;
      while (placed) {
        placed = placeEarlyConsumer(schedule, worker, /* minPriority= */ 0);
      }
    }
  }

  boolean placeEarlyConsumer(RunSchedule schedule, WorkerId worker, long minPriority) {
    return schedule
        .findEarlyConsumer(worker, minPriority)
        .filter(task -> placeGroup(schedule, List.of(task), worker))
        .isPresent();
  }

  /** Assigns {@code task}, which a proposed record will make ready, if {@code worker} is free. */
  void placeBeforeReady(RunSchedule schedule, int task, WorkerId worker) {
    if (schedule.mayPlaceBeforeReady(task)
        && workers.canTake(worker, schedule.getRequirements(task))) {
      placeGroup(schedule, List.of(task), worker);
    }
  }

  void fillSlowWorkers(RunSchedule schedule) {
    if (RunStates.isRunning(schedule.getRun().getHeader())) {
      for (ReadyQueue queue : schedule.getQueues()) {
        boolean placed = true;
        while (placed && !assignments.isThrottled()) {
          placed = placeOnSlowWorker(schedule, queue);
        }
      }
    }
  }

  private boolean placeOnSlowWorker(RunSchedule schedule, ReadyQueue queue) {
    OptionalInt task =
        queue.findTaskForSlowMachine(
            workers.getSlotCount(),
            clockNanos.getAsLong(),
            schedule.getRun().getGraph()::hasChannels);
    return task.isPresent()
        && workers
            .findSlowWorker(queue.requirements)
            .filter(worker -> placeWithCyclePeers(schedule, task.getAsInt(), worker))
            .isPresent();
  }

  void fillWorkerQueues(RunSchedule schedule) {
    boolean placed = true;
    while (placed && !assignments.isThrottled() && schedule.benefitsFromQueueing()) {
      placed = queueFirstTask(schedule);
    }
  }

  private boolean queueFirstTask(RunSchedule schedule) {
    for (ReadyQueue queue : schedule.getQueues()) {
      OptionalInt task = queue.findFirstUnrestrictedTask();
      Optional<WorkerId> worker =
          task.isEmpty() || schedule.limits.isAtLimit(queue.requirements)
              ? Optional.empty()
              : schedule.findQueueingWorker(queue, task.getAsInt());
      if (worker.isPresent()) {
        assignments.queueTask(schedule, task.getAsInt(), worker.get());
        return true;
      }
    }
    return false;
  }

  /** Like a resume, a step never waits for a CPU slot. */
  void placeSteppingTask(RunSchedule schedule, int task) {
    if (schedule.isPlaceable(task)
        && !schedule.limits.awaitsUnreapedPoolSlot(schedule.getRequirements(task))) {
      findAnyWorker(schedule.getRequirements(task))
          .ifPresent(
              worker -> {
                schedule.reserveCapacity(task, worker);
                assignments.proposeAssignment(schedule, task, worker);
              });
    }
  }

  /** Any other worker would have to fetch every input again, so these do not wait for a slot. */
  void placeHighFanInTasks(RunSchedule schedule) {
    for (int task : schedule.placementPlan.getReadyHighFanInTasks()) {
      if (schedule.isQueued(task) && !schedule.limits.isAtLimit(schedule.getRequirements(task))) {
        schedule
            .placementPlan
            .findPlannedWorker(task)
            .ifPresent(worker -> placeWithCyclePeers(schedule, task, worker));
      }
    }
  }

  boolean placeFirstTask(RunSchedule schedule, ReadyQueue queue, WorkerPool.Scope scope) {
    queue.waitingForCapacity = false;
    if (queue.isEmpty() || schedule.limits.isAtLimit(queue.requirements)) {
      return false;
    }
    OptionalInt unrestrictedTask = queue.findFirstUnrestrictedTask();
    return unrestrictedTask.isPresent()
        ? placeUnrestrictedTask(schedule, queue, unrestrictedTask.getAsInt(), scope)
        : placeRestrictedTask(schedule, queue);
  }

  /** Workers that were free in the last pass and hold no new inputs have nothing to take. */
  private boolean placeRestrictedTask(RunSchedule schedule, ReadyQueue queue) {
    Optional<WorkerId> worker =
        workers.findWorker(
            queue.requirements,
            WorkerPool.Scope.CAPACITY_INCREASED,
            machine -> queue.chooseTask(machine).isPresent());
    return worker.isPresent() && placeChosenTask(schedule, queue, worker.get());
  }

  private boolean placeUnrestrictedTask(
      RunSchedule schedule, ReadyQueue queue, int firstTask, WorkerPool.Scope scope) {
    for (InputLocality locality : queue.getLocalities(firstTask)) {
      Optional<WorkerId> holder = workers.findWorkerOn(locality.machine(), queue.requirements);
      if (holder.isPresent()) {
        return placeWithCyclePeers(schedule, firstTask, holder.get());
      }
    }
    // In a busy cluster a task's holders are rarely free, so the free worker chooses the task.
    Optional<WorkerId> worker = workers.findWorker(queue.requirements, scope);
    queue.waitingForCapacity = worker.isEmpty();
    return worker.isPresent() && placeChosenTask(schedule, queue, worker.get());
  }

  boolean placeChosenTask(RunSchedule schedule, ReadyQueue queue, WorkerId worker) {
    OptionalInt task = queue.chooseTask(workers.getMachine(worker));
    if (task.isPresent() && placeWithCyclePeers(schedule, task.getAsInt(), worker)) {
      return true;
    }
    // The chosen task's cycle may wait for resources that only the first task's end frees.
    OptionalInt firstTask = queue.findFirstUnrestrictedTask();
    return firstTask.isPresent()
        && !firstTask.equals(task)
        && placeWithCyclePeers(schedule, firstTask.getAsInt(), worker);
  }

  boolean placeWithCyclePeers(RunSchedule schedule, int task, WorkerId worker) {
    List<Integer> group = schedule.getStartGroup(task);
    return schedule.limits.hasPoolSlotsFor(group) && placeGroup(schedule, group, worker);
  }

  boolean placeBeyondPools(RunSchedule schedule, int task) {
    Optional<WorkerId> worker = findAnyWorker(schedule.getRequirements(task));
    return worker.isPresent() && placeGroup(schedule, schedule.getStartGroup(task), worker.get());
  }

  /** Tasks on a cycle of channels wait for each other, so all of them are placed or none. */
  private boolean placeGroup(RunSchedule schedule, List<Integer> group, WorkerId firstWorker) {
    return placeAll(
            schedule,
            group,
            task ->
                task == group.getFirst()
                    ? Optional.of(firstWorker)
                    : findAnyWorker(schedule.getRequirements(task)))
        || placePacked(schedule, group);
  }

  /** Spreading the small tasks of a cycle can leave no room for its large ones. */
  private boolean placePacked(RunSchedule schedule, List<Integer> group) {
    return workers
        .packTasks(MemoryPacking.countRequirements(group.stream().map(schedule::getRequirements)))
        .filter(
            packed ->
                placeAll(
                    schedule,
                    group,
                    task -> {
                      Requirements requirements = schedule.getRequirements(task);
                      return requirements.getMemoryBytes() == 0
                          ? findAnyWorker(requirements)
                          : Optional.ofNullable(packed.get(requirements)).map(Queue::poll);
                    }))
        .isPresent();
  }

  private boolean placeAll(
      RunSchedule schedule, List<Integer> group, IntFunction<Optional<WorkerId>> findWorker) {
    Map<Integer, WorkerId> placements = new LinkedHashMap<>();
    for (int task : group) {
      Optional<WorkerId> worker = findWorker.apply(task);
      if (worker.isEmpty()) {
        placements.keySet().forEach(schedule::releaseCapacity);
        return false;
      }
      schedule.reserveCapacity(task, worker.get());
      placements.put(task, worker.get());
    }
    placements.forEach(
        (placedTask, placedWorker) ->
            assignments.proposeAssignment(schedule, placedTask, placedWorker));
    return true;
  }

  /**
   * A drain waits for its receivers, so it admits the tasks that they wait for and no other worker
   * can run.
   */
  boolean placeBesideReceiver(DeadlockResolver.Receiver receiver, int task) {
    RunSchedule schedule = receiver.schedule();
    List<Integer> group = schedule.getStartGroup(task);
    return cluster.isDrained(receiver.worker())
        && schedule.limits.hasPoolSlotsFor(group)
        && placeAll(
            schedule,
            group,
            member ->
                findAnyWorker(schedule.getRequirements(member))
                    .or(
                        () ->
                            workers.findLiveWorkerOn(
                                workers.getMachine(receiver.worker()),
                                schedule.getRequirements(member))));
  }

  private Optional<WorkerId> findAnyWorker(Requirements requirements) {
    return workers
        .findWorker(requirements, WorkerPool.Scope.AVAILABLE)
        .or(() -> workers.findWorker(requirements, WorkerPool.Scope.OVERCOMMITTED));
  }
}
