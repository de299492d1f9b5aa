package dev.freezeframe.worker.sandbox;

import java.nio.file.Path;
import java.util.List;

/** Builds a file in fstab format, so that one {@code mount} process performs all mounts. */
final class MountTable {
  /** Differs from the host's sources, because {@code mount --all} skips what looks mounted. */
  private static final String VIRTUAL_SOURCE = "freezeframe";

  private final StringBuilder text = new StringBuilder();

  /** Mounts a file system that has no backing device. */
  void addFileSystem(String type, Path target, String options) {
    addEntry(VIRTUAL_SOURCE, target, type, options);
  }

  /** Makes {@code source} and the mounts below it visible at {@code target}. */
  void addBindMount(Path source, Path target) {
    addEntry(source.toAbsolutePath().toString(), target, "none", "rbind");
  }

  String getText() {
    return text.toString();
  }

  private void addEntry(String source, Path target, String type, String options) {
    for (String field : List.of(source, target.toString(), type, options + ",X-mount.mkdir")) {
      text.append(escapeField(field)).append(' ');
    }
    text.append("0 0\n");
  }

  private static String escapeField(String field) {
    return field
        .replace("\\", "\\134")
        .replace(" ", "\\040")
        .replace("\t", "\\011")
        .replace("\n", "\\012");
  }
}
