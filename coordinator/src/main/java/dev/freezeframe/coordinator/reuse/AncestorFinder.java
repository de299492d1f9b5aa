package dev.freezeframe.coordinator.reuse;

import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.TaskGraph;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Finds the ancestors of many tasks of one graph. Those of a common dependency, such as a dyndep
 * file that follows thousands of scans, are traversed once. Thread-safe.
 */
final class AncestorFinder {
  private static final int MIN_SHARED_DEPENDENT_COUNT = 64;

  /** About 4 MB for 30,000 tasks. */
  private static final int MAX_SHARED_TASK_COUNT = 1024;

  private final TaskGraph graph;
  private final Map<Integer, BitSet> sharedAncestors = new ConcurrentHashMap<>();

  AncestorFinder(TaskGraph graph) {
    this.graph = graph;
  }

  boolean isFor(TaskGraph other) {
    return graph.equals(other);
  }

  BitSet findAncestors(int task) {
    BitSet ancestors = new BitSet();
    List<Integer> dependencies = graph.getTask(task).getDependenciesList();
    for (int dependency : dependencies) {
      if (graph.getDependents(dependency).length >= MIN_SHARED_DEPENDENT_COUNT
          && (sharedAncestors.size() < MAX_SHARED_TASK_COUNT
              || sharedAncestors.containsKey(dependency))) {
        ancestors.or(
            sharedAncestors.computeIfAbsent(
                dependency, _ -> graph.findAncestors(IntStream.of(dependency))));
        ancestors.set(dependency);
      }
    }
    Reachability.addReachableTasks(graph.getDependencies(task), graph::getDependencies, ancestors);
    return ancestors;
  }
}
