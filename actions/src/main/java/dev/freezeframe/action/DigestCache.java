package dev.freezeframe.action;

import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.protocol.Digest;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** Hashes each version of a file once, also if several threads ask for it at once. Thread-safe. */
public final class DigestCache implements DigestSource {
  /** About 20 MB, and several times the files of a toolchain. */
  private static final int MAX_FILE_COUNT = 50_000;

  /** The digest of one version of a file, which the first caller computes. */
  private static final class LazyDigest {
    private Optional<Digest> digest = Optional.empty();

    synchronized Digest getDigest(FileStatus file, DigestSource source) throws IOException {
      if (digest.isEmpty()) {
        digest = Optional.of(source.getDigest(file));
      }
      return digest.orElseThrow();
    }
  }

  /** Least recently used first. */
  private final SequencedMap<FileStatus, LazyDigest> digests =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  @Override
  public Digest getDigest(FileStatus file) throws IOException {
    return file.isStableSince(Instant.now())
        ? findOrAddFile(file).getDigest(file, DigestCache::hashMutableFile)
        : hashMutableFile(file);
  }

  /**
   * Ignores the ctime, which a new hard link changes, of a file whose path has only one content.
   */
  public Digest getImmutableDigest(FileStatus file) throws IOException {
    var key =
        new FileStatus(
            file.path(),
            file.mode(),
            file.sizeBytes(),
            file.modifiedTimeNanos(),
            /* changeTimeNanos= */ 0,
            file.device(),
            file.inode());
    return findOrAddFile(key).getDigest(file, DigestCache::hashFile);
  }

  private synchronized LazyDigest findOrAddFile(FileStatus file) {
    if (digests.size() >= MAX_FILE_COUNT) {
      digests.pollFirstEntry();
    }
    return digests.computeIfAbsent(file, _ -> new LazyDigest());
  }

  private static Digest hashFile(FileStatus file) throws IOException {
    try (InputStream input = Files.newInputStream(file.path())) {
      return Digests.copyAndHash(input, file.sizeBytes(), OutputStream.nullOutputStream());
    }
  }

  private static Digest hashMutableFile(FileStatus file) throws IOException {
    try {
      Digest digest = hashFile(file);
      if (FileStatus.readStatus(file.path()).equals(file)) {
        return digest;
      }
    } catch (EOFException _) {
      // The file has been truncated.
    }
    throw new UnknownAnswerException(file.path() + " changed while it was being read");
  }
}
