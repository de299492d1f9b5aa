package dev.freezeframe.artifact.store;

import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.PinRecord;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append-only file of {@link PinRecord}s, each preceded by its length and CRC-32C. Callers
 * serialize everything except {@link #syncLog}.
 *
 * <p>It uses {@link RandomAccessFile}, which unlike a channel survives the interruption of a
 * caller.
 */
final class PinLog implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PinLog.class);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Receives records in order. */
  interface RecordConsumer {
    void acceptRecord(PinRecord record) throws IOException;
  }

  /** Receives the stored records in order, each with the offset at which it ends. */
  interface ReplayConsumer {
    void acceptRecord(PinRecord record, long endOffset) throws IOException;
  }

  /** Generates records one at a time, so that they are never all in memory. */
  interface RecordProducer {
    void produceRecords(RecordConsumer consumer) throws IOException;
  }

  /** No count of failures has this value. */
  private static final long NOT_REWRITTEN = -1;

  private final Path path;
  private final Object fileLock = new Object();
  private final SharedSync sharedSync;
  private RandomAccessFile file;
  private long sizeBytes;
  private volatile long failureCountAtRewrite = NOT_REWRITTEN;

  /** Replays the log up to its first incomplete or corrupt record. Writes no data. */
  PinLog(Path path, ReplayConsumer replay) throws IOException {
    this.path = path;
    this.file = new RandomAccessFile(path.toFile(), "rw");
    this.sharedSync = new SharedSync(path, this::syncFile);
    this.sizeBytes = replayRecords(path, replay);
    if (sizeBytes < file.length()) {
      LOGGER
          .atWarn()
          .addKeyValue("bytes", file.length() - sizeBytes)
          .log("dropped the torn tail of the pin log");
      file.setLength(sizeBytes);
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * After a failed fsync the file may have a gap, at which a replay would end. An earlier process
   * may have left such a gap too, so only a rewrite makes the log usable.
   */
  boolean needsRewrite() {
    return failureCountAtRewrite != sharedSync.getFailureCount();
  }

  /** Appends all of the records or none. */
  void appendRecord(RecordProducer records) throws IOException {
    file.seek(sizeBytes);
    try {
      records.produceRecords(record -> writeRecord(file, record));
      sizeBytes = file.getFilePointer();
    } catch (IOException e) {
      file.setLength(sizeBytes);
      throw e;
    }
  }

  /** Makes all earlier appends durable. Concurrent callers share one fsync. */
  void syncLog() throws IOException {
    sharedSync.syncChanges(failureCountAtRewrite);
  }

  /** Atomically and durably replaces the whole log. */
  void rewriteLog(RecordProducer records, TemporaryFile replacement) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(replacement.path().toFile(), "rw")) {
      records.produceRecords(record -> writeRecord(output, record));
    }
    LocalFiles.syncFile(replacement.path());
    synchronized (fileLock) {
      failureCountAtRewrite = NOT_REWRITTEN;
      file.close();
      Files.move(replacement.path(), path, StandardCopyOption.ATOMIC_MOVE);
      file = new RandomAccessFile(path.toFile(), "rw");
      sizeBytes = file.length();
      LocalFiles.syncFile(path.resolveSibling("."));
      failureCountAtRewrite = sharedSync.getFailureCount();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void syncFile() throws IOException {
    synchronized (fileLock) {
      file.getFD().sync();
    }
  }

  /** Returns the length of the valid prefix. */
  private static long replayRecords(Path path, ReplayConsumer replay) throws IOException {
    long fileBytes = Files.size(path);
    long validBytes = 0;
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(Files.newInputStream(path), Digests.CHUNK_BYTES))) {
      while (fileBytes - validBytes > HEADER_BYTES) {
        int length = input.readInt();
        int checksum = input.readInt();
        if (length <= 0 || length > fileBytes - validBytes - HEADER_BYTES) {
          break;
        }
        byte[] payload = input.readNBytes(length);
        if (computeChecksum(payload) != checksum) {
          break;
        }
        validBytes += HEADER_BYTES + length;
        replay.acceptRecord(PinRecord.parseFrom(payload), validBytes);
      }
    }
    return validBytes;
  }

  private static void writeRecord(RandomAccessFile output, PinRecord record) throws IOException {
    byte[] payload = record.toByteArray();
    output.write(
        ByteBuffer.allocate(HEADER_BYTES + payload.length)
            .putInt(payload.length)
            .putInt(computeChecksum(payload))
            .put(payload)
            .array());
  }

  private static int computeChecksum(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
