package dev.freezeframe.client.ninja;

import dev.freezeframe.workflow.ninja.BuildEdge;
import dev.freezeframe.workflow.ninja.BuildGraph;
import dev.freezeframe.workflow.ninja.EdgeSorter;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides which of the edges that the targets need are out of date. */
final class DirtyEdges {
  /** In increasing order of certainty that an edge's outputs change. */
  enum Status {
    CLEAN,
    /** Up to date, unless an edge with {@code restat} turns out to change an input. */
    POSSIBLY_DIRTY,
    DIRTY
  }

  private final BuildGraph graph;
  private final BuildHistory history;
  private final BuildOptions options;
  private final Fingerprints fingerprints;
  private final List<BuildEdge> edges;
  private final Set<String> checkedSources = new HashSet<>();
  private final Status[] statuses;

  /** By edge index, the status that the edge forces on its consumers. */
  private final Status[] consumerStatuses;

  DirtyEdges(
      BuildGraph graph,
      BuildHistory history,
      FileDigests digests,
      BuildOptions options,
      List<String> targets) {
    this.graph = graph;
    this.history = history;
    this.options = options;
    this.fingerprints = new Fingerprints(graph, digests);
    this.edges =
        EdgeSorter.sortEdges(
            graph,
            targets,
            edge -> options.rebuild() ? List.of() : history.getDiscoveredInputs(edge));
    this.statuses = new Status[graph.getEdges().size()];
    this.consumerStatuses = new Status[statuses.length];
    for (BuildEdge edge : edges) {
      Status status = graph.isManifestProducer(edge) ? Status.CLEAN : computeStatus(edge);
      statuses[edge.index()] = status;
      consumerStatuses[edge.index()] =
          status == Status.DIRTY && edge.hasRestat() ? Status.POSSIBLY_DIRTY : status;
    }
  }

  /** Returns the edges that the targets need, each after the producers of its prerequisites. */
  List<BuildEdge> getEdges() {
    return edges;
  }

  Status getStatus(BuildEdge edge) {
    return statuses[edge.index()];
  }

  boolean needsTask(BuildEdge edge) {
    return !edge.isPhony() && getStatus(edge) != Status.CLEAN;
  }

  /** Returns the sources of the edges whose existing outputs the build may keep. */
  List<String> listReusedSources() {
    Set<String> inputs = new LinkedHashSet<>();
    for (BuildEdge edge : edges.reversed()) {
      boolean reused =
          edge.isPhony()
              ? edge.outputs().stream().anyMatch(inputs::contains)
              : getStatus(edge) != Status.DIRTY && !graph.isManifestProducer(edge);
      if (reused) {
        inputs.addAll(edge.inputs());
      }
    }
    return inputs.stream().filter(input -> !graph.isGenerated(input)).toList();
  }

  private Status computeStatus(BuildEdge edge) {
    checkSourcesExist(graph.getEdges().get(edge.index()));
    Status inherited = Status.CLEAN;
    for (String input : edge.inputs()) {
      Optional<BuildEdge> producer = graph.findProducer(input);
      if (producer.isPresent()
          && consumerStatuses[producer.get().index()].compareTo(inherited) > 0) {
        inherited = consumerStatuses[producer.get().index()];
      }
    }
    if (inherited == Status.DIRTY || options.rebuild()) {
      return Status.DIRTY;
    }
    if (edge.isPhony()) {
      fingerprints.addPhonyEdge(edge);
      return edge.listPrerequisites().isEmpty() && lacksOutput(edge) ? Status.DIRTY : inherited;
    }
    return isUpToDate(edge) ? inherited : Status.DIRTY;
  }

  private boolean isUpToDate(BuildEdge edge) {
    Optional<BuildHistory.Execution> execution = history.findExecution(edge);
    return execution.isPresent()
        && !lacksOutput(edge)
        && execution
            .get()
            .fingerprint()
            .equals(
                fingerprints.computeFingerprint(
                    edge, EdgeRecipe.expandRecipe(edge).computeHash(options)));
  }

  private boolean lacksOutput(BuildEdge edge) {
    return edge.outputs().stream().anyMatch(fingerprints::isAbsent);
  }

  /** Takes an edge without its discovered inputs, which may have been deleted. */
  private void checkSourcesExist(BuildEdge edge) {
    for (String path : edge.listPrerequisites()) {
      if (graph.findProducer(path).isEmpty()
          && checkedSources.add(path)
          && !Files.exists(graph.getBuildDirectory().resolve(path))) {
        throw edge.statement()
            .getLocation()
            .createError(
                "\"%s\", an input of \"%s\", does not exist and no edge produces it"
                    .formatted(path, edge.getName()));
      }
    }
  }
}
