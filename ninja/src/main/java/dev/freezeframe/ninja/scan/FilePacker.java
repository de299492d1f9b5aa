package dev.freezeframe.ninja.scan;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.client.storage.CredentialFilter;
import dev.freezeframe.files.ChangedFileException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PackRange;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Hashes regular files, and concatenates the small ones into packs. A blob costs each worker a file
 * of its own, which takes far longer than receiving a few neighbors of a changed file again.
 * Thread-safe.
 */
final class FilePacker {
  static final int MAX_PACKED_FILE_BYTES = 256 << 10;

  private static final int MEAN_PACK_WEIGHT = 512 << 10;
  private static final int MAX_PACK_WEIGHT = 3 * MEAN_PACK_WEIGHT;

  /** Added to a file's size in bytes. It limits the files of a pack, which one thread creates. */
  private static final int WEIGHT_PER_FILE = 2 << 10;

  /** Further packs are read again when they are uploaded. */
  private static final long MAX_RETAINED_BYTES = 128 << 20;

  private final FileDigests digests;
  private final CredentialFilter filter;
  private final ScannedBlobs blobs;
  private final FileSnapshots snapshots;
  private final AtomicLong readBytes = new AtomicLong();
  private final Map<Path, FileEntry.Builder> entries = new ConcurrentHashMap<>();

  FilePacker(
      FileDigests digests, CredentialFilter filter, ScannedBlobs blobs, FileSnapshots snapshots) {
    this.snapshots = snapshots;
    this.filter = filter;
    this.digests = digests;
    this.blobs = blobs;
  }

  /** Reads those of {@code files} that have changed, and the others in their packs. */
  void addFiles(List<FileStatus> files) {
    groupFiles(files).parallelStream()
        .forEach(
            group -> {
              if (isLarge(group.getFirst())) {
                addUnpackedFile(group.getFirst(), snapshots.isChanging(group.getFirst()));
              } else if (group.stream().anyMatch(snapshots::isChanging)
                  || !tryAddCachedPack(group)) {
                readPack(group);
              }
            });
  }

  /** Returns an entry without a path, or nothing for a deleted file or a credential. */
  Optional<FileEntry.Builder> removeEntry(Path file) {
    return Optional.ofNullable(entries.remove(file));
  }

  /**
   * Returns the files of each pack, and each large file by itself. A hash of the path decides where
   * a pack ends, so that a new, deleted or longer file does not shift the later packs.
   */
  private static List<List<FileStatus>> groupFiles(List<FileStatus> files) {
    List<List<FileStatus>> groups = new ArrayList<>();
    List<FileStatus> pack = new ArrayList<>();
    long packWeight = 0;
    for (FileStatus file : files) {
      if (isLarge(file)) {
        groups.add(List.of(file));
        continue;
      }
      if (pack.isEmpty()) {
        groups.add(pack);
      }
      pack.add(file);
      long weight = file.sizeBytes() + WEIGHT_PER_FILE;
      packWeight += weight;
      long pathHash = new SplittableRandom(file.path().toString().hashCode()).nextLong();
      if (Math.floorMod(pathHash, MEAN_PACK_WEIGHT) < weight || packWeight >= MAX_PACK_WEIGHT) {
        pack = new ArrayList<>();
        packWeight = 0;
      }
    }
    return groups;
  }

  private static boolean isLarge(FileStatus file) {
    return file.sizeBytes() > MAX_PACKED_FILE_BYTES;
  }

  private void addUnpackedFile(FileStatus file, boolean isChanging) {
    try {
      Digest digest = isChanging ? takeSnapshot(file) : digests.getDigest(file);
      // A record as a pack of one file shows that this content has passed the filter.
      if (digests.findPackDigest(List.of(digest)).isPresent() || filter.acceptEntry(file.path())) {
        if (!filter.isRecognized(file.path())) {
          digests.recordPackDigest(List.of(digest), digest);
        }
        addEntry(file, digest);
      }
    } catch (ChangedFileException _) {
      addUnpackedFile(file, /* isChanging= */ true);
    } catch (NoSuchFileException _) {
      // A temporary file has been deleted since its directory was listed.
    } catch (IOException e) {
      throw RootScanner.createReadError(file.path(), e);
    }
  }

