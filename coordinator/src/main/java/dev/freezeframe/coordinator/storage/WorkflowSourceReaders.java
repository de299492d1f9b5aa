package dev.freezeframe.coordinator.storage;

import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.coordinator.http.ApiException;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.files.FileTrees;
import java.util.ArrayList;
import java.util.List;

/** Finds the tasks of a workflow whose declared sources a restart replaces. */
final class WorkflowSourceReaders {
  private WorkflowSourceReaders() {}

  static List<Integer> findReaders(TaskGraph graph, List<FileEntry> sources) {
    return sources.stream()
        .flatMap(source -> findReaders(graph, source.getPath()).stream())
        .distinct()
        .toList();
  }

  private static List<Integer> findReaders(TaskGraph graph, String path) {
    List<Integer> readers = new ArrayList<>();
    for (int task = 0; task < graph.getTaskCount(); task++) {
      TaskPlan plan = graph.getTask(task);
      if (plan.getOutputsList().stream().anyMatch(output -> FileTrees.isWithin(path, output))) {
        throw createOutputRefusal(path, plan);
      }
      checkNoSourceInside(path, plan);
      if (SpecificationBuilder.readsSource(plan, path)) {
        readers.add(task);
      }
    }
    if (readers.isEmpty()) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "no task of the run has the source \"" + path + "\"");
    }
    return readers;
  }

  /** Such a task is no reader of {@code path}, so it would keep its old source. */
  private static void checkNoSourceInside(String path, TaskPlan plan) {
    String prefix = path + "/";
    for (FileEntry source : plan.getSourcesList()) {
      if (source.getPath().startsWith(prefix)) {
        throw ApiException.createInvalidRequest(
            "\"%s\" is a directory; replace a file in it, such as \"%s\""
                .formatted(path, source.getPath()));
      }
    }
  }

  static ApiException createOutputRefusal(String path, TaskPlan producer) {
    return ApiException.createInvalidRequest(
        "\"%s\" is not a source but an output of task \"%s\"".formatted(path, producer.getName()));
  }
}
