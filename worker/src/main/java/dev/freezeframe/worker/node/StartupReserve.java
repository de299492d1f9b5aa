package dev.freezeframe.worker.node;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that hold the blocks and inodes for the directories and the trial mount of the next start,
 * so that a worker on a full disk can still serve and collect its blobs.
 */
final class StartupReserve {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartupReserve.class);

  private static final String FILE_NAME = "startup-reserve";
  private static final String INODE_DIRECTORY_NAME = "startup-inodes";
  private static final int INODE_COUNT = 64;
  private static final int SIZE_BYTES = 1 << 20;

  private StartupReserve() {}

  static void releaseSpace(Path dataDirectory) throws IOException {
    Files.deleteIfExists(dataDirectory.resolve(FILE_NAME));
    LocalFiles.deleteRecursively(dataDirectory.resolve(INODE_DIRECTORY_NAME));
  }

  /** Keeps as much as fits. */
  static void reserveSpace(Path dataDirectory) {
    // A file system that compresses would allocate nothing for zeros.
    byte[] content = new byte[SIZE_BYTES];
    new Random().nextBytes(content);
    try {
      // The empty files may take the last inode, and the content the last block.
      Path file = Files.createFile(dataDirectory.resolve(FILE_NAME));
      try {
        Path directory = Files.createDirectory(dataDirectory.resolve(INODE_DIRECTORY_NAME));
        for (int index = 0; index < INODE_COUNT; index++) {
          Files.createFile(directory.resolve(Integer.toString(index)));
        }
      } finally {
        Files.write(file, content);
      }
    } catch (IOException e) {
      LOGGER.atWarn().log("cannot reserve all the space for the next start: {}", e.getMessage());
    }
  }
}
