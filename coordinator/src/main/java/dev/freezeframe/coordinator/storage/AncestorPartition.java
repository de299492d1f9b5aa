package dev.freezeframe.coordinator.storage;

import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.FanIn;
import dev.freezeframe.protocol.TaskPlan;
import java.util.ArrayList;
import java.util.BitSet;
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
 *
 * <p>A <em>high-fan-in</em> base, such as a large library, is a part by itself for the tasks
 * nearest to it. The part below is the one that it has used, so workers can create it before the
 * base ends.
 */
final class AncestorPartition {
  private static final int MIN_TASKS_PER_BASE = 8;

  private static final int NO_TASK = -1;

  /** Selects from the heads of a part and their ancestors. */
  enum Extent {
    HEADS_AND_ANCESTORS,
    HEADS,
    ANCESTORS
  }

  /** The {@code extent} of {@code heads}, except {@code base} and its ancestors. */
  record Part(List<Integer> heads, Extent extent, OptionalInt base) {}

  private final TaskGraph graph;
  private final List<TaskPlan> tasks;
  private final BitSet bases;
  private final int[] nearestBases;

  /** The number of bases on the path from a task to its root, not counting the task. */
  private final int[] baseCounts;

  AncestorPartition(TaskGraph graph) {
    this.graph = graph;
    this.tasks = graph.getPlan().getTasksList();
    this.nearestBases = new int[tasks.size()];
    this.baseCounts = new int[tasks.size()];
    int[] order = graph.sortTopologically(IntStream.range(0, tasks.size())).toArray();
    int[] parents = selectHeaviestDependencies(tasks, order);
    this.bases = selectBases(parents, order);
    for (int task : order) {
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
    if (isHighFanInBase(task)) {
      parts.add(createPart(List.of(task), Extent.ANCESTORS, base));
    } else if (!dependencies.isEmpty() && !dependencies.equals(List.of(base))) {
      parts.add(createPart(dependencies, Extent.HEADS_AND_ANCESTORS, base));
    }
    if (base != NO_TASK && isHighFanInBase(base)) {
      parts.add(createPart(List.of(base), Extent.HEADS, NO_TASK));
      parts.add(createPart(List.of(base), Extent.ANCESTORS, nearestBases[base]));
      base = nearestBases[base];
    }
    while (base != NO_TASK) {
      int head = base;
      for (int stepCount = Integer.lowestOneBit(baseCounts[head] + 1); stepCount > 0; stepCount--) {
        base = nearestBases[base];
      }
      parts.add(createPart(List.of(head), Extent.HEADS_AND_ANCESTORS, base));
    }
    return parts;
  }

  /** Returns whether the dependents of {@code task} use its first part too. */
  boolean isHighFanInBase(int task) {
    TaskPlan plan = tasks.get(task);
    return bases.get(task)
        && plan.getDependenciesCount() >= FanIn.MIN_HIGH_COUNT
        && !plan.getEdge().getPhony();
  }

  /** Returns the tasks of {@code part}, each after its dependencies. */
  IntStream listTasks(Part part) {
    if (part.extent() == Extent.HEADS) {
      return part.heads().stream().mapToInt(Integer::intValue);
    }
    BitSet included = findWithAncestors(part.heads());
    part.base().ifPresent(base -> included.andNot(findWithAncestors(List.of(base))));
    if (part.extent() == Extent.ANCESTORS) {
      part.heads().forEach(included::clear);
    }
    return graph.sortTopologically(included.stream());
  }

  private BitSet findWithAncestors(List<Integer> heads) {
    BitSet found = graph.findAncestors(heads.stream().mapToInt(Integer::intValue));
    heads.forEach(found::set);
    return found;
  }

  private static Part createPart(List<Integer> heads, Extent extent, int base) {
    return new Part(heads, extent, base == NO_TASK ? OptionalInt.empty() : OptionalInt.of(base));
  }

  /** Counting ancestors exactly is quadratic, so a weight counts the edges that leave one path. */
  private static int[] selectHeaviestDependencies(List<TaskPlan> tasks, int[] order) {
    int[] parents = new int[tasks.size()];
    long[] weights = new long[tasks.size()];
    for (int task : order) {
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

  private static BitSet selectBases(int[] parents, int[] order) {
    BitSet bases = new BitSet();
    int[] descendantCounts = new int[parents.length];
    for (int rank = order.length - 1; rank >= 0; rank--) {
      int task = order[rank];
      bases.set(task, descendantCounts[task] >= MIN_TASKS_PER_BASE);
      if (parents[task] != NO_TASK) {
        descendantCounts[parents[task]] += 1 + (bases.get(task) ? 0 : descendantCounts[task]);
      }
    }
    return bases;
  }
}
