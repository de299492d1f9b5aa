package dev.freezeframe.coordinator.storage;

import dev.freezeframe.protocol.TaskPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Divides the ancestors of each task into a few parts that many tasks have in common. Immutable.
 *
 * <p>The edges from each task to its dependency with the most ancestors form a forest. A task
 * becomes a <em>base</em> once {@link #MIN_TASKS_PER_BASE} tasks below it in that forest have no
 * nearer one. A task's first part is what its nearest base lacks. The bases on one path divide
 * their ancestors as a Fenwick tree divides a range, so a task has a logarithmic number of parts.
 */
final class AncestorPartition {
  private static final int MIN_TASKS_PER_BASE = 8;
  private static final int NO_TASK = -1;

  /** {@code heads} and their ancestors, except {@code base} and its ancestors. */
  record Part(List<Integer> heads, OptionalInt base) {}

  private final List<TaskPlan> tasks;
  private final int[] nearestBases;

  /** The number of bases on the path from a task to its root, not counting the task. */
  private final int[] baseCounts;

  /** Each of {@code tasks} must follow its dependencies. */
  AncestorPartition(List<TaskPlan> tasks) {
    this.tasks = tasks;
    this.nearestBases = new int[tasks.size()];
    this.baseCounts = new int[tasks.size()];
    int[] parents = selectHeaviestDependencies(tasks);
    BitSet bases = selectBases(parents);
    for (int task = 0; task < parents.length; task++) {
      int parent = parents[task];
      int base = parent == NO_TASK || bases.get(parent) ? parent : nearestBases[parent];
      nearestBases[task] = base;
      baseCounts[task] = base == NO_TASK ? 0 : baseCounts[base] + 1;
    }
  }

  /** Returns disjoint parts, of which none has an ancestor in an earlier one. */
  List<Part> listParts(int task) {
    List<Part> parts = new ArrayList<>();
    List<Integer> dependencies = tasks.get(task).getDependenciesList();
    int base = nearestBases[task];
    if (!dependencies.isEmpty() && !dependencies.equals(List.of(base))) {
      parts.add(createPart(dependencies, base));
    }
    while (base != NO_TASK) {
      int head = base;
      for (int stepCount = Integer.lowestOneBit(baseCounts[head] + 1); stepCount > 0; stepCount--) {
        base = nearestBases[base];
      }
      parts.add(createPart(List.of(head), base));
    }
    return parts;
  }

  /** Returns the tasks of {@code part}, each after its dependencies. */
  IntStream listTasks(Part part) {
    BitSet excluded = new BitSet();
    part.base().ifPresent(base -> addWithAncestors(List.of(base), excluded));
    BitSet included = (BitSet) excluded.clone();
    addWithAncestors(part.heads(), included);
    included.andNot(excluded);
    return included.stream();
  }

  private void addWithAncestors(List<Integer> heads, BitSet visited) {
    Deque<Integer> pending = new ArrayDeque<>(heads);
    while (!pending.isEmpty()) {
      int task = pending.pop();
      if (!visited.get(task)) {
        visited.set(task);
        pending.addAll(tasks.get(task).getDependenciesList());
      }
    }
  }

  private static Part createPart(List<Integer> heads, int base) {
    return new Part(heads, base == NO_TASK ? OptionalInt.empty() : OptionalInt.of(base));
  }

  /** Counting ancestors exactly is quadratic, so a weight counts the edges that leave one path. */
  private static int[] selectHeaviestDependencies(List<TaskPlan> tasks) {
    int[] parents = new int[tasks.size()];
    long[] weights = new long[tasks.size()];
    for (int task = 0; task < parents.length; task++) {
      int parent = NO_TASK;
      for (int dependency : tasks.get(task).getDependenciesList()) {
        if (parent == NO_TASK || weights[dependency] > weights[parent]) {
          parent = dependency;
        }
      }
      parents[task] = parent;
      weights[task] =
          tasks.get(task).getDependenciesCount()
              + tasks.get(task).getOutputsCount()
              + (parent == NO_TASK ? 0L : weights[parent]);
    }
    return parents;
  }

  private static BitSet selectBases(int[] parents) {
    BitSet bases = new BitSet();
    int[] descendantCounts = new int[parents.length];
    for (int task = parents.length - 1; task >= 0; task--) {
      bases.set(task, descendantCounts[task] >= MIN_TASKS_PER_BASE);
      if (parents[task] != NO_TASK) {
        descendantCounts[parents[task]] += 1 + (bases.get(task) ? 0 : descendantCounts[task]);
      }
    }
    return bases;
  }
}
