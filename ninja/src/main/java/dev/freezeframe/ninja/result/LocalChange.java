package dev.freezeframe.ninja.result;

import dev.freezeframe.protocol.FileEntry;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The version that one path of this machine is to get.
 *
 * @param entry has an absolute path
 * @param stagedFile has the content of a task's regular file; empty for a submitted one
 * @param task the index of the writer, within whose outputs a {@code hard_link_id} is unique
 */
record LocalChange(FileEntry entry, Optional<Path> stagedFile, int task) {
  /** Returns a change that no task's outputs contain. */
  static LocalChange fromEntry(FileEntry entry) {
    return new LocalChange(entry.toBuilder().clearHardLinkId().build(), Optional.empty(), -1);
  }

  static FileEntry createDeletion(String path) {
    return FileEntry.newBuilder().setPath(path).setDeleted(true).build();
  }

  Path getFile() {
    return Path.of(entry.getPath());
  }

  boolean isDeletion() {
    return entry.getDeleted();
  }

  boolean isFileOrLink() {
    return entry.hasFile() || entry.hasSymlinkTarget();
  }
}
