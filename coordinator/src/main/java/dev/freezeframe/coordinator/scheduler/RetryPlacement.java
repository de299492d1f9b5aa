package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskAbandoned;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides where a task runs after its attempts have failed or its workers have crashed, and when it
 * does not run again.
 *
 * <p>A retry avoids the machines on which the task has failed or was late. Tasks that have been
 * through several crashes avoid each other, so that only the one that causes them reaches {@link
 * #MAX_CRASH_COUNT}. Each avoidance has a timeout, so it cannot cause a deadlock.
 */
final class RetryPlacement {
  private static final int MAX_CRASH_COUNT = 10;
  private static final int MIN_ISOLATED_CRASH_COUNT = 3;
  private static final Duration AVOIDANCE_TIMEOUT = Duration.ofSeconds(10);

  /** A suspect machine would use up the retries before the first task has succeeded elsewhere. */
  private static final int MAX_EXTENSION_COUNT = 60;

  private record TaskKey(Run run, int task) {}

  private final WorkerPool workers;
  private final FailingMachines failingMachines;
  private final SlowMachines slowMachines;
  private final RunSchedule.Timers timers;

  /** The machines of the assigned tasks that have been through several crashes. */
  private final Map<TaskKey, MachineId> isolatedTasks = new HashMap<>();

  RetryPlacement(
      WorkerPool workers,
      FailingMachines failingMachines,
      SlowMachines slowMachines,
      RunSchedule.Timers timers) {
    this.slowMachines = slowMachines;
    this.workers = workers;
    this.failingMachines = failingMachines;
    this.timers = timers;
  }

  /** Returns the record that fails the task, if too many of its workers have crashed. */
  static Optional<TaskAbandoned> findAbandonment(Run run, int task) {
    List<WorkerId> crashed = EarlierAttempts.listCrashedWorkers(run.getTask(task));
    if (crashed.size() < MAX_CRASH_COUNT) {
      return Optional.empty();
    }
    String names =
        crashed.stream().map(WorkerId::value).distinct().collect(Collectors.joining(", "));
    return Optional.of(
        TaskAbandoned.newBuilder()
            .setAttempt(run.getCurrentAttempt(task))
            .setMessage(
                ("not started, because the workers of %d attempts died without notice (%s);"
                        + " the task may exhaust their machines' memory or crash them")
                    .formatted(crashed.size(), names))
            .build());
  }

  /** Returns whether the task's history may restrict its machines. */
  static boolean isRetry(TaskState state) {
    return needsIsolation(state) || !listAvoidedWorkers(state).isEmpty();
  }

  /** Adds the task to {@code queue} and returns true, if it has machines to avoid. */
  boolean tryEnqueueRetry(Run run, int task, ReadyQueue queue) {
    Set<MachineId> avoided = selectAvoidedMachines(run.getTask(task), queue.requirements);
    boolean isolated = needsIsolation(run.getTask(task));
    if (avoided.isEmpty() && !isolated) {
      return false;
    }
    boolean wasMoved = !EarlierAttempts.listWorkersMovedFrom(run.getTask(task)).isEmpty();
    ReadyQueue.MachineFilter filter =
        machine ->
            !avoided.contains(machine)
                && !(wasMoved && slowMachines.isSuspected(machine))
                && !(isolated && isolatedTasks.containsValue(machine));
    queue.addRetry(task, filter);
    workers.candidates.markAllCapacitiesIncreased();
    scheduleTimeout(queue, task, filter, avoided, 0);
    return true;
  }

  void onReserved(Run run, int task, WorkerId worker) {
    if (needsIsolation(run.getTask(task))) {
      isolatedTasks.put(new TaskKey(run, task), workers.getMachine(worker));
    }
  }

  void onReleased(Run run, int task) {
    if (!isolatedTasks.isEmpty()) {
      isolatedTasks.remove(new TaskKey(run, task));
    }
  }

  private static List<WorkerId> listAvoidedWorkers(TaskState state) {
    return state.getEarlierCount() == 0
        ? List.of()
        : Stream.concat(
                EarlierAttempts.listFailedWorkers(state).stream(),
                EarlierAttempts.listWorkersMovedFrom(state).stream())
            .toList();
  }

  private static boolean needsIsolation(TaskState state) {
    return EarlierAttempts.listCrashedWorkers(state).size() >= MIN_ISOLATED_CRASH_COUNT;
  }

  /** Returns the machines of the latest failures, as many as leave the task another one. */
  private Set<MachineId> selectAvoidedMachines(TaskState state, Requirements requirements) {
    Set<MachineId> avoided = new HashSet<>();
    for (WorkerId worker : listAvoidedWorkers(state)) {
      MachineId machine = workers.getMachine(worker);
      if (avoided.add(machine) && !workers.hasEligibleWorkerOutside(avoided, requirements)) {
        avoided.remove(machine);
        break;
      }
    }
    return avoided;
  }

  private void scheduleTimeout(
      ReadyQueue queue,
      int task,
      ReadyQueue.MachineFilter filter,
      Set<MachineId> avoided,
      int extensionCount) {
    timers.schedule(
        AVOIDANCE_TIMEOUT,
        () -> {
          if (!queue.hasRetry(task, filter)) {
            return;
          }
          if (extensionCount < MAX_EXTENSION_COUNT
              && avoided.stream().anyMatch(failingMachines::isSuspect)
              && workers.hasEligibleWorkerOutside(avoided, queue.requirements)) {
            // Only this avoidance goes on, since the other rules may exclude all that it leaves.
            ReadyQueue.MachineFilter extended = machine -> !avoided.contains(machine);
            queue.addRetry(task, extended);
            workers.candidates.markAllCapacitiesIncreased();
            scheduleTimeout(queue, task, extended, avoided, extensionCount + 1);
          } else {
            queue.liftRestriction(task);
          }
        });
  }
}
