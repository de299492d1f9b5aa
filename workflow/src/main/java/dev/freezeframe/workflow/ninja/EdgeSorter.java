package dev.freezeframe.workflow.ninja;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Orders the edges that targets need. It does not recurse, so a graph may have any depth. */
public final class EdgeSorter {
  private static final int MAX_SHOWN_CYCLE_LENGTH = 50;

  private record Visit(BuildEdge edge, Iterator<String> prerequisites) {}

  private final BuildGraph graph;
  private final Function<BuildEdge, List<String>> getDiscoveredInputs;
  private final Deque<Visit> stack = new ArrayDeque<>();
  private final BitSet started = new BitSet();
  private final BitSet finished = new BitSet();

  private EdgeSorter(BuildGraph graph, Function<BuildEdge, List<String>> getDiscoveredInputs) {
    this.graph = graph;
    this.getDiscoveredInputs = getDiscoveredInputs;
  }

  /**
   * Returns the edges of {@code targets}, their prerequisites and their validations, with the
   * discovered inputs added. Each edge follows the producers of its prerequisites.
   */
  public static List<BuildEdge> sortEdges(
      BuildGraph graph,
      List<String> targets,
      Function<BuildEdge, List<String>> getDiscoveredInputs) {
    return new EdgeSorter(graph, getDiscoveredInputs).visitTargets(new ArrayDeque<>(targets));
  }

  private List<BuildEdge> visitTargets(Queue<String> targets) {
    List<BuildEdge> sorted = new ArrayList<>();
    while (!stack.isEmpty() || !targets.isEmpty()) {
      if (stack.isEmpty()) {
        graph.findProducer(targets.remove()).ifPresent(this::startVisit);
      } else if (stack.getLast().prerequisites().hasNext()) {
        graph.findProducer(stack.getLast().prerequisites().next()).ifPresent(this::startVisit);
      } else {
        BuildEdge edge = stack.removeLast().edge();
        finished.set(edge.index());
        sorted.add(edge);
        targets.addAll(edge.validations());
      }
    }
    return sorted;
  }

  private void startVisit(BuildEdge edge) {
    if (!started.get(edge.index())) {
      started.set(edge.index());
      BuildEdge complete = edge.withDiscoveredInputs(getDiscoveredInputs.apply(edge));
      stack.add(new Visit(complete, complete.listPrerequisites().iterator()));
    } else if (!finished.get(edge.index())) {
      List<String> cycle =
          stack.stream()
              .map(Visit::edge)
              .dropWhile(visited -> visited.index() != edge.index())
              .map(BuildEdge::getName)
              .toList();
      throw edge.statement()
          .getLocation()
          .createError(
              "dependency cycle: "
                  + cycle.stream().limit(MAX_SHOWN_CYCLE_LENGTH).collect(Collectors.joining(" -> "))
                  + (cycle.size() > MAX_SHOWN_CYCLE_LENGTH ? " -> ... -> " : " -> ")
                  + edge.getName());
    }
  }
}
