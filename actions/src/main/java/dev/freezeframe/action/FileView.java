package dev.freezeframe.action;

import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The files that a task starts with. Paths are normalized, and no method follows a link. */
public interface FileView {
  /** Returns whether this view answers for {@code path}. Other paths are not compared. */
  boolean covers(String path);

  /**
   * Returns the entry at {@code path}, the symbolic link in place of one of its parent directories,
   * or nothing. The entry's path says which. A directory's digest may be the default instance.
   *
   * @throws UnknownAnswerException if the entry cannot be described
   */
  Optional<FileEntry> findEntry(String path) throws IOException;

  /** Returns the entries of {@code directory}, with single names. Digests may be omitted. */
  List<FileEntry> listEntries(String directory) throws IOException;

  /**
   * Returns the paths that every valid result has observed. One may lie inside another, whose
   * digest does not include it.
   */
  default Set<String> listRequiredPaths() {
    return Set.of();
  }
}
