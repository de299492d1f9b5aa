package dev.freezeframe.protocol.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** File operations that {@link Files} lacks. */
public final class LocalFiles {
  private static final Set<PosixFilePermission> OWNER_ACCESS =
      PosixFilePermissions.fromString("rwx------");

  private LocalFiles() {}

  public static List<Path> listChildren(Path directory) throws IOException {
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      List<Path> children = new ArrayList<>();
      stream.forEach(children::add);
      return children;
    } catch (DirectoryIteratorException e) {
      throw new IOException("cannot list " + directory, e);
    }
  }

  /**
   * Deletes {@code path} if it exists, including directories that were made read-only. Follows no
   * symbolic link.
   */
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

  /** Replaces whatever is at {@code path} with an empty directory, and returns {@code path}. */
  public static Path recreateDirectory(Path path) throws IOException {
    deleteRecursively(path);
    Files.createDirectories(path);
    return path;
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
