package dev.freezeframe.client.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.PathAliases;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Collection;
import java.util.Set;

/** Makes the files and directories of a download durable. */
final class FileSyncs {
  private FileSyncs() {}

  /**
   * Syncs each regular file and directory in {@code paths}. Concurrent calls of fsync share the
   * commits of the file system's journal.
   */
  static void syncEntries(Collection<Path> paths, PathAliases aliases) throws IOException {
    try {
      paths.parallelStream()
          .forEach(
              path -> {
                try {
                  syncEntry(aliases.shortenPath(path));
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Skips a directory that the user may not read, or whose file system has no such operation. */
  static void syncDirectory(Path directory) throws IOException {
    try {
      LocalFiles.syncFile(directory);
    } catch (AccessDeniedException _) {
      // No descriptor can be opened for it.
    } catch (SyncFailedException e) {
      // Java exposes EINVAL only through the text of strerror.
      if (!String.valueOf(e.getMessage()).endsWith("Invalid argument")) {
        throw e;
      }
    }
  }

  private static void syncEntry(Path path) throws IOException {
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      syncDirectory(path);
    } else if (Files.isRegularFile(path, NOFOLLOW_LINKS)) {
      if (Files.isReadable(path)) {
        LocalFiles.syncFile(path);
      } else {
        syncUnreadableFile(path);
      }
    }
  }

  private static void syncUnreadableFile(Path file) throws IOException {
    Object mode = Files.getAttribute(file, "unix:mode");
    Files.setPosixFilePermissions(file, Set.of(PosixFilePermission.OWNER_READ));
    try {
      LocalFiles.syncFile(file);
    } finally {
      Files.setAttribute(file, "unix:mode", mode);
    }
  }
}
