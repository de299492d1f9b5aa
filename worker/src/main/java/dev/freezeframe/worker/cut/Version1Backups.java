package dev.freezeframe.worker.cut;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.BackupEntry;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.BackupIndexVersion1;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.worker.channel.log.BlockChecksums;
import dev.freezeframe.worker.channel.log.CorruptFileException;
import dev.freezeframe.worker.channel.log.LogReader;
import dev.freezeframe.worker.channel.log.ScratchDirectory;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Converts the backup files of the format FFCUTB01: the content, a {@link BackupIndexVersion1}, the
 * index's length and CRC-32C as 32-bit integers, and the format's name.
 */
final class Version1Backups {
  private static final long FORMAT =
      ByteString.copyFromUtf8("FFCUTB01").asReadOnlyByteBuffer().getLong();
  private static final int TRAILER_BYTES = 2 * Integer.BYTES + Long.BYTES;
  private static final int CHUNK_BYTES = 1 << 20;

  private Version1Backups() {}

  static boolean isVersion1(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      // The last message of a current file can end with any bytes.
      boolean isCurrent = file.readLong() == BackupFile.FORMAT.asReadOnlyByteBuffer().getLong();
      file.seek(file.length() - Long.BYTES);
      return !isCurrent && file.readLong() == FORMAT;
    }
  }

  /** Replaces {@code source} with {@code target}, which it returns. */
  static Path convertFile(Path source, Path target) throws IOException {
    BackupIndexVersion1 index = readIndex(source);
    BackupIndexVersion1.Entry stored = index.getEntry();
    BackupId id =
        BackupId.newBuilder()
            .setAttempt(stored.getAttempt())
            .setOwnerNonce(stored.getOwnerNonce())
            .setIsPart(stored.getRangesCount() == 0)
            .build();
    BlockChecksums checksums =
        BlockChecksums.restore(index.getContentBytes(), index.getBlockChecksumsList());
    try (InputStream content = checksums.openRange(source, 0, index.getContentBytes());
        OutputStream output = new BufferedOutputStream(Files.newOutputStream(target))) {
      BackupFile.FORMAT.writeTo(output);
      if (id.getIsPart()) {
        BackupEntry.Builder entry =
            BackupEntry.newBuilder().setBackup(id).setEpoch(stored.getEpoch());
        EntryFormat.writeEntry(entry, ByteString.readFrom(content), output);
      }
      LogReader records = new LogReader(content, 0);
      for (LogRange range : stored.getRangesList()) {
        copyRange(id, range, records, output);
      }
    } catch (IOException e) {
      ScratchDirectory.deleteFile(target);
      throw e;
    }
    Files.delete(source);
    return target;
  }

  private static void copyRange(BackupId id, LogRange range, LogReader records, OutputStream output)
      throws IOException {
    for (long copiedCount = 0; copiedCount < range.getMessageCount(); ) {
      ByteString.Output chunk = ByteString.newOutput();
      long count = 0;
      for (; copiedCount + count < range.getMessageCount() && chunk.size() < CHUNK_BYTES; count++) {
        records.readRecord().writeTo(chunk);
      }
      BackupEntry.Builder entry =
          BackupEntry.newBuilder()
              .setBackup(id)
              .setReceiver(range.getReceiver())
              .setFirstSequence(range.getFirstSequence() + copiedCount)
              .setMessageCount(count);
      EntryFormat.writeEntry(entry, chunk.toByteString(), output);
      copiedCount += count;
    }
  }

  private static BackupIndexVersion1 readIndex(Path path) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long trailerOffset = file.length() - TRAILER_BYTES;
      file.seek(trailerOffset);
      int indexLength = file.readInt();
      int expectedChecksum = file.readInt();
      if (indexLength < 0 || indexLength > trailerOffset) {
        throw new CorruptFileException(path + " has the invalid index length " + indexLength);
      }
      file.seek(trailerOffset - indexLength);
      return BackupIndexVersion1.parseFrom(
          EntryFormat.readVerifiedBytes(
              Channels.newInputStream(file.getChannel()), indexLength, expectedChecksum));
    }
  }
}
