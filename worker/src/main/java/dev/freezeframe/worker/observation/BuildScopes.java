package dev.freezeframe.worker.observation;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.ScratchPaths;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.OverlaySpecification;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Derives the {@link ObservationScope} of a task of a Ninja build. */
public final class BuildScopes {
  private BuildScopes() {}

  public static ObservationScope createScope(AttemptSpecification specification, FileView roots) {
    OverlaySpecification overlay = specification.getOverlay();
    EdgePlan edge = overlay.getEdge();
    Path buildDirectory = Path.of(overlay.getWorkspace().getBuildDirectory());
    List<String> omittedTrees = HostPaths.listCacheDirectories(specification.getEnvironmentMap());
    omittedTrees.removeIf(roots::covers);
    if (edge.hasResponseFile()) {
      omittedTrees.add(buildDirectory.resolve(edge.getResponseFile()).normalize().toString());
    }
    var scratchPaths = new ScratchPaths(overlay.getWorkspace());
    return new ObservationScope(
        roots,
        listPreparedDirectories(specification, roots),
        path ->
            scratchPaths.containsPath(path)
                || (!omittedTrees.isEmpty()
                    && omittedTrees.stream().anyMatch(tree -> FileTrees.isWithin(path, tree))),
        overlay.getDeclaredInputsList().stream()
            .map(input -> buildDirectory.resolve(input).toString())
            .toList(),
        edge.getObservesTimestamps());
  }

  /** Returns the roots, the directories that Ninja creates, and the ancestors of both. */
  private static Set<String> listPreparedDirectories(
      AttemptSpecification specification, FileView roots) {
    OverlaySpecification overlay = specification.getOverlay();
    Path buildDirectory = Path.of(overlay.getWorkspace().getBuildDirectory());
    List<String> files = new ArrayList<>(specification.getOutputsList());
    Collections.addAll(files, overlay.getEdge().getDepfile(), overlay.getEdge().getResponseFile());
    Stream<Path> parents =
        files.stream()
            .map(file -> buildDirectory.resolve(file).normalize())
            .filter(file -> roots.covers(file.toString()))
            .map(Path::getParent);
    return ObservationScope.addAncestors(
        Stream.concat(
            overlay.getWorkspace().getRootsList().stream().map(root -> Path.of(root.getPath())),
            parents));
  }
}
