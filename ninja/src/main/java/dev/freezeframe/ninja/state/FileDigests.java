package dev.freezeframe.ninja.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.DigestSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.protocol.BuildState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.HashedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The digests of files as one run sees them. The first digest of a file holds for the whole run, so
 * an edit during a build makes the next build run its readers again. Thread-safe.
 */
public final class FileDigests implements DigestSource {
  /** A cached pack is not read again, so this changes with the rules of what a pack may hold. */
  private static final byte PACK_KEY_VERSION = 5;

  private static final long BOOT_HASH = readBootHash();

  private final BuildState previous;
  private final Map<String, HashedFile> files;
  private final Map<String, Digest> packs;

  private final Map<String, HashedFile> serializedFiles = new HashMap<>();
  private ByteString serializedState = ByteString.EMPTY;

  /** No file is read before this time, so one with an earlier ctime has a reliable one. */
  private final Instant startTime = Instant.now();

  private FileDigests(BuildState previous, BuildState current) {
    this.previous = previous;
    this.files = new ConcurrentHashMap<>(previous.getFilesCount());
    this.files.putAll(current.getFilesMap());
    this.packs = new ConcurrentHashMap<>(current.getPacksMap());
  }

  /** Hashes only the files whose status differs from that in {@code state}, or all after a boot. */
  public static FileDigests forNewRun(BuildState state) {
    return new FileDigests(state, BuildState.getDefaultInstance());
  }

  public static FileDigests forSubmittedRun(BuildState state) {
    return new FileDigests(BuildState.getDefaultInstance(), state);
  }

  @Override
  public Digest getDigest(FileStatus file) throws IOException {
    Optional<Digest> cached = findCachedDigest(file);
    return cached.isPresent() ? cached.get() : recordDigest(file, hashFile(file));
  }

  /** Returns the digest that the run has seen, without reading the file. */
  public Optional<Digest> findDigest(Path file) {
    return Optional.ofNullable(files.get(file.toString())).map(HashedFile::getDigest);
  }

  /** Returns an empty message if the run has not seen the file. */
  HashedFile getHashedFile(String path) {
    return files.getOrDefault(path, HashedFile.getDefaultInstance());
  }

  /** Like {@link #findDigest}, but adopts the previous run's digest of an unchanged file. */
  public Optional<Digest> findCachedDigest(FileStatus file) {
    String path = file.path().toString();
    HashedFile hashed = previous.getFilesOrDefault(path, HashedFile.getDefaultInstance());
    HashedFile first =
        isUnchanged(file, hashed)
            ? requireNonNullElse(files.putIfAbsent(path, hashed), hashed)
            : files.get(path);
    return first == null ? Optional.empty() : Optional.of(first.getDigest());
  }

  /** Returns the first digest of the file in this run, which is usually {@code digest}. */
  public Digest recordDigest(FileStatus file, Digest digest) {
    HashedFile hashed =
        describeFile(file, digest, file.isStableSince(startTime))
            .setMinModifiedTimeNs(selectMinModifiedTime(file, digest))
            .build();
    HashedFile first = files.putIfAbsent(file.path().toString(), hashed);
    return first == null ? digest : first.getDigest();
  }

  /**
   * Returns the digest that the file has now, which may differ from the one that the run has seen.
   */
  public Digest readCurrentDigest(Path file) throws IOException {
    FileStatus status = FileStatus.readStatus(file);
    HashedFile hashed = files.getOrDefault(file.toString(), HashedFile.getDefaultInstance());
    return isUnchanged(status, hashed) ? hashed.getDigest() : hashFile(status);
  }

  /** Like {@link #getDigest}, but never returns the digest of an earlier version of the file. */
  public Digest getCurrentDigest(FileStatus file) throws IOException {
    return findDigest(file.path()).isPresent() ? readCurrentDigest(file.path()) : getDigest(file);
  }

  /** Records that a task has replaced the file within the run. */
  public void replaceDigest(Path file, Digest digest) {
    files.put(file.toString(), HashedFile.newBuilder().setDigest(digest).build());
  }

  /**
   * Caches the digest of {@code file} for the next build, if it is still the published {@code
   * output}.
   */
  public void confirmOutput(Path file, FileEntry output) {
    try {
      FileStatus status = FileStatus.readStatus(file);
      // Any write since the publication has set the mtime to at least the ctime.
      if (status.isRegularFile()
          && status.modifiedTimeNanos() == output.getModifiedTimeNs()
          && status.modifiedTimeNanos() < status.changeTimeNanos()
          && findDigest(file).equals(Optional.of(output.getFile()))) {
        files.put(
            file.toString(), describeFile(status, output.getFile(), /* stable= */ true).build());
      }
    } catch (IOException _) {
      // A later task has deleted the file.
    }
  }

