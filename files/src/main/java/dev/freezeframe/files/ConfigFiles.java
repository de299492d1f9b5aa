package dev.freezeframe.files;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes configuration, keys and tokens atomically and durably, creating parent directories. */
public final class ConfigFiles {
  private ConfigFiles() {}

  /** Writes a file with mode 0600. */
  public static void writePrivateFile(Path file, String content) throws IOException {
    writeFile(file, content, "rw-------");
  }

  /** Writes a file with mode 0644. */
  public static void writePublicFile(Path file, String content) throws IOException {
    writeFile(file, content, "rw-r--r--");
  }

  private static void writeFile(Path file, String content, String permissions) throws IOException {
    Path directory = Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
    // A temporary file starts with mode 0600, so a secret is never readable by others.
    Path temporaryFile = Files.createTempFile(directory, "." + file.getFileName(), ".tmp");
    try {
      Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
      Files.writeString(temporaryFile, content, WRITE, SYNC);
      Files.move(temporaryFile, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    LocalFiles.syncFile(directory);
  }
}
