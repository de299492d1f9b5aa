package dev.freezeframe.ninja.result;

import dev.freezeframe.action.PureEdges;
import dev.freezeframe.ninja.local.NinjaState;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.EdgeSorter;
import dev.freezeframe.protocol.EdgeResult;
import dev.freezeframe.protocol.TaskPlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The edges that only {@code ninja} has run, other than compiles, archives and links. Any of them
 * may be a patch, so a publication must not make {@code ninja} repeat one without need.
 */
final class UnexaminedEdges {
  private final RunContext context;
  private final NinjaState ninja;
  private final List<StagedResult> results;
  private @Nullable BitSet ancestors;

  /** {@code results} must not have been marked by {@link DebugResults}. */
  UnexaminedEdges(RunContext context, NinjaState ninja, List<StagedResult> results) {
    this.context = context;
    this.ninja = ninja;
    this.results = results;
  }

  /** Returns whether {@code edge} is one of these edges or an ancestor of one. */
  boolean dependOnEdge(BuildEdge edge) throws IOException {
    if (ancestors == null) {
      BitSet found = new BitSet();
      EdgeSorter.sortEdges(context.graph(), listNames())
          .forEach(ancestor -> found.set(ancestor.index()));
      ancestors = found;
    }
    return ancestors.get(edge.index());
  }

  private List<String> listNames() throws IOException {
    Set<String> examinedNames =
        results.stream()
            .map(StagedResult::result)
            .filter(result -> !result.getOverridden())
            .map(EdgeResult::getTaskName)
            .collect(Collectors.toSet());
    BuildGraph graph = context.graph();
    List<String> names = new ArrayList<>();
    for (BuildEdge edge : graph.getEdges()) {
      if (!edge.isPhony()
          && context.history().findRecord(edge.getName()).isEmpty()
          && !examinedNames.contains(edge.getName())
          && !graph.isManifestProducer(edge)
          && !edge.hasDepfile()
          && ninja.findLocalExecutionTime(edge).isPresent()
          && ninja.isUpToDate(edge)
          && !isPure(edge)) {
        names.add(edge.getName());
      }
    }
    return names;
  }

  private static boolean isPure(BuildEdge edge) {
    TaskPlan.Builder task = TaskPlan.newBuilder().setCommand(edge.statement().getCommand());
    PureEdges.markCacheable(task);
    return task.getCacheable();
  }
}
