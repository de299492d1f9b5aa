package dev.freezeframe.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SyncFailedException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** File operations that {@link Files} lacks. */
public final class LocalFiles {
  private static final Set<PosixFilePermission> OWNER_ACCESS =
      PosixFilePermissions.fromString("rwx------");

  /** With three bytes for each character and two more names, this is below {@code PATH_MAX}. */
  private static final int MAX_DELETED_PATH_LENGTH = 1000;

  private static final int COPY_BUFFER_BYTES = 1 << 18;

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
    while (!tryDeleteTree(path, path, 0)) {
      // Each pass deletes what the previous one has moved up.
    }
  }

  /**
   * Returns false if it has moved a directory to {@code root} instead of deleting it, so that no
   * path exceeds {@code PATH_MAX} however deep the tree is.
   */
  private static boolean tryDeleteTree(Path path, Path root, int depth) throws IOException {
    PosixFileAttributes attributes;
    try {
      attributes = Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
    } catch (NoSuchFileException _) {
      return true;
    }
    boolean isComplete = true;
    if (attributes.isDirectory()) {
      if (!attributes.permissions().containsAll(OWNER_ACCESS)) {
        Files.setPosixFilePermissions(path, OWNER_ACCESS);
      }
      if (depth > 1 && path.toString().length() > MAX_DELETED_PATH_LENGTH) {
        Files.move(
            path, root.resolve(UUID.randomUUID().toString()), StandardCopyOption.ATOMIC_MOVE);
        return false;
      }
      for (Path child : listChildren(path)) {
        isComplete &= tryDeleteTree(child, root, depth + 1);
      }
    }
    if (isComplete || depth > 0) {
      Files.deleteIfExists(path);
    }
    return isComplete;
  }

  /** Replaces whatever is at {@code path} with an empty directory, and returns {@code path}. */
  public static Path recreateDirectory(Path path) throws IOException {
    deleteRecursively(path);
    Files.createDirectories(path);
    return path;
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncFile(Path path) throws IOException {
    // Unlike a FileChannel, it does not turn the result into a ClosedByInterruptException.
    try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(path)) {
      syncChannel(channel, path);
    }
  }

  /** Like {@link #syncFile}, for a channel that is open on {@code path}. */
  public static void syncChannel(AsynchronousFileChannel channel, Path path)
      throws SyncFailedException {
    try {
      channel.force(true);
    } catch (IOException e) {
      var failure = new SyncFailedException("cannot sync " + path + ": " + e.getMessage());
      failure.initCause(e);
      throw failure;
    }
  }

  /**
   * Atomically replaces {@code file} with a durable copy of its content. That is the only way to
   * make it durable if an earlier fsync may have failed, since the kernel then keeps the pages
   * readable but never writes them.
   */
  public static void replaceWithSyncedCopy(Path file) throws IOException {
    Path copy = file.resolveSibling(file.getFileName() + ".copy");
    Files.deleteIfExists(copy);
    // Files.copy may share the extents of the original instead of writing its cached pages.
    try (InputStream input = Files.newInputStream(file);
        OutputStream output = Files.newOutputStream(copy)) {
      byte[] buffer = new byte[COPY_BUFFER_BYTES];
      for (int count = input.read(buffer); count > 0; count = input.read(buffer)) {
        output.write(buffer, 0, count);
      }
    }
    syncFile(copy);
    Files.move(copy, file, StandardCopyOption.ATOMIC_MOVE);
    syncFile(file.resolveSibling("."));
  }
}
