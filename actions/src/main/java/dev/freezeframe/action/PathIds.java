package dev.freezeframe.action;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Observation;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/** The hashes by which the reads of one task are matched with the changes of another. */
public final class PathIds {
  /** The IDs of a result without observations, which every change matches. */
  public static final List<Long> UNKNOWN_READS = List.of(computePathId("\0"));

  private PathIds() {}

  /** {@code path} is relative to the build directory if it lies inside it. */
  public static long computePathId(String path) {
    var checksum = new CRC32C();
    checksum.update(path.getBytes(StandardCharsets.UTF_8));
    return (long) path.hashCode() << Integer.SIZE | checksum.getValue();
  }

  /** Returns the ID that a listing of the directory which contains {@code path} has. */
  public static long computeParentListingId(String path) {
    int separatorIndex = path.lastIndexOf('/');
    return computeListingId(separatorIndex < 0 ? "." : path.substring(0, separatorIndex));
  }

  private static long computeListingId(String directory) {
    return computePathId(directory + "/");
  }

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
        pathIds.add(computeListingId(toBuildPath(path, workspace)));
      }
      for (Path prefix = path;
          prefix != null && isInRoots(prefix, workspace);
          prefix = prefix.getParent()) {
        pathIds.add(computePathId(toBuildPath(prefix, workspace)));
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
