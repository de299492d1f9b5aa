package dev.freezeframe.worker.cut;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.BackupIndex;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.protocol.PartBackup;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.worker.channel.log.BlockChecksums;
import dev.freezeframe.worker.channel.log.CorruptFileException;
import dev.freezeframe.worker.channel.log.LogReader;
import dev.freezeframe.worker.channel.log.ScratchDirectory;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One stored {@link PartBackup}. The file holds the content, a {@link BackupIndex}, the index's
 * length and CRC-32C as 32-bit integers, and the format's name. It is written without fsync, so an
 * incomplete one is recognized by those checksums.
 */
final class BackupFile {
  private static final long FORMAT =
      ByteString.copyFromUtf8("FFCUTB01").asReadOnlyByteBuffer().getLong();
  private static final int TRAILER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  private record StoredRange(LogRange range, long fileOffset) {}

  private final Path path;
  private final PartBackup entry;
  private final BlockChecksums checksums;
  private final Map<Integer, StoredRange> rangesByReceiver = new HashMap<>();
  private volatile boolean isDamaged;

  private BackupFile(Path path, BackupIndex index) {
    this.path = path;
    entry = index.getEntry();
    checksums = BlockChecksums.restore(index.getContentBytes(), index.getBlockChecksumsList());
    for (int rangeIndex = 0; rangeIndex < entry.getRangesCount(); rangeIndex++) {
      LogRange range = entry.getRanges(rangeIndex);
      rangesByReceiver.put(
          range.getReceiver(), new StoredRange(range, index.getRangeOffsets(rangeIndex)));
    }
  }

  /** An unknown owner, on either side, matches any. */
  boolean matchesOwner(long ownerNonce) {
    return ownerNonce == 0 || entry.getOwnerNonce() == 0 || ownerNonce == entry.getOwnerNonce();
  }

  /** Writes the next content of {@code input} to {@code path}, which is deleted on failure. */
  static BackupFile writeFile(Path path, PartBackup entry, LogReader input) throws IOException {
    BackupIndex.Builder index = BackupIndex.newBuilder().setEntry(entry);
    BlockChecksums checksums = new BlockChecksums();
    try (var file =
        new DataOutputStream(
            new BufferedOutputStream(
                Files.newOutputStream(path), CutService.STREAM_BUFFER_BYTES))) {
      OutputStream content =
          new FilterOutputStream(file) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              checksums.appendBytes(ByteBuffer.wrap(bytes, offset, length));
              file.write(bytes, offset, length);
            }
          };
      if (entry.getRangesCount() == 0) {
        input.copyBytes(entry.getMaxBytes(), content);
      }
      for (LogRange range : entry.getRangesList()) {
        index.addRangeOffsets(checksums.getSizeBytes());
        input.copyRecords(range.getMessageCount(), content);
      }
      index.setContentBytes(checksums.getSizeBytes());
      byte[] indexBytes =
          index.addAllBlockChecksums(checksums.listChecksums()).build().toByteArray();
      file.write(indexBytes);
      file.writeInt(indexBytes.length);
      file.writeInt(computeChecksum(indexBytes));
      file.writeLong(FORMAT);
    } catch (IOException | RuntimeException e) {
      ScratchDirectory.deleteFile(path);
      throw e;
    }
    return new BackupFile(path, index.build());
  }

  /** Reads the index of a file that an earlier incarnation has written. */
  static BackupFile openFile(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long trailerOffset = file.length() - TRAILER_BYTES;
      file.seek(trailerOffset);
      int indexLength = file.readInt();
      int expectedChecksum = file.readInt();
      if (file.readLong() != FORMAT || indexLength < 0 || indexLength > trailerOffset) {
        throw new CorruptFileException(path + " is not a complete cut backup");
      }
      byte[] indexBytes = new byte[Math.min(indexLength, FrameConnection.MAX_FRAME_BYTES)];
      file.seek(trailerOffset - indexLength);
      file.readFully(indexBytes);
      if (computeChecksum(indexBytes) != expectedChecksum) {
        throw new CorruptFileException(path + " has a corrupt index");
      }
      return new BackupFile(path, BackupIndex.parseFrom(indexBytes));
    }
  }

  PartBackup getEntry() {
    return entry;
  }

  long getSizeBytes() {
    return checksums.getSizeBytes();
  }

  boolean exists() {
    return Files.exists(path);
  }

  /** Returns whether {@link #verifyFile} has failed. The other blocks may still be readable. */
  boolean isDamaged() {
    return isDamaged;
  }

  /** Reads the whole file and compares it with its checksums. */
  void verifyFile() throws IOException {
    try (InputStream content = checksums.openRange(path, 0, getSizeBytes())) {
      content.transferTo(OutputStream.nullOutputStream());
      openFile(path);
    } catch (IOException e) {
      isDamaged = true;
      throw e;
    }
  }

  boolean containsRange(LogRange range) {
    return findRange(range).isPresent();
  }

  CutPart readPart() throws IOException {
    try (InputStream content = checksums.openRange(path, 0, getSizeBytes())) {
      return CutPart.parseFrom(content);
    }
  }

  /** Opens the file at the first message of {@code range}, which it must contain. */
  LogReader openRange(LogRange range) throws IOException {
    StoredRange stored = findRange(range).orElseThrow();
    return new LogReader(
        checksums.openRange(path, stored.fileOffset(), getSizeBytes()),
        range.getFirstSequence() - stored.range().getFirstSequence());
  }

  void deleteFile() {
    ScratchDirectory.deleteFile(path);
  }

  private Optional<StoredRange> findRange(LogRange range) {
    return Optional.ofNullable(rangesByReceiver.get(range.getReceiver()))
        .filter(
            stored ->
                stored.range().getFirstSequence() <= range.getFirstSequence()
                    && range.getFirstSequence() + range.getMessageCount()
                        <= stored.range().getFirstSequence() + stored.range().getMessageCount());
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
