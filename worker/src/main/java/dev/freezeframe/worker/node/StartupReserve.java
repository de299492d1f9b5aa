package dev.freezeframe.worker.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds the space for the directories and the trial mount of the next start, so that a
 * worker on a full disk can still serve and collect its blobs.
 */
final class StartupReserve {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartupReserve.class);

  private static final String FILE_NAME = "startup-reserve";
  private static final int SIZE_BYTES = 1 << 20;

  private StartupReserve() {}

  static void releaseSpace(Path dataDirectory) throws IOException {
    Files.deleteIfExists(dataDirectory.resolve(FILE_NAME));
  }

  /** Keeps as much as fits. */
  static void reserveSpace(Path dataDirectory) {
    // A file system that compresses would allocate nothing for zeros.
    byte[] content = new byte[SIZE_BYTES];
    new Random().nextBytes(content);
    try {
      Files.write(dataDirectory.resolve(FILE_NAME), content);
    } catch (IOException e) {
      LOGGER.atWarn().log("cannot reserve all the space for the next start: {}", e.getMessage());
    }
  }
}