  private Digest takeSnapshot(FileStatus file) throws IOException {
    Digest digest = snapshots.addFile(file.path());
    if (!digests.recordDigest(file, digest).equals(digest)) {
      digests.replaceDigest(file.path(), digest);
    }
    return digest;
  }

  private boolean tryAddCachedPack(List<FileStatus> files) {
    List<Digest> parts = new ArrayList<>();
    for (FileStatus file : files) {
      Optional<Digest> digest = digests.findCachedDigest(file);
      if (digest.isEmpty()) {
        return false;
      }
      parts.add(digest.get());
    }
    Optional<Digest> pack = digests.findPackDigest(parts);
    pack.ifPresent(digest -> addPack(digest, files, parts));
    return pack.isPresent();
  }

  private void readPack(List<FileStatus> files) {
    byte[] buffer = new byte[(int) files.stream().mapToLong(FileStatus::sizeBytes).sum()];
    int length = 0;
    List<FileStatus> existingFiles = new ArrayList<>();
    List<Digest> parts = new ArrayList<>();
    for (FileStatus file : files) {
      try {
        Digest digest = readFile(file, buffer, length);
        // A pack that has lost a credential matches no group of files, so it is always read again.
        if (filter.acceptContent(file.path(), buffer, length, (int) file.sizeBytes())) {
          if (snapshots.isChanging(file)) {
            // Any pack with this part reads the copy.
            snapshots.addContent(
                digest, ByteString.copyFrom(buffer, length, (int) file.sizeBytes()));
          }
          parts.add(digest);
          existingFiles.add(file);
          length += (int) file.sizeBytes();
        }
      } catch (ChangedFileException _) {
        addUnpackedFile(file, /* isChanging= */ true);
      } catch (NoSuchFileException _) {
        // A temporary file has been deleted since its directory was listed.
      } catch (IOException e) {
        throw RootScanner.createReadError(file.path(), e);
      }
    }
    ByteString content = UnsafeByteOperations.unsafeWrap(buffer, 0, length);
    addPack(
        readBytes.addAndGet(length) <= MAX_RETAINED_BYTES
            ? blobs.addContent(content)
            : Digests.computeDigest(content),
        existingFiles,
        parts);
  }

  private Digest readFile(FileStatus file, byte[] buffer, int offset) throws IOException {
    int length = (int) file.sizeBytes();
    try (InputStream input = Files.newInputStream(file.path())) {
      if (input.readNBytes(buffer, offset, length) < length || input.read() >= 0) {
        throw ScannedBlobs.createChangedException(file.path());
      }
    }
    MessageDigest hash = Digests.createHash();
    hash.update(buffer, offset, length);
    Digest digest = Digests.createDigest(hash.digest(), length);
    if (!digests.recordDigest(file, digest).equals(digest)) {
      throw ScannedBlobs.createChangedException(file.path());
    }
    return digest;
  }

  private void addPack(Digest pack, List<FileStatus> files, List<Digest> parts) {
    long offsetBytes = 0;
    for (int index = 0; index < files.size(); index++) {
      addEntry(files.get(index), parts.get(index))
          .setPacked(PackRange.newBuilder().setPack(pack).setOffsetBytes(offsetBytes));
      offsetBytes += parts.get(index).getSizeBytes();
    }
    // After its files, so that a pack which equals one of them does not refer to itself.
    blobs.addConcatenation(pack, parts);
    if (files.stream().map(FileStatus::path).noneMatch(filter::isRecognized)) {
      digests.recordPackDigest(parts, pack);
    }
  }

  private FileEntry.Builder addEntry(FileStatus file, Digest digest) {
    blobs.addHashedFile(file.path(), digest);
    FileEntry.Builder entry =
        FileEntry.newBuilder()
            .setFile(digest)
            .setExecutable(file.isExecutable())
            .setModifiedTimeNs(digests.getSubmittedTimeNanos(file));
    entries.put(file.path(), entry);
    return entry;
  }
}