  /**
   * Returns the oldest modification time after {@code startTimeNanos} of the files that pass {@code
   * isSource} and have been modified since the run has seen them.
   */
  public OptionalLong findFirstEditTime(long startTimeNanos, Predicate<String> isSource) {
    return files.entrySet().parallelStream()
        .filter(entry -> isSource.test(entry.getKey()))
        .mapToLong(
            entry -> {
              try {
                long timeNanos = FileStatus.readStatus(Path.of(entry.getKey())).modifiedTimeNanos();
                return timeNanos == entry.getValue().getModifiedTimeNs() ? 0 : timeNanos;
              } catch (IOException _) {
                // A deleted file has no time to compare.
                return 0;
              }
            })
        .filter(timeNanos -> timeNanos > startTimeNanos)
        .min();
  }

  /** Returns the modification time that tasks see. The digest of {@code file} must be known. */
  public long getSubmittedTimeNanos(FileStatus file) {
    long minTimeNanos = requireNonNull(files.get(file.path().toString())).getMinModifiedTimeNs();
    return minTimeNanos == 0
        ? file.modifiedTimeNanos()
        : Math.max(minTimeNanos, file.modifiedTimeNanos());
  }

  /**
   * Returns the files that had to be hashed, except those whose content has changed. The outputs of
   * a detached run are still to be compared with the earlier content.
   */
  public Map<String, HashedFile> listConfirmedFiles() {
    Map<String, HashedFile> confirmed = new HashMap<>();
    files.forEach(
        (path, hashed) -> {
          HashedFile earlier =
              previous.getFilesOrDefault(path, hashed.toBuilder().clearChangeTimeNs().build());
          if (!earlier.equals(hashed) && earlier.getDigest().equals(hashed.getDigest())) {
            confirmed.put(path, hashed);
          }
        });
    return confirmed;
  }

  /** Returns the digest of the concatenation of {@code parts}, if the previous run has had it. */
  public Optional<Digest> findPackDigest(List<Digest> parts) {
    return Optional.ofNullable(previous.getPacksMap().get(computePackKey(parts)));
  }

  public void recordPackDigest(List<Digest> parts, Digest pack) {
    packs.put(computePackKey(parts), pack);
  }

  /**
   * Returns the digests as a serialized {@link BuildState}. A later call appends only what has
   * changed, since the last of a map's entries with one key holds.
   */
  public synchronized ByteString serializeState() {
    List<Map.Entry<String, HashedFile>> changes = new ArrayList<>();
    for (Map.Entry<String, HashedFile> file : files.entrySet()) {
      if (!file.getValue().equals(serializedFiles.put(file.getKey(), file.getValue()))) {
        changes.add(file);
      }
    }
    if (serializedState.isEmpty()) {
      serializedState = BuildState.newBuilder().putAllPacks(packs).build().toByteString();
    }
    serializedState =
        serializedState.concat(
            StateCodec.serializeItems(
                changes, (state, file) -> state.putFiles(file.getKey(), file.getValue())));
    return serializedState;
  }

  /**
   * A file that was edited or created during the last run is older than the outputs that were made
   * without this version. A nested {@code make} would keep those.
   */
  private long selectMinModifiedTime(FileStatus file, Digest digest) {
    HashedFile seen =
        previous.getFilesOrDefault(file.path().toString(), HashedFile.getDefaultInstance());
    if (seen.getDigest().equals(digest)) {
      return seen.getMinModifiedTimeNs();
    }
    return file.changeTimeNanos() <= previous.getPublicationTimeNs()
            || file.modifiedTimeNanos() == seen.getModifiedTimeNs()
        ? previous.getPublicationTimeNs()
        : 0;
  }

  private static HashedFile.Builder describeFile(FileStatus file, Digest digest, boolean stable) {
    return HashedFile.newBuilder()
        .setDigest(digest)
        .setBootHash(BOOT_HASH)
        .setInode(file.inode())
        .setModifiedTimeNs(file.modifiedTimeNanos())
        .setChangeTimeNs(stable ? file.changeTimeNanos() : 0);
  }

  private static String computePackKey(List<Digest> parts) {
    MessageDigest hash = Digests.createHash();
    hash.update(PACK_KEY_VERSION);
    for (Digest part : parts) {
      hash.update(part.getSha256().toByteArray());
    }
    return HexFormat.of().formatHex(hash.digest());
  }

  static boolean isUnchanged(FileStatus file, HashedFile hashed) {
    return hashed.getChangeTimeNs() != 0
        && hashed.getChangeTimeNs() == file.changeTimeNanos()
        && hashed.getModifiedTimeNs() == file.modifiedTimeNanos()
        && hashed.getInode() == file.inode()
        && hashed.getDigest().getSizeBytes() == file.sizeBytes()
        && hashed.getBootHash() == BOOT_HASH;
  }

  private static long readBootHash() {
    try {
      return Digests.computeId(
          ByteString.copyFrom(Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id"))));
    } catch (IOException _) {
      // No digest of another process is trusted then.
      return new SecureRandom().nextLong();
    }
  }

  static Digest hashFile(FileStatus file) throws IOException {
    return new ScannedBlobs().addFile(file.path(), file.sizeBytes());
  }
}
