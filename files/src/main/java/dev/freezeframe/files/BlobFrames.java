package dev.freezeframe.files;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.PutFrame;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;

/** The framing of blobs in a stream. See {@link PutFrame}. */
public final class BlobFrames {
  private static final int MAX_PREALLOCATED_BYTES = 2 * Digests.CHUNK_BYTES;

  private BlobFrames() {}

  /** Reads a length-delimited message, or throws {@link EOFException}. */
  public static <T> T readMessage(InputStream input, Parser<T> parser) throws IOException {
    return parser.parseFrom(readMessageBytes(input));
  }

  /** Like {@link #readMessage}, but returns the encoded message. */
  public static byte[] readMessageBytes(InputStream input) throws IOException {
    int firstByte = input.read();
    if (firstByte < 0) {
      throw new EOFException("the stream ended before the next message");
    }
    // Parsing from the stream itself would disguise its exceptions as malformed messages.
    int length = CodedInputStream.readRawVarint32(firstByte, input);
    byte[] message = readPrefix(input, Math.max(length, 0));
    if (message.length != length) {
      throw new EOFException("the stream ended inside a message of " + length + " bytes");
    }
    return message;
  }

  /** {@link InputStream#readNBytes(int)} allocates as the bytes arrive, but copies them again. */
  private static byte[] readPrefix(InputStream input, int length) throws IOException {
    if (length > MAX_PREALLOCATED_BYTES) {
      return input.readNBytes(length);
    }
    byte[] bytes = new byte[length];
    int count = input.readNBytes(bytes, 0, length);
    return count == length ? bytes : Arrays.copyOf(bytes, count);
  }

  public static void writeBlob(Digest digest, BlobSource source, OutputStream output)
      throws IOException {
    writeHeader(digest.getSizeBytes(), output);
    source.copyBlob(digest, output);
    digest.writeDelimitedTo(output);
  }

  public static void writeHeader(long sizeBytes, OutputStream output) throws IOException {
    PutFrame.newBuilder().setBlobSizeBytes(sizeBytes).build().writeDelimitedTo(output);
  }

  /** Copies the content that follows {@code header}, verifies it, and returns its digest. */
  public static Digest readBlob(PutFrame header, InputStream input, OutputStream content)
      throws IOException {
    Digest actual = Digests.copyAndHash(input, header.getBlobSizeBytes(), content);
    Digest expected = readMessage(input, Digest.parser());
    if (!actual.equals(expected)) {
      throw new CorruptBlobException(expected);
    }
    return actual;
  }
}
