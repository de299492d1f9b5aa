package dev.freezeframe.worker.cut;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BackupEntry;
import dev.freezeframe.protocol.BackupId;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.worker.channel.log.CorruptFileException;
import dev.freezeframe.worker.channel.log.ScratchDirectory;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One stored backup: the format's name, and then entries in {@link EntryFormat}. It is appended to
 * without fsync, so an incomplete end is recognized by its checksums. Thread-safe.
 */
final class BackupFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupFile.class);
  static final ByteString FORMAT = ByteString.copyFromUtf8("FFCUTB02");

  /** Owners never choose it, so they replace a file of an earlier incarnation of the holder. */
  private static final long UNKNOWN_FILE_ID = 0;

  /** Receives an entry, and reads or skips its content. Returns whether to go on. */
  private interface EntryVisitor {
    boolean visitEntry(BackupEntry entry, InputStream input) throws IOException;
  }

  private final Path path;
  private final BackupId id;
  private final long fileId;

  /** Covers whole entries only, so a reader never sees an append in progress. */
  private volatile long sizeBytes;

  private volatile long epoch;
  private volatile boolean isDamaged;

  private BackupFile(Path path, BackupId id, long fileId, long sizeBytes) {
    this.path = path;
    this.id = id;
    this.fileId = fileId;
    this.sizeBytes = sizeBytes;
  }

  /** Creates a file without entries. */
  static BackupFile createFile(Path path, BackupId id, long fileId) throws IOException {
    try {
      Files.write(path, FORMAT.toByteArray());
    } catch (IOException e) {
      ScratchDirectory.deleteFile(path);
      throw e;
    }
    return new BackupFile(path, id, fileId, FORMAT.size());
  }

  /** Opens a file that an earlier incarnation has written. */
  static BackupFile openFile(Path path) throws IOException {
    BackupEntry first;
    try (InputStream input = openEntries(path)) {
      first =
          EntryFormat.readEntry(input)
              .orElseThrow(() -> new CorruptFileException(path + " is empty"));
    }
    BackupFile file = new BackupFile(path, first.getBackup(), UNKNOWN_FILE_ID, Files.size(path));
    if (first.getBackup().getIsPart()) {
      file.visitEntries(
          (entry, input) -> {
            input.skipNBytes(entry.getContentBytes());
            file.epoch = Math.max(file.epoch, entry.getEpoch());
            return true;
          });
    }
    return file;
  }

  BackupId getId() {
    return id;
  }

  long getFileId() {
    return fileId;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the latest epoch of a part, or 0 if the file has none. */
  long getEpoch() {
    return epoch;
  }

  /** Returns false once the file is known to be damaged. Some entries may still be readable. */
  boolean isIntact() {
    return !isDamaged && path.toFile().length() >= sizeBytes;
  }

  /** Appends {@code entry} and its content. After a failure, the next append overwrites it. */
  synchronized void appendEntry(BackupEntry entry, InputStream content) throws IOException {
    byte[] header = EntryFormat.encodeEntry(entry);
    long entryBytes = (long) header.length + entry.getContentBytes();
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      var output =
          new BufferedOutputStream(
              Channels.newOutputStream(file.position(sizeBytes)),
              (int) Math.min(entryBytes, CutService.STREAM_BUFFER_BYTES));
      output.write(header);
      Digests.copyBytes(content, entry.getContentBytes(), output);
      output.flush();
    }
    sizeBytes += entryBytes;
    epoch = Math.max(epoch, entry.getEpoch());
  }

  /** Compares the whole file with its checksums. */
  void verifyFile() {
    visitEntries(
        (entry, input) -> {
          var _ = EntryFormat.readContent(entry, input);
          return true;
        });
  }

  Optional<CutPart> readPart() {
    List<CutPart> parts = new ArrayList<>();
    visitEntries(
        (entry, input) -> {
          parts.add(CutPart.parseFrom(EntryFormat.readContent(entry, input)));
          return false;
        });
    return parts.stream().findFirst();
  }

  /**
   * Returns the records of a prefix of {@code range}, each chunk from its first message in that
   * range, up to the chunk that reaches {@code maxBytes}.
   */
  List<StoredChunk> readChunks(LogRange range, int maxBytes) {
    List<StoredChunk> chunks = new ArrayList<>();
    long endSequence = range.getFirstSequence() + range.getMessageCount();
    visitEntries(
        new EntryVisitor() {
          private long nextSequence = range.getFirstSequence();
          private long totalBytes;

          @Override
          public boolean visitEntry(BackupEntry entry, InputStream input) throws IOException {
            long skippedCount = nextSequence - entry.getFirstSequence();
            if (entry.getReceiver() != range.getReceiver()
                || skippedCount < 0
                || skippedCount >= entry.getMessageCount()) {
              input.skipNBytes(entry.getContentBytes());
              return true;
            }
            long count =
                Math.min(entry.getMessageCount() - skippedCount, endSequence - nextSequence);
            chunks.add(new StoredChunk(EntryFormat.readContent(entry, input), skippedCount, count));
            nextSequence += count;
            totalBytes += entry.getContentBytes();
            return nextSequence < endSequence && totalBytes < maxBytes;
          }
        });
    return chunks;
  }

  /** The {@code messageCount} messages that follow the first {@code skippedCount} records. */
  record StoredChunk(ByteString records, long skippedCount, long messageCount) {}

  void deleteFile() {
    ScratchDirectory.deleteFile(path);
  }

  /** Ends at the first failure, which marks the file as damaged. */
  private void visitEntries(EntryVisitor visitor) {
    long endOffset = sizeBytes;
    try (InputStream input = openEntries(path)) {
      for (long offset = FORMAT.size(); offset < endOffset; ) {
        BackupEntry entry = EntryFormat.readEntry(input).orElseThrow(EOFException::new);
        if (!visitor.visitEntry(entry, input)) {
          return;
        }
        offset += EntryFormat.getFrameBytes(entry);
      }
    } catch (IOException e) {
      if (!isDamaged && Files.exists(path)) {
        LOGGER.warn("the cut backup {} is damaged: {}", path, e.toString());
      }
      isDamaged = true;
    }
  }

  private static InputStream openEntries(Path path) throws IOException {
    InputStream input = new BufferedInputStream(Files.newInputStream(path));
    try {
      if (!FORMAT.equals(ByteString.copyFrom(input.readNBytes(FORMAT.size())))) {
        throw new CorruptFileException(path + " does not have the format " + FORMAT.toStringUtf8());
      }
      return input;
    } catch (IOException e) {
      input.close();
      throw e;
    }
  }
}
