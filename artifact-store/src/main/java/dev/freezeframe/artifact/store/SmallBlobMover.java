package dev.freezeframe.artifact.store;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Moves the readable copies of small blobs between the extent file and the pin log, so that a
 * rewrite of the log can use the space of the extents. Callers serialize its methods.
 */
final class SmallBlobMover {
  private final BlobIndex index;
  private final ExtentFile extents;
  private final Path logFile;
  private final StoreSpace space;

  SmallBlobMover(BlobIndex index, ExtentFile extents, Path logFile, StoreSpace space) {
    this.index = index;
    this.extents = extents;
    this.logFile = logFile;
    this.space = space;
  }

  /** Adds a blob that is read from its record, and so takes no further space. */
  void addLoggedBlob(Digest digest, long recordOffset) {
    index.addBlob(digest, new FileRange(digest, locateContent(digest, recordOffset), this));
  }

  /** Returns the blobs that are read from the log. */
  List<Digest> listLoggedBlobs() {
    return listRanges(range -> range.isInFile(logFile)).stream().map(FileRange::getDigest).toList();
  }

  /**
   * Frees the extent of each blob that has an intact record at its value in {@code recordOffsets},
   * unless {@code requiredBytes} would still not fit.
   */
  void releaseExtents(Map<Digest, Long> recordOffsets, long requiredBytes) throws IOException {
    List<FileRange> ranges =
        listRanges(
            range -> !range.isInFile(logFile) && recordOffsets.containsKey(range.getDigest()));
    long extentBytes =
        ranges.stream()
            .mapToLong(range -> ExtentFile.getExtentBytes(range.getDigest().getSizeBytes()))
            .sum();
    if (space.getUnclaimedBytes() + extentBytes < requiredBytes) {
      return;
    }
    for (FileRange range : ranges) {
      FileRange.Location location = locateContent(range.getDigest(), recordOffsets);
      if (range.isIntactAt(location)) {
        range.moveTo(location);
      }
    }
  }

  /**
   * Runs {@code rename}, which replaces the log by one that has the blobs of {@link
   * #listLoggedBlobs} at {@code recordOffsets}. No read fails in between.
   */
  void replaceLog(PinLog.Rename rename, Map<Digest, Long> recordOffsets) throws IOException {
    List<FileRange> ranges =
        listRanges(
            range -> range.isInFile(logFile) && recordOffsets.containsKey(range.getDigest()));
    synchronized (this) {
      rename.renameFile();
      for (FileRange range : ranges) {
        range.moveTo(locateContent(range.getDigest(), recordOffsets));
      }
    }
  }

  /** Copies the blobs that are read from the log to extents, as far as the headroom permits. */
  void restoreExtents() {
    for (FileRange range : listRanges(candidate -> candidate.isInFile(logFile))) {
      if (!space.keepsHeadroom(range.getDigest().getSizeBytes())) {
        return;
      }
      try {
        range.moveTo(extents.writeContent(range.readAndVerify()));
      } catch (IOException _) {
        // The blob is still read from the log, and such a read reports any damage.
      }
    }
  }

  private List<FileRange> listRanges(Predicate<FileRange> filter) {
    return index.listBlobs().stream()
        .filter(FileRange.class::isInstance)
        .map(FileRange.class::cast)
        .filter(filter)
        .toList();
  }

  private FileRange.Location locateContent(Digest digest, Map<Digest, Long> recordOffsets) {
    return locateContent(digest, requireNonNull(recordOffsets.get(digest)));
  }

  private FileRange.Location locateContent(Digest digest, long recordOffset) {
    return new FileRange.Location(
        logFile, recordOffset + PinLog.getContentOffset(digest), () -> {});
  }
}
