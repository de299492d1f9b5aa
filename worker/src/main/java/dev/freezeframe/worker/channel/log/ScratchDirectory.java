package dev.freezeframe.worker.channel.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A flat directory of files that mean nothing once the worker process has ended. */
public final class ScratchDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScratchDirectory.class);

  private ScratchDirectory() {}

  /** Creates {@code directory}, or deletes the files that an earlier incarnation left in it. */
  public static Path createEmpty(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      files.forEach(ScratchDirectory::deleteFile);
    }
    return directory;
  }

  /** Deletes {@code file} if it exists. A failure is logged, and the next start tries again. */
  public static void deleteFile(Path file) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOGGER.warn("cannot delete {}: {}", file, e.toString());
    }
  }
}
