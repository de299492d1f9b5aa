package dev.freezeframe.ninja.local;

import static dev.freezeframe.ninja.local.LocalEdges.MAX_REPORTED_EDGE_COUNT;

import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.EdgeSorter;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.LocalEdge;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The part of one build that is left to {@code ninja}.
 *
 * <p>{@code ninja} builds the {@link LocalEdges} before the run, and their files are then sources.
 * It also builds their ancestors, because a remote execution of one would make it repeat them. An
 * edge with a missing output runs whatever its ancestors do. If no task needs such an edge, it is
 * deferred until after the run, and its ancestors stay remote.
 */
public final class LocalPlan {

  /** Lists the edges that the targets need, each after its ancestors. */
  public interface NeededEdgeSource {
    List<BuildEdge> listNeededEdges() throws IOException, InterruptedException;
  }

  private final BuildGraph graph;
  private final BuildOptions options;
  private final LocalEdges localEdges;
  private final Map<String, String> reasonsByEdge = new LinkedHashMap<>();
  private final List<BuildEdge> earlyEdges = new ArrayList<>();
  private final List<BuildEdge> deferredEdges = new ArrayList<>();
  private final BitSet localIndexes = new BitSet();

  public LocalPlan(
      BuildGraph graph, BuildOptions options, LocalEdges localEdges, NeededEdgeSource source)
      throws IOException, InterruptedException {
    this.graph = graph;
    this.options = options;
    this.localEdges = localEdges;
    for (LocalEdge local : localEdges.listEdges(graph)) {
      reasonsByEdge.putIfAbsent(local.getName(), local.getReason());
    }
    if (!reasonsByEdge.isEmpty()) {
      selectEdges(source.listNeededEdges());
    }
  }

  public boolean isEmpty() {
    return earlyEdges.isEmpty() && deferredEdges.isEmpty();
  }

  public boolean containsEdge(BuildEdge edge) {
    return localIndexes.get(edge.index());
  }

  /**
   * Returns the absolute paths of the sources that the edges before the run declare, name in a
   * depfile or have read on the cluster.
   */
  public List<String> listEarlySources(BuildHistory history) throws IOException {
    if (earlyEdges.isEmpty()) {
      return List.of();
    }
    NinjaState ninja = new NinjaState(graph);
    Set<String> inputs = new HashSet<>(localEdges.listReadPaths());
    for (BuildEdge edge : earlyEdges) {
      inputs.addAll(edge.inputs());
      ninja.findInputs(edge).ifPresent(inputs::addAll);
      history.findRecord(edge.getName()).filter(EdgeRecord::hasObservations).stream()
          .flatMap(
              record ->
                  history.listObservations(record).stream()
                      .skip(record.getOutputObservationCount()))
          .filter(read -> read.getType() != Observation.Type.DIRECTORY)
          .filter(read -> read.getType() != Observation.Type.ABSENT)
          .filter(read -> read.getKind() == Observation.Kind.ENTRY)
          .forEach(read -> inputs.add(read.getPath()));
    }
    return inputs.stream()
        .filter(input -> !graph.isGenerated(graph.unifyPath(input)))
        .map(input -> graph.getBuildDirectory().resolve(input).normalize().toString())
        .toList();
  }

  /** Returns whether there are any, so that files may have changed. */
  public boolean buildEarlyEdges(Consumer<String> printLine)
      throws IOException, InterruptedException {
    buildEdges(earlyEdges, printLine);
    return !earlyEdges.isEmpty();
  }

  public List<String> listDeferredEdges() {
    return deferredEdges.stream().map(BuildEdge::getName).toList();
  }

  public void buildDeferredEdges(Consumer<String> printLine)
      throws IOException, InterruptedException {
    buildEdges(deferredEdges, printLine);
  }

