package dev.freezeframe.artifact.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An unused path on the store's file system. Closing it deletes whatever is still there. */
public record TemporaryFile(Path path) implements Closeable {
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
  }
}
