package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.TaskPlan;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * The tasks of an open run by their declared outputs, so that each path keeps a single producer.
 */
final class DeclaredOutputs {
  private final NavigableMap<String, Integer> producersByPath = new TreeMap<>();

  void addTask(int task, TaskPlan plan) {
    plan.getOutputsList().forEach(path -> producersByPath.put(path, task));
  }

  /** Returns a task with an output at, above or below {@code path}. */
  OptionalInt findOverlappingProducer(String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      Integer producer = producersByPath.get(path.substring(0, end));
      if (producer != null) {
        return OptionalInt.of(producer);
      }
    }
    Map.Entry<String, Integer> next = producersByPath.ceilingEntry(path + "/");
    return next != null && next.getKey().startsWith(path + "/")
        ? OptionalInt.of(next.getValue())
        : OptionalInt.empty();
  }

  void clear() {
    producersByPath.clear();
  }
}
