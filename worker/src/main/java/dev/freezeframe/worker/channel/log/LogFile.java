package dev.freezeframe.worker.channel.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.worker.channel.endpoint.LogFormat;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Reads and writes a log file, addressed by the offsets of its records. */
final class LogFile {
  private static final int HEADER_BYTES = LogFormat.FILE_HEADER.size();

  private LogFile() {}

  /**
   * Writes records without fsync: a live log is lost together with its attempt. They may repeat
   * earlier ones, and what is new is added to {@code checksums}.
   */
  static void writeRecords(Path path, BlockChecksums checksums, long offset, ByteString records)
      throws IOException {
    ByteString bytes = offset == 0 ? LogFormat.FILE_HEADER.concat(records) : records;
    long fileOffset = offset == 0 ? 0 : HEADER_BYTES + offset;
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      bytes.writeTo(Channels.newOutputStream(file.position(fileOffset)));
    }
    int repeatedBytes = (int) Math.min(checksums.getSizeBytes() - fileOffset, bytes.size());
    bytes.substring(repeatedBytes).asReadOnlyByteBufferList().forEach(checksums::appendBytes);
  }

  /** Returns the verified bytes between two offsets of a live log. */
  static InputStream openLiveRange(
      Path path, BlockChecksums checksums, long startOffset, long endOffset) throws IOException {
    return checksums.openRange(path, HEADER_BYTES + startOffset, HEADER_BYTES + endOffset);
  }

  /**
   * Checks the format version, and returns the bytes between two offsets. Takes ownership of {@code
   * file}.
   */
  static InputStream openRange(InputStream file, long startOffset, long endOffset)
      throws IOException {
    try {
      if (!ByteString.copyFrom(file.readNBytes(HEADER_BYTES)).equals(LogFormat.FILE_HEADER)) {
        throw new IOException(
            "the file is not a channel log of format " + LogFormat.FILE_HEADER.toStringUtf8());
      }
      file.skipNBytes(startOffset);
      return new RangeStream(file, startOffset, endOffset);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Reads exactly {@code length} bytes, and closes {@code input}. */
  static ByteString readBytes(InputStream input, int length) throws IOException {
    try (var range = new DataInputStream(input)) {
      byte[] bytes = new byte[length];
      range.readFully(bytes);
      return UnsafeByteOperations.unsafeWrap(bytes);
    }
  }

  /** Ends at a fixed offset, and fails if the file ends earlier. */
  private static final class RangeStream extends InputStream {
    private final InputStream file;
    private final long endOffset;
    private long offset;

    RangeStream(InputStream file, long startOffset, long endOffset) {
      this.file = file;
      this.offset = startOffset;
      this.endOffset = endOffset;
    }

    @Override
    public int read() throws IOException {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int targetIndex, int maxLength) throws IOException {
      if (offset >= endOffset) {
        return -1;
      }
      int byteCount = file.read(target, targetIndex, (int) Math.min(maxLength, endOffset - offset));
      if (byteCount < 0) {
        throw new EOFException(
            "the channel log ends at offset %d, before offset %d".formatted(offset, endOffset));
      }
      offset += byteCount;
      return byteCount;
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
