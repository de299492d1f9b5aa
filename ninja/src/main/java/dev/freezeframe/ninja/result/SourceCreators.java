package dev.freezeframe.ninja.result;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.protocol.EdgeRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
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
    this(graph, findRecord, SourceTreeOutputs::listCreatedPaths);
  }

  /** {@code listPaths} selects the paths as whose creator an edge counts. */
  SourceCreators(
      BuildGraph graph,
      Function<String, Optional<EdgeRecord>> findRecord,
      Function<EdgeRecord, Collection<String>> listPaths) {
    this.graph = graph;
    for (BuildEdge edge : graph.getEdges()) {
      for (String path : findRecord.apply(edge.getName()).map(listPaths).orElse(List.of())) {
        creatorsByPath.computeIfAbsent(path, _ -> new ArrayList<>()).add(edge.getName());
      }
    }
  }

  Set<String> getPaths() {
    return creatorsByPath.keySet();
  }

  /** Returns the edges that have exactly {@code path}. */
  List<String> listCreators(String path) {
    return creatorsByPath.getOrDefault(path, List.of());
  }

  /** Returns the ancestors of {@code edge} that create {@code path} or a directory above it. */
  Set<String> listCreatingAncestors(String edge, String path) {
    Set<String> creators = new TreeSet<>();
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      for (String creator : listCreators(path.substring(0, end))) {
        if (isAncestor(creator, edge)) {
          creators.add(creator);
        }
      }
    }
    return creators;
  }

  boolean isAncestor(String ancestor, String edge) {
    return listAncestors(edge).contains(ancestor);
  }

  Set<String> listAncestors(String edge) {
    return ancestorsByEdge.computeIfAbsent(edge, this::collectAncestors);
  }

  private Set<String> collectAncestors(String edge) {
    Set<String> names = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(edge));
    while (!pending.isEmpty()) {
      graph
          .findProducer(pending.remove())
          .filter(producer -> names.add(producer.getName()))
          .ifPresent(producer -> pending.addAll(producer.listPrerequisites()));
    }
    names.remove(edge);
    return names;
  }
}
