package dev.freezeframe.client.ninja;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.HashedFile;
import dev.freezeframe.protocol.files.ScannedBlobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The digests of files as one run sees them. The first digest of a file holds for the whole run, so
 * an edit during a build makes the next build run its readers again. Thread-safe.
 */
final class FileDigests {
  /** A file that has just changed can change again within one tick of its file system's clock. */
  private static final Duration TIMESTAMP_GRANULARITY = Duration.ofSeconds(2);

  private final Map<String, HashedFile> previous;
  private final Map<String, HashedFile> current;

  private FileDigests(Map<String, HashedFile> previous, Map<String, HashedFile> current) {
    this.previous = previous;
    this.current = new ConcurrentHashMap<>(current);
  }

  /** Hashes only the files whose ctime differs from that in {@code state}. */
  static FileDigests forNewRun(BuildState state) {
    return new FileDigests(state.getFilesMap(), Map.of());
  }

  static FileDigests forSubmittedRun(BuildState state) {
    return new FileDigests(Map.of(), state.getFilesMap());
  }

  /** {@code file} must be the real path of a regular file. */
  Digest getDigest(Path file) throws IOException {
    HashedFile hashed = current.get(file.toString());
    if (hashed == null) {
      hashed = current.merge(file.toString(), hashFile(file, previous), (first, _) -> first);
    }
    return hashed.getDigest();
  }

  /** Returns the digest that the run has seen, without reading the file. */
  Optional<Digest> findDigest(Path file) {
    return Optional.ofNullable(current.get(file.toString())).map(HashedFile::getDigest);
  }

  /**
   * Returns the digest that the file has now, which may differ from the one that the run has seen.
   */
  Digest readCurrentDigest(Path file) throws IOException {
    return hashFile(file, current).getDigest();
  }

  /** Records that a task or a restart has replaced the file within the run. */
  void replaceDigest(Path file, Digest digest) {
    current.put(file.toString(), HashedFile.newBuilder().setDigest(digest).build());
  }

  void writeTo(BuildState.Builder state) {
    state.putAllFiles(current);
  }

  private static HashedFile hashFile(Path file, Map<String, HashedFile> cache) throws IOException {
    Map<String, Object> attributes = Files.readAttributes(file, "unix:ctime,ino,size");
    FileTime changeTime = (FileTime) requireNonNull(attributes.get("ctime"));
    long changeTimeNanos = changeTime.to(TimeUnit.NANOSECONDS);
    long inode = (long) requireNonNull(attributes.get("ino"));
    HashedFile cached = cache.get(file.toString());
    if (cached != null
        && cached.getChangeTimeNs() == changeTimeNanos
        && changeTimeNanos != 0
        && cached.getInode() == inode) {
      return cached;
    }
    boolean stable = changeTime.toInstant().plus(TIMESTAMP_GRANULARITY).isBefore(Instant.now());
    return HashedFile.newBuilder()
        .setDigest(new ScannedBlobs().addFile(file, (long) requireNonNull(attributes.get("size"))))
        .setInode(inode)
        .setChangeTimeNs(stable ? changeTimeNanos : 0)
        .build();
  }
}
