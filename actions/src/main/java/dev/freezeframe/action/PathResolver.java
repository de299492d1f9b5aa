package dev.freezeframe.action;

import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Follows the symbolic links of a view as the kernel does. */
public final class PathResolver {
  /** Linux follows as many links in one path. */
  private static final int MAX_LINK_COUNT = 40;

  private PathResolver() {}

  /**
   * Returns each link on the way to the absolute {@code path}, and last its real path, which need
   * not exist. Paths that {@code view} does not cover count as directories.
   */
  public static List<String> tracePath(FileView view, Path path) throws IOException {
    List<String> trace = new ArrayList<>();
    Deque<Path> remaining = new ArrayDeque<>();
    path.forEach(remaining::add);
    Path resolved = Path.of("/");
    while (!remaining.isEmpty()) {
      Path next = resolved.resolve(remaining.pop()).normalize();
      Optional<FileEntry> link =
          view.covers(next.toString())
              ? view.findEntry(next.toString()).filter(FileEntry::hasSymlinkTarget)
              : Optional.empty();
      if (link.isPresent() && trace.size() < MAX_LINK_COUNT) {
        trace.add(next.toString());
        Path target = resolved.resolve(link.get().getSymlinkTarget());
        for (int index = target.getNameCount() - 1; index >= 0; index--) {
          remaining.push(target.getName(index));
        }
        next = Path.of("/");
      }
      resolved = next;
    }
    trace.add(resolved.toString());
    return trace;
  }
}
