package dev.freezeframe.bazel;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A private directory that is locked until it is closed. If its process is killed, the user's next
 * gateway deletes it.
 */
record SpoolDirectory(Path path, FileChannel lock) implements AutoCloseable {
  private static final String NAME_PREFIX = "freezeframe-bazel-";
  private static final String LOCK_NAME = "lock";

  static SpoolDirectory create(Path parent) throws IOException {
    Path path = Files.createTempDirectory(parent, NAME_PREFIX);
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent, NAME_PREFIX + "*")) {
      for (Path sibling : siblings) {
        deleteIfAbandoned(sibling, path);
      }
    }
    // The file gets its name only once it is locked, so no other gateway takes it for abandoned.
    Path unlockedFile = path.resolve(LOCK_NAME + ".new");
    FileChannel lock = FileChannel.open(unlockedFile, CREATE_NEW, WRITE);
    lock.lock();
    Files.move(unlockedFile, path.resolve(LOCK_NAME));
    return new SpoolDirectory(path, lock);
  }

  private static void deleteIfAbandoned(Path directory, Path ownDirectory) {
    try {
      if (Files.getOwner(directory, NOFOLLOW_LINKS).equals(Files.getOwner(ownDirectory))) {
        try (FileChannel lock = FileChannel.open(directory.resolve(LOCK_NAME), WRITE)) {
          if (lock.tryLock() != null) {
            LocalFiles.deleteRecursively(directory);
          }
        }
      }
    } catch (IOException | OverlappingFileLockException _) {
      // A live gateway is creating, using or deleting the directory.
    }
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      // After the rename, no upload that is still in progress can add a file.
      LocalFiles.deleteRecursively(Files.move(path, Path.of(path + ".deleted")));
    }
  }
}
