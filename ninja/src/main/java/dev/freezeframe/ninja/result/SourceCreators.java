package dev.freezeframe.ninja.result;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.protocol.EdgeRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Finds the edges that have a path among their {@link SourceTreeOutputs}. Not thread-safe. */
final class SourceCreators {
  private final BuildGraph graph;
  private final Map<String, List<String>> creatorsByPath = new HashMap<>();
  private final Map<String, Set<String>> ancestorsByEdge = new HashMap<>();

  /** {@code findRecord} takes the name of an edge. */
  SourceCreators(BuildGraph graph, Function<String, Optional<EdgeRecord>> findRecord) {
    this.graph = graph;
    for (BuildEdge edge : graph.getEdges()) {
      for (String path :
          findRecord
              .apply(edge.getName())
              .map(record -> List.copyOf(record.getSourceTreeOutputsList()))
              .orElse(List.of())) {
        creatorsByPath.computeIfAbsent(path, _ -> new ArrayList<>()).add(edge.getName());
      }
    }
  }

  /**
   * Returns the ancestors of {@code edge} that create {@code path} or a directory above it.
   * Order-only inputs do not count, because with Ninja their producers never make the edge
   * outdated.
   */
  Set<String> listCreatingAncestors(BuildEdge edge, String path) {
    Set<String> creators = new TreeSet<>();
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      for (String creator : creatorsByPath.getOrDefault(path.substring(0, end), List.of())) {
        if (!creator.equals(edge.getName())
            && ancestorsByEdge
                .computeIfAbsent(edge.getName(), _ -> collectAncestors(edge))
                .contains(creator)) {
          creators.add(creator);
        }
      }
    }
    return creators;
  }

  private Set<String> collectAncestors(BuildEdge edge) {
    Set<String> names = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(edge.inputs());
    while (!pending.isEmpty()) {
      graph
          .findProducer(pending.remove())
          .filter(producer -> names.add(producer.getName()))
          .ifPresent(producer -> pending.addAll(producer.inputs()));
    }
    return names;
  }
}
