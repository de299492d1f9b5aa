package dev.freezeframe.ninja.manifest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Orders the edges that targets need. It does not recurse, so a graph may have any depth. */
public final class EdgeSorter {
  private static final int MAX_SHOWN_CYCLE_LENGTH = 50;

  /** An edge's declared prerequisites are visited first, and then its discovered ones. */
  private record Visit(BuildEdge edge, Iterator<String> prerequisites, boolean isComplete) {}

  private final BuildGraph graph;
  private final Function<BuildEdge, List<String>> discoverInputs;
  private final Consumer<BuildEdge> addEdge;
  private final Deque<Visit> stack = new ArrayDeque<>();
  private final BitSet started = new BitSet();
  private final BitSet finished = new BitSet();

  /**
   * @param discoverInputs returns further prerequisites of an edge, once the producers of its
   *     declared ones have been added
   * @param addEdge receives each edge once, with those prerequisites and after their producers
   */
  public EdgeSorter(
      BuildGraph graph,
      Function<BuildEdge, List<String>> discoverInputs,
      Consumer<BuildEdge> addEdge) {
    this.graph = graph;
    this.discoverInputs = discoverInputs;
    this.addEdge = addEdge;
  }

  /** Returns the edges that {@link #addTargets} adds if there are no discovered inputs. */
  public static List<BuildEdge> sortEdges(BuildGraph graph, List<String> targets) {
    List<BuildEdge> edges = new ArrayList<>();
    new EdgeSorter(graph, _ -> List.of(), edges::add).addTargets(targets);
    return edges;
  }

  /** Adds the edges of {@code targets}, their prerequisites and their validations. */
  public void addTargets(List<String> targets) {
    Queue<String> pending = new ArrayDeque<>(targets);
    while (!stack.isEmpty() || !pending.isEmpty()) {
      if (stack.isEmpty()) {
        graph.findProducer(pending.remove()).ifPresent(this::startVisit);
      } else if (stack.getLast().prerequisites().hasNext()) {
        graph.findProducer(stack.getLast().prerequisites().next()).ifPresent(this::startVisit);
      } else if (!stack.getLast().isComplete()) {
        BuildEdge edge = stack.removeLast().edge();
        List<String> inputs = discoverInputs.apply(edge);
        stack.add(new Visit(edge.withDiscoveredInputs(inputs), inputs.iterator(), true));
      } else {
        BuildEdge edge = stack.removeLast().edge();
        finished.set(edge.index());
        addEdge.accept(edge);
        pending.addAll(edge.validations());
      }
    }
  }

  private void startVisit(BuildEdge edge) {
    if (!started.get(edge.index())) {
      started.set(edge.index());
      stack.add(new Visit(edge, edge.listPrerequisites().iterator(), false));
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
