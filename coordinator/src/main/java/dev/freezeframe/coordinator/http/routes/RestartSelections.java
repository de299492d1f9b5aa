package dev.freezeframe.coordinator.http.routes;

import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.http.RequestValues;
import dev.freezeframe.coordinator.inspection.TaskStatuses;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.TaskGlob;
import dev.freezeframe.protocol.TaskSelection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Resolves the glob of a restart, or its request for the lost tasks. */
final class RestartSelections {
  /** Each task stores its own copy of the variables. */
  private static final long MAX_OVERRIDE_BYTES = 16 << 20;

  private RestartSelections() {}

  static boolean hasSelection(CommandRequest request) {
    return request.glob() != null || Boolean.TRUE.equals(request.lost());
  }

  /** Returns the selection without its tasks, which a repeated request may resolve differently. */
  static TaskSelection parseSelection(CommandRequest request) {
    if (request.task() != null
        || request.command() != null
        || request.sources() != null
        || !Objects.requireNonNullElse(request.inputs(), List.of()).isEmpty()) {
      throw ApiException.createInvalidRequest(
          "a restart of several tasks takes no task, command, sources or inputs");
    }
    return TaskSelection.newBuilder()
        .setGlob(
            RequestValues.checkLength(
                "glob",
                Objects.requireNonNullElse(request.glob(), "*"),
                TaskRoutes.MAX_GLOB_LENGTH))
        .setLostOnly(Boolean.TRUE.equals(request.lost()))
        .build();
  }

  static void resolveTasks(RunReport report, RestartCommand.Builder restart) {
    TaskSelection.Builder selection = restart.getSelectionBuilder();
    TaskStatuses statuses = new TaskStatuses(report);
    TaskGraph graph = report.run().graph();
    IntStream.range(0, graph.getTaskCount())
        .filter(task -> !selection.getLostOnly() || statuses.getStatus(task) == TaskStatus.LOST)
        .filter(task -> TaskGlob.matches(selection.getGlob(), graph.getTaskName(task)))
        .forEach(selection::addTasks);
    if (selection.getLostOnly()) {
      for (int task : selection.getTasksList()) {
        selection.addAttempts(report.run().getCurrentAttempt(task).getNumber());
      }
    }
    if ((long) selection.getTasksCount() * restart.getOverride().getSerializedSize()
        > MAX_OVERRIDE_BYTES) {
      throw ApiException.createInvalidRequest(
          "the variables of %d tasks together exceed %d MiB"
              .formatted(selection.getTasksCount(), MAX_OVERRIDE_BYTES >> 20));
    }
    selection.getTasksList().stream().findFirst().ifPresent(restart::setTask);
  }
}
