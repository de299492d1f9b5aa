package dev.freezeframe.worker.channel.log;

import com.google.protobuf.ByteString;
import dev.freezeframe.worker.channel.endpoint.LogFormat;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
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

  /** Writes the next {@code recordCount} payloads, each preceded by its length. */
  public void copyPayloads(long recordCount, DataOutputStream output) throws IOException {
    for (long index = 0; index < recordCount; index++) {
      byte[] payload = readPayload();
      output.writeInt(payload.length);
      output.write(payload);
    }
  }

  /** Returns the next record with its header. */
  public ByteString readRecord() throws IOException {
    byte[] payload = readPayload();
    return ByteString.copyFrom(header.array()).concat(ByteString.copyFrom(payload));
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
