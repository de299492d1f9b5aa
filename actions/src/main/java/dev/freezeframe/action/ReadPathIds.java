package dev.freezeframe.action;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.PathIds;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Converts observations to {@link PathIds}. */
public final class ReadPathIds {
  private ReadPathIds() {}

  /**
   * Returns the sorted IDs of the paths at which a change concerns {@code observations}: the
   * observed ones in {@code workspace}, and the directories above.
   */
  public static List<Long> computeReadIds(
      List<Observation> observations, BuildWorkspace workspace) {
    Set<Long> pathIds = new TreeSet<>();
    for (Observation observation : observations) {
      Path path = Path.of(observation.getPath());
      if (observation.getKind() == Observation.Kind.LISTING) {
        pathIds.add(PathIds.computeListingId(toBuildPath(path, workspace)));
      }
      for (Path prefix = path;
          prefix != null && isInRoots(prefix, workspace);
          prefix = prefix.getParent()) {
        pathIds.add(PathIds.computePathId(toBuildPath(prefix, workspace)));
      }
    }
    return List.copyOf(pathIds);
  }

  private static boolean isInRoots(Path path, BuildWorkspace workspace) {
    return workspace.getRootsList().stream()
        .anyMatch(root -> FileTrees.isWithin(path.toString(), root.getPath()));
  }

  private static String toBuildPath(Path path, BuildWorkspace workspace) {
    Path buildDirectory = Path.of(workspace.getBuildDirectory());
    if (path.equals(buildDirectory)) {
      return ".";
    }
    return (path.startsWith(buildDirectory) ? buildDirectory.relativize(path) : path).toString();
  }
}
