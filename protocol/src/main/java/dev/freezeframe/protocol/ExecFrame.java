package dev.freezeframe.protocol;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One frame of an exec session, which passes unchanged between client and worker: a type byte, a
 * big-endian 16-bit length and the payload.
 */
public record ExecFrame(Type type, ByteString payload) {
  public static final int MAX_PAYLOAD_BYTES = 0xffff;

  private static final int HEADER_BYTES = 3;

  /** The meaning of the payload. */
  public enum Type {
    /** Bytes for standard input, which an empty payload closes. */
    INPUT(0),
    /** Bytes from standard output. An empty payload opens the session and keeps it alive. */
    OUTPUT(1),
    /** Bytes from standard error. */
    ERROR(2),
    /** The exit code as a 16-bit number. This is the last frame. */
    EXIT(3),
    /** The terminal's row count and column count as 16-bit numbers. */
    RESIZE(4);

    private final int code;

    Type(int code) {
      this.code = code;
    }
  }

  public static ExecFrame ofBytes(Type type, byte[] bytes) {
    return new ExecFrame(type, ByteString.copyFrom(bytes));
  }

  public static ExecFrame ofNumbers(Type type, int... numbers) {
    ByteBuffer payload = ByteBuffer.allocate(numbers.length * Short.BYTES);
    for (int number : numbers) {
      payload.putShort((short) number);
    }
    return ofBytes(type, payload.array());
  }

  /** Returns the next frame, or empty at the end of {@code input}. */
  public static Optional<ExecFrame> readFrom(InputStream input) throws IOException {
    int code = input.read();
    if (code < 0) {
      return Optional.empty();
    }
    Type type =
        Stream.of(Type.values())
            .filter(candidate -> candidate.code == code)
            .findFirst()
            .orElseThrow(() -> new IOException("unknown exec frame type " + code));
    var dataInput = new DataInputStream(input);
    byte[] payload = new byte[dataInput.readUnsignedShort()];
    dataInput.readFully(payload);
    return Optional.of(ofBytes(type, payload));
  }

  public int getNumber(int index) throws IOException {
    if (payload.size() < (index + 1) * Short.BYTES) {
      throw new IOException("the " + type + " frame has only " + payload.size() + " bytes");
    }
    return Short.toUnsignedInt(payload.asReadOnlyByteBuffer().getShort(index * Short.BYTES));
  }

  /** Writes and flushes this frame. Several threads may write to one stream. */
  public void writeTo(OutputStream output) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + payload.size());
    payload.copyTo(frame.put((byte) type.code).putShort((short) payload.size()));
    synchronized (output) {
      output.write(frame.array());
      output.flush();
    }
  }
}
