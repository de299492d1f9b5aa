package dev.freezeframe.faults.check;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/** Graph traversal for the checks. */
final class Graphs {
  private Graphs() {}

  /** Returns {@code roots} and all nodes that have a path from one of them. */
  static <T> Set<T> findReachable(Collection<T> roots, Function<T, Collection<T>> getSuccessors) {
    Set<T> reached = new HashSet<>(roots);
    Deque<T> unvisited = new ArrayDeque<>(reached);
    while (!unvisited.isEmpty()) {
      getSuccessors.apply(unvisited.remove()).stream().filter(reached::add).forEach(unvisited::add);
    }
    return reached;
  }
}
