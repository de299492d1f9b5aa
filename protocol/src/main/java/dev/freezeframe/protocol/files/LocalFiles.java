package dev.freezeframe.protocol.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** File operations that never follow a symbolic link. */
public final class LocalFiles {
  private static final Set<PosixFilePermission> OWNER_ACCESS =
      PosixFilePermissions.fromString("rwx------");

  private LocalFiles() {}

  public static List<Path> listChildren(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.toList();
    } catch (UncheckedIOException e) {
      throw new IOException("cannot list " + directory, e);
    }
  }

  /** Deletes {@code path} if it exists, including directories that were made read-only. */
  public static void deleteRecursively(Path path) throws IOException {
    PosixFileAttributes attributes;
    try {
      attributes = Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
    } catch (NoSuchFileException _) {
      return;
    }
    if (attributes.isDirectory()) {
      if (!attributes.permissions().containsAll(OWNER_ACCESS)) {
        Files.setPosixFilePermissions(path, OWNER_ACCESS);
      }
      for (Path child : listChildren(path)) {
        deleteRecursively(child);
      }
    }
    Files.deleteIfExists(path);
  }
}
