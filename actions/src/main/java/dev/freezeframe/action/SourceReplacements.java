package dev.freezeframe.action;

import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Stream;

/**
 * Decides whether an edge of a Ninja build has replaced what a later edge has written among the
 * sources. The later edge does not observe those paths, so only this makes it write them again.
 */
public final class SourceReplacements {
  private SourceReplacements() {}

  /** Returns those of {@code paths} that {@code change} replaces. All paths are absolute. */
  public static List<String> listReplacedPaths(
      NavigableSet<String> paths, FileEntry change, FileView submitted) throws IOException {
    String path = change.getPath();
    // '0' follows '/', so this range is everything below the path.
    List<String> affected =
        Stream.concat(
                Stream.iterate(path.length(), end -> end > 0, end -> path.lastIndexOf('/', end - 1))
                    .map(end -> path.substring(0, end))
                    .filter(paths::contains),
                paths.subSet(path + "/", path + "0").stream())
            .toList();
    return !affected.isEmpty() && isReplacement(change, submitted) ? affected : List.of();
  }

  /** Returns why the edge that has written {@code path} executes again. */
  public static String describeReplacement(String path) {
    return "an ancestor has replaced its output " + path;
  }

  /** A change of the time or the mode is none, since it keeps the content. */
  public static boolean isReplacement(FileEntry change, FileView submitted) throws IOException {
    return change.getDeleted()
        || change.getCreated()
        || (!change.hasDirectory()
            && submitted
                .findEntry(change.getPath())
                .filter(found -> hasSameContent(found, change))
                .isEmpty());
  }

  /** Ignores times and modes, and the entries of directories. */
  public static boolean hasSameContent(FileEntry first, FileEntry second) {
    return first.getContentCase() == second.getContentCase()
        && first.getFile().equals(second.getFile())
        && first.getSymlinkTarget().equals(second.getSymlinkTarget());
  }
}
