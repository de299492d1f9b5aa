package dev.freezeframe.files;

import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** Replaces a file or symbolic link by one rename, so that a failure leaves the old version. */
public final class AtomicFiles {
  /** Creates a file or link at a path that does not exist. */
  @FunctionalInterface
  public interface FileCreator {
    void createFile(Path file) throws IOException;
  }

  private AtomicFiles() {}

  /** Has {@code creator} create a temporary sibling of {@code target}, and renames that. */
  public static void replaceFile(Path target, FileCreator creator) throws IOException {
    Path temporaryFile = target.resolveSibling(".freezeframe-" + UUID.randomUUID());
    try {
      creator.createFile(temporaryFile);
      Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Renames the regular file {@code source}, or copies it if it is on another file system. */
  public static void moveFile(Path source, Path target) throws IOException {
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException _) {
      replaceFile(target, copy -> Files.move(source, copy));
    }
  }
}
