package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Decides which assigned tasks are shown as frozen: those that have acknowledged the pause. */
public final class TaskStatuses {
  private final RunReport report;
  private final RunHeader header;
  private final BitSet missingTasks = new BitSet();

  public TaskStatuses(RunReport report) {
    this.report = report;
    this.header = report.run().header();
    report.missingTasks().forEach(missing -> missingTasks.set(missing.attempt().getTask()));
  }

  public TaskStatus getStatus(int task) {
    return getStatus(report.run(), task, missingTasks.get(task), report.lostTasks().contains(task));
  }

  /** Returns the status of a task, given whether it is missing from the current freeze. */
  public static TaskStatus getStatus(RunView run, int task, boolean missing, boolean lost) {
    return switch (run.tasks().get(task).getPhase()) {
      case PENDING, UNRECOGNIZED -> TaskStatus.PENDING;
      case ASSIGNED -> {
        if (TaskStates.isSuspended(run.tasks().get(task))) {
          yield TaskStatus.PENDING;
        }
        if (RunStates.mayAdvance(run.header(), task)) {
          yield TaskStatus.RUNNING;
        }
        yield lost ? TaskStatus.LOST : missing ? TaskStatus.RUNNING : TaskStatus.FROZEN;
      }
      case SUCCEEDED -> TaskStatus.SUCCEEDED;
      case FAILED -> TaskStatus.FAILED;
    };
  }

  public Map<TaskStatus, Integer> countTasks() {
    int suspendedCount =
        (int)
            report.tasksWithDiagnostics().stream()
                .map(report.run().tasks()::get)
                .filter(TaskStates::isSuspended)
                .count();
    int assignedCount = countPhase(TaskState.Phase.ASSIGNED) - suspendedCount;
    IntStream candidates =
        header.hasSteppingTask()
            ? IntStream.concat(IntStream.of(header.getSteppingTask()), missingTasks.stream())
                .distinct()
            : missingTasks.stream();
    int runningCount =
        RunStates.isRunning(header)
            ? assignedCount
            : (int) candidates.filter(task -> getStatus(task) == TaskStatus.RUNNING).count();
    Map<TaskStatus, Integer> counts = new EnumMap<>(TaskStatus.class);
    counts.put(TaskStatus.PENDING, countPhase(TaskState.Phase.PENDING) + suspendedCount);
    counts.put(TaskStatus.RUNNING, runningCount);
    int lostCount =
        (int)
            report.lostTasks().stream().filter(task -> getStatus(task) == TaskStatus.LOST).count();
    counts.put(TaskStatus.FROZEN, assignedCount - runningCount - lostCount);
    if (lostCount > 0) {
      counts.put(TaskStatus.LOST, lostCount);
    }
    counts.put(TaskStatus.SUCCEEDED, countPhase(TaskState.Phase.SUCCEEDED));
    counts.put(TaskStatus.FAILED, countPhase(TaskState.Phase.FAILED));
    return counts;
  }

  /** Returns {@link TaskMap#states}. */
  public String encodeStates() {
    char[] codes = new char[report.run().tasks().size()];
    for (int task = 0; task < codes.length; task++) {
      codes[task] =
          switch (getStatus(task)) {
            case PENDING -> 'p';
            case RUNNING -> 'r';
            case FROZEN -> 'z';
            case SUCCEEDED -> 's';
            case FAILED -> 'f';
            case LOST -> 'l';
          };
    }
    missingTasks.stream().forEach(task -> codes[task] = 'm');
    header.getHitsList().stream()
        .map(hit -> hit.getAttempt().getTask())
        .filter(task -> getStatus(task) != TaskStatus.LOST)
        .forEach(task -> codes[task] = 'b');
    return new String(codes);
  }

  private int countPhase(TaskState.Phase phase) {
    return report.taskCounts().getOrDefault(phase, 0);
  }
}
