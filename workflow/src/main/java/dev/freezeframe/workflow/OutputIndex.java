package dev.freezeframe.workflow;

import dev.freezeframe.protocol.TaskPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Maps each declared output to its only producer. */
final class OutputIndex {
  private final List<TaskPlan> tasks;
  private final Map<String, Integer> producersByPath = new LinkedHashMap<>();

  /** Refuses two producers of one path, and an output inside another task's output. */
  OutputIndex(List<TaskPlan> tasks) {
    this.tasks = tasks;
    for (int task = 0; task < tasks.size(); task++) {
      for (String output : tasks.get(task).getOutputsList()) {
        Integer other = producersByPath.put(output, task);
        if (other != null) {
          throw createConflict(task, output, "has two producers: it is also an output", other);
        }
      }
    }
    producersByPath.forEach(this::checkNotNested);
  }

  /** Returns the task that produces {@code path} or a directory that contains it. */
  Optional<Integer> findProducer(String path) {
    return WorkflowPaths.findEnclosing(path, getPaths()).map(producersByPath::get);
  }

  Set<String> getPaths() {
    return producersByPath.keySet();
  }

  private void checkNotNested(String output, int task) {
    Optional<String> directory =
        WorkflowPaths.findEnclosing(WorkflowPaths.getParent(output), getPaths());
    int other = directory.map(producersByPath::get).orElse(task);
    if (other != task) {
      String relation =
          "has two producers: it is inside output "
              + Diagnostics.quoteValue(directory.orElseThrow());
      throw createConflict(task, output, relation, other);
    }
  }

  private InvalidTaskException createConflict(int task, String output, String relation, int other) {
    return new InvalidTaskException(
        task,
        tasks.get(task).getName(),
        "outputs",
        "output %s %s of task %s"
            .formatted(
                Diagnostics.quoteValue(output),
                relation,
                Diagnostics.quoteValue(tasks.get(other).getName())));
  }
}
