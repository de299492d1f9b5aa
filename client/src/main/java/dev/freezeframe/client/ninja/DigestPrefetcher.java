package dev.freezeframe.client.ninja;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.protocol.HashedFile;
import dev.freezeframe.protocol.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;

/**
 * Hashes the files of a first build while its manifest is parsed, until it is closed. Nothing is
 * uploaded, and {@link FileDigests} uses a digest only if the file has not changed since.
 */
final class DigestPrefetcher implements AutoCloseable {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() - 2L, 1, 6);

  /** A larger file may turn out to be excluded, and would be read long after the close. */
  private static final long MAX_FILE_BYTES = 16 << 20;

  private final ForkJoinPool pool = new ForkJoinPool(THREAD_COUNT);
  private final Map<String, HashedFile> hashedFiles = new ConcurrentHashMap<>();
  private volatile boolean closed;

  private DigestPrefetcher() {}

  /** Does nothing after an earlier build, whose state has the digests. */
  static DigestPrefetcher start(Path buildDirectory) {
    DigestPrefetcher prefetcher = new DigestPrefetcher();
    if (!Files.exists(buildDirectory.resolve(StateDirectory.NAME))) {
      prefetcher.pool.execute(() -> prefetcher.hashProject(buildDirectory));
    }
    return prefetcher;
  }

  Map<String, HashedFile> getHashedFiles() {
    return hashedFiles;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void hashProject(Path buildDirectory) {
    hashTree(buildDirectory);
    try {
      Optional<Path> sourceDirectory = SourceRoots.findGeneratorSourceDirectory(buildDirectory);
      if (sourceDirectory.isPresent()) {
        hashTree(sourceDirectory.get().toRealPath());
      }
    } catch (IOException _) {
      // The selection of the roots reports it.
    }
  }

  private void hashTree(Path path) {
    if (closed) {
      return;
    }
    try {
      BasicFileAttributes attributes =
          Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
      if (attributes.isDirectory()) {
        LocalFiles.listChildren(path).forEach(child -> pool.execute(() -> hashTree(child)));
      } else if (attributes.isRegularFile() && attributes.size() <= MAX_FILE_BYTES) {
        hashedFiles.put(path.toString(), FileDigests.hashFile(path, hashedFiles));
      }
    } catch (IOException _) {
      // The scan reports it, unless the path is excluded.
    }
  }
}
