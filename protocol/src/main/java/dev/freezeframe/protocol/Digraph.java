package dev.freezeframe.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * A directed graph over task indexes. No algorithm here recurses, so a graph may have any depth.
 */
public final class Digraph {
  private static final int UNASSIGNED = -1;

  private final int[][] successors;

  private Digraph(int[][] successors) {
    this.successors = successors;
  }

  public static Digraph fromTasks(
      List<TaskPlan> tasks, Function<TaskPlan, List<Integer>> getTargets) {
    int[][] successors = new int[tasks.size()][];
    for (int vertex = 0; vertex < successors.length; vertex++) {
      List<Integer> targets = getTargets.apply(tasks.get(vertex));
      successors[vertex] = new int[targets.size()];
      Arrays.setAll(successors[vertex], targets::get);
    }
    return new Digraph(successors);
  }

  public Digraph filterEdges(BiPredicate<Integer, Integer> isRetained) {
    int[][] filtered = successors.clone();
    for (int vertex = 0; vertex < filtered.length; vertex++) {
      int origin = vertex;
      if (filtered[vertex].length > 0) {
        filtered[vertex] =
            Arrays.stream(filtered[vertex])
                .filter(target -> isRetained.test(origin, target))
                .toArray();
      }
    }
    return new Digraph(filtered);
  }

  /** Returns the vertices of an acyclic graph, each after its successors. */
  public int[] sortTopologically() {
    int[] ranks = findComponents();
    int[] order = new int[ranks.length];
    for (int vertex = 0; vertex < ranks.length; vertex++) {
      order[ranks[vertex]] = vertex;
    }
    return order;
  }

  /** The caller must not modify the array. */
  public int[] getSuccessors(int vertex) {
    return successors[vertex];
  }

  /** Returns this graph plus the edges of {@code other} in the opposite direction. */
  public Digraph addReversed(Digraph other) {
    int[] degrees = new int[successors.length];
    for (int vertex = 0; vertex < successors.length; vertex++) {
      degrees[vertex] += successors[vertex].length;
      for (int target : other.successors[vertex]) {
        degrees[target]++;
      }
    }
    int[][] combined = new int[successors.length][];
    Arrays.setAll(combined, vertex -> Arrays.copyOf(successors[vertex], degrees[vertex]));
    for (int vertex = 0; vertex < successors.length; vertex++) {
      for (int target : other.successors[vertex]) {
        combined[target][--degrees[target]] = vertex;
      }
    }
    return new Digraph(combined);
  }

  /**
   * Returns the strongly connected component of each vertex. Components are numbered from 0 so that
   * no edge leads to a higher number. In an acyclic graph the numbers are a topological ranking.
   */
  public int[] findComponents() {
    return new ComponentSearch().searchAll();
  }

  /**
   * Returns a shortest cycle, with {@code start} at both ends. {@code start} must be on a cycle.
   */
  public List<Integer> findCycle(int start) {
    int[] parents = createUnassignedArray();
    Queue<Integer> queue = new ArrayDeque<>(List.of(start));
    while (parents[start] == UNASSIGNED) {
      int vertex = queue.remove();
      for (int successor : successors[vertex]) {
        if (parents[successor] == UNASSIGNED) {
          parents[successor] = vertex;
          queue.add(successor);
        }
      }
    }
    List<Integer> cycle = new ArrayList<>(List.of(start));
    do {
      cycle.add(parents[cycle.getLast()]);
    } while (cycle.getLast() != start);
    return cycle.reversed();
  }

  private int[] createUnassignedArray() {
    int[] values = new int[successors.length];
    Arrays.fill(values, UNASSIGNED);
    return values;
  }

  /** Tarjan's algorithm, with the search path held as parent links. */
  private final class ComponentSearch {
    private final int[] components = createUnassignedArray();
    private final int[] discoveryIndexes = createUnassignedArray();
    private final int[] parents = createUnassignedArray();
    private final int[] lowLinks = new int[successors.length];
    private final int[] nextEdges = new int[successors.length];
    private final int[] stack = new int[successors.length];
    private int stackSize;
    private int discoveredCount;
    private int componentCount;

    int[] searchAll() {
      for (int root = 0; root < successors.length; root++) {
        if (discoveryIndexes[root] == UNASSIGNED) {
          discoverVertex(root);
          int vertex = root;
          while (vertex != UNASSIGNED) {
            boolean hasEdge = nextEdges[vertex] < successors[vertex].length;
            vertex = hasEdge ? followNextEdge(vertex) : finishVertex(vertex);
          }
        }
      }
      return components;
    }

    private void discoverVertex(int vertex) {
      discoveryIndexes[vertex] = discoveredCount;
      lowLinks[vertex] = discoveredCount++;
      stack[stackSize++] = vertex;
    }

    /** Returns the vertex at which the search continues. */
    private int followNextEdge(int vertex) {
      int successor = successors[vertex][nextEdges[vertex]++];
      if (discoveryIndexes[successor] == UNASSIGNED) {
        parents[successor] = vertex;
        discoverVertex(successor);
        return successor;
      }
      if (components[successor] == UNASSIGNED) {
        lowLinks[vertex] = Math.min(lowLinks[vertex], discoveryIndexes[successor]);
      }
      return vertex;
    }

    /** Returns the parent, at which the search continues. */
    private int finishVertex(int vertex) {
      if (lowLinks[vertex] == discoveryIndexes[vertex]) {
        while (components[vertex] == UNASSIGNED) {
          components[stack[--stackSize]] = componentCount;
        }
        componentCount++;
      }
      int parent = parents[vertex];
      if (parent != UNASSIGNED) {
        lowLinks[parent] = Math.min(lowLinks[parent], lowLinks[vertex]);
      }
      return parent;
    }
  }
}
