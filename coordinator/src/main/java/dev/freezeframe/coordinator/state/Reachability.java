package dev.freezeframe.coordinator.state;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Traverses a graph of task indexes. */
public final class Reachability {
  private Reachability() {}

  /**
   * Adds {@code roots} and every task that a path leads to from them to {@code visited}. Tasks that
   * it already contains are not traversed.
   */
  public static void addReachableTasks(
      IntStream roots, IntFunction<IntStream> successors, BitSet visited) {
    Deque<Integer> frontier = new ArrayDeque<>();
    IntConsumer visitTask =
        task -> {
          if (!visited.get(task)) {
            visited.set(task);
            frontier.push(task);
          }
        };
    roots.forEach(visitTask);
    while (!frontier.isEmpty()) {
      successors.apply(frontier.pop()).forEach(visitTask);
    }
  }
}
