package dev.freezeframe.ninja.plan;

import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildEdge;
import java.util.List;

/**
 * Decides which edges get no task, so that the cost of a run follows from its outdated edges. Every
 * ancestor of an omitted edge is omitted too, and its outputs are among the submitted files.
 */
public final class OmittedEdges {
  /** Fewer tasks take little time, and a restart can reach them. */
  private static final int MIN_EDGE_COUNT = 1000;

  private OmittedEdges() {}

  /** Returns either none or all of the edges with a command that are up to date. */
  public static List<BuildEdge> selectEdges(NeededEdges needed, BuildOptions options) {
    // The coordinator finds the edges that a dyndep file names among the tasks.
    if (options.modes().contains(BuildOptions.Mode.ALL_EDGES)
        || options.modes().contains(BuildOptions.Mode.REVISION)
        || needed.hasDyndep()) {
      return List.of();
    }
    List<BuildEdge> edges = needed.listCurrentEdges();
    return edges.size() >= MIN_EDGE_COUNT ? edges : List.of();
  }
}
