package dev.freezeframe.worker.channel.log;

import dev.freezeframe.files.Digests;
import dev.freezeframe.worker.channel.endpoint.LogFormat;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** Reads the records of a channel log in order. A log that ends too early is an error. */
public final class LogReader implements Closeable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final DataInputStream input;
  private final ByteBuffer header = ByteBuffer.allocate(LogFormat.RECORD_HEADER_BYTES);
  private long recordsToSkip;

  /** Takes ownership of {@code records}, and omits the first {@code recordsToSkip} of them. */
  public LogReader(InputStream records, long recordsToSkip) {
    this.input = new DataInputStream(new BufferedInputStream(records, BUFFER_BYTES));
    this.recordsToSkip = recordsToSkip;
  }

  public byte[] readPayload() throws IOException {
    for (; recordsToSkip > 0; recordsToSkip--) {
      input.skipNBytes(readHeader());
    }
    byte[] payload = new byte[readHeader()];
    input.readFully(payload);
    return payload;
  }

  /** Copies the next {@code recordCount} records and returns their size in bytes. */
  public long copyRecords(long recordCount, OutputStream output) throws IOException {
    long byteCount = 0;
    for (long index = 0; index < recordCount; index++) {
      byte[] payload = readPayload();
      output.write(header.array());
      output.write(payload);
      byteCount += header.capacity() + payload.length;
    }
    return byteCount;
  }

  /** Copies the next {@code byteCount} bytes, which are not records. */
  public void copyBytes(long byteCount, OutputStream output) throws IOException {
    Digests.copyBytes(input, byteCount, output);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Reads a record's header and returns the length of its payload. */
  private int readHeader() throws IOException {
    input.readFully(header.array());
    return LogFormat.getRecordBytes(header, 0) - LogFormat.RECORD_HEADER_BYTES;
  }
}