  private void selectEdges(List<BuildEdge> needed) {
    boolean mayDefer =
        options.testPattern().isEmpty() && !options.modes().contains(BuildOptions.Mode.DETACHED);
    List<String> roots = new ArrayList<>();
    Set<String> prerequisites = new HashSet<>();
    for (BuildEdge edge : needed.reversed()) {
      boolean isLocal = reasonsByEdge.containsKey(edge.getName());
      boolean hasDependent = edge.outputs().stream().anyMatch(prerequisites::contains);
      if (isLocal && mayDefer && !hasDependent && !hasOutputs(edge)) {
        deferredEdges.addFirst(edge);
        localIndexes.set(edge.index());
      } else if (hasDependent || !edge.isPhony()) {
        prerequisites.addAll(edge.listPrerequisites());
        if (isLocal) {
          roots.add(edge.getName());
        }
      }
    }
    // An edge that these targets do not need would be repeated by the next build that needs it.
    reasonsByEdge.keySet().stream()
        .filter(name -> hasOutputs(graph.findProducer(name).orElseThrow()))
        .forEach(roots::add);
    BitSet ancestors = new BitSet();
    EdgeSorter.sortEdges(graph, roots).forEach(edge -> ancestors.set(edge.index()));
    for (BuildEdge edge : needed) {
      if (ancestors.get(edge.index()) && !edge.isPhony() && !graph.isManifestProducer(edge)) {
        earlyEdges.add(edge);
        localIndexes.set(edge.index());
      }
    }
    deferredEdges.removeIf(edge -> ancestors.get(edge.index()));
  }

  private void buildEdges(List<BuildEdge> edges, Consumer<String> printLine)
      throws IOException, InterruptedException {
    if (edges.isEmpty()) {
      return;
    }
    NinjaState ninja = new NinjaState(graph);
    ninja.convertLog();
    checkLogEntries(edges, ninja);
    List<String> names =
        edges.stream().map(BuildEdge::getName).filter(reasonsByEdge::containsKey).toList();
    names.stream()
        .limit(MAX_REPORTED_EDGE_COUNT)
        .forEach(
            name ->
                printLine.accept(
                    "Leaving %s to ninja on this machine, because it %s"
                        .formatted(name, reasonsByEdge.get(name))));
    int otherCount = edges.size() - Math.min(names.size(), MAX_REPORTED_EDGE_COUNT);
    if (otherCount > 0) {
      printLine.accept(
          "Leaving %d more edges to ninja on this machine, which are such edges or precede one"
              .formatted(otherCount));
    }
    // The command line stays short, since ninja finds the ancestors itself.
    Set<String> prerequisites = new HashSet<>();
    edges.forEach(
        edge -> prerequisites.addAll(graph.getEdges().get(edge.index()).listPrerequisites()));
    LocalNinja.buildEdges(
        graph,
        edges.stream().filter(edge -> !prerequisites.contains(edge.getName())).toList(),
        options,
        printLine);
  }

  /** Throws if {@code ninja} would repeat a local edge that an earlier release has run. */
  private void checkLogEntries(List<BuildEdge> edges, NinjaState ninja) throws IOException {
    Set<String> repeatedPaths = new HashSet<>();
    for (BuildEdge edge :
        EdgeSorter.sortEdges(graph, edges.stream().map(BuildEdge::getName).toList())) {
      String reason = reasonsByEdge.get(edge.getName());
      boolean isUnlogged =
          !edge.isPhony()
              && !edge.isGenerator()
              && localEdges.mayLackLogEntry(edge, ninja)
              && hasOutputs(edge);
      if (!isUnlogged && edge.inputs().stream().noneMatch(repeatedPaths::contains)) {
        continue;
      }
      repeatedPaths.addAll(edge.outputs());
      if (reason != null && hasOutputs(edge)) {
        throw new IOException(
            "\"%1$s\" %2$s, so it is left to ninja. An earlier version of freezeframe has built it, so ninja would run it and its ancestors a second time. Save your edits of their files, undo their changes of the sources, and delete %3$s or the whole build directory"
                .formatted(
                    edge.getName(), reason, graph.getBuildDirectory().resolve(edge.getName())));
      }
    }
  }

  private boolean hasOutputs(BuildEdge edge) {
    return edge.outputs().stream().map(graph.getBuildDirectory()::resolve).allMatch(Files::exists);
  }
}
