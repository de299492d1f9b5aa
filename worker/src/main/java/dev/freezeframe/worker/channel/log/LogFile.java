package dev.freezeframe.worker.channel.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.worker.channel.endpoint.LogFormat;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** One open log file, addressed by the offsets of its records. */
final class LogFile implements Closeable {
  private static final int HEADER_BYTES = LogFormat.FILE_HEADER.size();

  private final Path path;
  private final FileChannel channel;

  private LogFile(Path path, StandardOpenOption... options) throws IOException {
    this.path = path;
    this.channel = FileChannel.open(path, options);
  }

  /** Opens a file for reading and checks its format version. */
  static LogFile openExisting(Path path) throws IOException {
    LogFile file = new LogFile(path);
    try {
      if (!file.readBytes(-HEADER_BYTES, HEADER_BYTES).equals(LogFormat.FILE_HEADER)) {
        throw new IOException(
            path + " is not a channel log of format " + LogFormat.FILE_HEADER.toStringUtf8());
      }
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Writes records without fsync: a live log is lost together with its attempt. */
  static void writeRecords(Path path, long offset, ByteString records) throws IOException {
    try (LogFile file = new LogFile(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (offset == 0) {
        file.writeBytes(-HEADER_BYTES, LogFormat.FILE_HEADER);
      }
      file.writeBytes(offset, records);
    }
  }

  ByteString readBytes(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    new DataInputStream(toStream(offset, offset + length)).readFully(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** Returns the bytes between two offsets as a stream, which closes this file. */
  InputStream toStream(long startOffset, long endOffset) {
    return new RangeStream(startOffset, endOffset);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void writeBytes(long offset, ByteString bytes) throws IOException {
    bytes.writeTo(Channels.newOutputStream(channel.position(HEADER_BYTES + offset)));
  }

  /** Ends at a fixed offset, because the file of a live log grows while it is read. */
  private final class RangeStream extends InputStream {
    private final long endOffset;
    private long offset;

    RangeStream(long startOffset, long endOffset) {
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
      int length = (int) Math.min(maxLength, endOffset - offset);
      int byteCount =
          channel.read(ByteBuffer.wrap(target, targetIndex, length), HEADER_BYTES + offset);
      if (byteCount < 0) {
        throw new EOFException("channel log %s ends before offset %d".formatted(path, endOffset));
      }
      offset += byteCount;
      return byteCount;
    }
  }
}
