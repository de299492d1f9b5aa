package dev.freezeframe.artifact.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.PinRecord;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An append-only file of {@link PinRecord}s, each preceded by its length and CRC-32C. Callers
 * serialize everything except {@link #syncLog} and {@link #verifyRecords}.
 *
 * <p>It uses {@link RandomAccessFile}, which unlike a channel survives the interruption of a
 * caller.
 */
final class PinLog implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PinLog.class);

  /** Writes records in order. */
  interface RecordConsumer {
    /** Returns the offset of the record. */
    long acceptRecord(PinRecord record) throws IOException;
  }

  /** Receives the intact records in order. */
  interface ReplayConsumer {
    /**
     * If {@code followsDamage}, the record may be a part of the content of a damaged record, which
     * any task can have written.
     */
    void acceptRecord(PinRecord record, long offset, boolean followsDamage) throws IOException;
  }

  /** Generates records one at a time, so that they are never all in memory. */
  interface RecordProducer {
    void produceRecords(RecordConsumer consumer) throws IOException;
  }

  /** Makes the new file the log. */
  interface Rename {
    void renameFile() throws IOException;
  }

  /** Runs a {@link Rename}, and updates the offsets that it outdates. */
  interface RenameHandler {
    void handleRename(Rename rename) throws IOException;
  }

  /** No count of failures has this value. */
  private static final long NOT_REWRITTEN = -1;

  private final Path path;
  private final Object fileLock = new Object();
  private final SharedSync sharedSync;
  private RandomAccessFile file;
  private Object fileKey;
  private volatile long sizeBytes;
  private volatile long failureCountAtRewrite = NOT_REWRITTEN;
  private volatile long rewriteCount;

  /** The {@link #rewriteCount} of the last file that was found damaged. */
  private final AtomicLong damagedRewriteCount = new AtomicLong(-1);

  /** Replays every intact record, and syncs the file. Needs no free space. */
  PinLog(Path path, ReplayConsumer replay) throws IOException {
    this.path = path;
    this.file = new RandomAccessFile(path.toFile(), "rw");
    this.sharedSync = new SharedSync(path, this::syncFile);
    this.fileKey = readFileKey(path);
    this.sizeBytes =
        new PinLogReader(file, Long.MAX_VALUE, Digests.CHUNK_BYTES).replayRecords(replay);
    if (sizeBytes < file.length()) {
      LOGGER
          .atWarn()
          .addKeyValue("bytes", file.length() - sizeBytes)
          .log("dropped the torn tail of the pin log");
      file.setLength(sizeBytes);
    }
    try {
      // The file may be an unsynced copy from a backup, and a rewrite may not fit on the disk.
      file.getFD().sync();
    } catch (SyncFailedException _) {
      markDamaged(rewriteCount);
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * After a failed fsync the file may have a gap. An earlier process may have left such a gap too,
   * so only a rewrite makes the log usable.
   */
  boolean needsRewrite() {
    return failureCountAtRewrite != sharedSync.getFailureCount() || isDamaged();
  }

  /** Returns whether a restart would miss records that were durable. */
  boolean isDamaged() {
    return damagedRewriteCount.get() == rewriteCount;
  }

  /** Detects a log that has been deleted, replaced or truncated. */
  void checkFile() {
    try {
      if (readFileKey(path).equals(fileKey) && file.length() >= sizeBytes) {
        return;
      }
    } catch (IOException _) {
      // A restart could not open the log either.
    }
    markDamaged(rewriteCount);
  }

  /** Reads the whole log to detect a corrupt record. Needs no serialization. */
  void verifyRecords() throws IOException {
    long verifiedRewriteCount;
    long expectedBytes;
    RandomAccessFile input;
    synchronized (fileLock) {
      verifiedRewriteCount = rewriteCount;
      expectedBytes = sizeBytes;
      input = new RandomAccessFile(path.toFile(), "r");
    }
    try (input) {
      PinLogReader reader = new PinLogReader(input, expectedBytes, Digests.CHUNK_BYTES);
      for (long offset = 0; offset < expectedBytes; ) {
        offset +=
            PinLogReader.getRecordBytes(
                reader.findRecord(offset).orElseThrow(() -> new IOException("corrupt record")));
      }
    } catch (IOException _) {
      markDamaged(verifiedRewriteCount);
    }
  }

  /**
   * Returns the content of the record at {@code offset} if that is intact and has {@code digest}.
   */
  Optional<ByteString> findBlob(long offset, Digest digest) throws IOException {
    return new PinLogReader(file, sizeBytes, 0)
        .findRecord(offset)
        .filter(PinRecord::hasBlob)
        .map(PinRecord::getBlob)
        .filter(content -> Digests.computeDigest(content).equals(digest));
  }

  /** Returns the offset of a small blob's content in its record. */
  static int getContentOffset(Digest digest) {
    return PinLogReader.HEADER_BYTES
        + CodedOutputStream.computeTagSize(PinRecord.BLOB_FIELD_NUMBER)
        + CodedOutputStream.computeUInt64SizeNoTag(digest.getSizeBytes());
  }

  private void markDamaged(long fileRewriteCount) {
    if (damagedRewriteCount.getAndAccumulate(fileRewriteCount, Math::max) < fileRewriteCount) {
      LOGGER.atWarn().addKeyValue("file", path).log("the pin log is damaged and must be rewritten");
    }
  }

  private static Object readFileKey(Path path) throws IOException {
    return requireNonNull(Files.readAttributes(path, BasicFileAttributes.class).fileKey());
  }

  /** Appends all of the records or none. */
  void appendRecord(RecordProducer records) throws IOException {
    long[] endOffset = {sizeBytes};
    try {
      records.produceRecords(
          record -> {
            // The producer may have moved the file's position with findBlob.
            file.seek(endOffset[0]);
            endOffset[0] += PinLogReader.getRecordBytes(record);
            return writeRecord(file, record);
          });
      sizeBytes = endOffset[0];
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
  void rewriteLog(RecordProducer records, TemporaryFile replacement, RenameHandler handler)
      throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(replacement.path().toFile(), "rw")) {
      records.produceRecords(record -> writeRecord(output, record));
    }
    LocalFiles.syncFile(replacement.path());
    synchronized (fileLock) {
      failureCountAtRewrite = NOT_REWRITTEN;
      handler.handleRename(
          () -> Files.move(replacement.path(), path, StandardCopyOption.ATOMIC_MOVE));
      RandomAccessFile previous = file;
      file = new RandomAccessFile(path.toFile(), "rw");
      fileKey = readFileKey(path);
      sizeBytes = file.length();
      previous.close();
      LocalFiles.syncFile(path.resolveSibling("."));
      rewriteCount++;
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

  private static long writeRecord(RandomAccessFile output, PinRecord record) throws IOException {
    byte[] payload = record.toByteArray();
    long offset = output.getFilePointer();
    output.write(
        ByteBuffer.allocate(PinLogReader.HEADER_BYTES + payload.length)
            .putInt(payload.length)
            .putInt(PinLogReader.computeChecksum(ByteBuffer.wrap(payload)))
            .put(payload)
            .array());
    return offset;
  }
}
