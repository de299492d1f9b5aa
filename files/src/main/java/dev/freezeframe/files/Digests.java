package dev.freezeframe.files;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.function.Supplier;

/** Computes, verifies and formats SHA-256 digests. */
public final class Digests {
  /** The buffer size of streaming copies. */
  public static final int CHUNK_BYTES = 256 * 1024;

  /** The buffers of streaming copies. */
  public static final ArrayPool CHUNK_BUFFERS = new ArrayPool(CHUNK_BYTES, 48);

  /** A smaller copy allocates its buffer, since any number of those may run at once. */
  private static final int MIN_POOLED_COPY_BYTES = 16 << 10;

  private static final long TIME_SLICE_NANOS = 2_000_000;

  private static final Supplier<MessageDigest> HASH_FACTORY =
      Libcrypto.findConfiguredLibrary()
          .map(LibcryptoSha256::loadFactory)
          .orElse(Digests::createJdkHash);

  private Digests() {}

  public static Digest computeDigest(ByteString content) {
    MessageDigest hash = createHash();
    hash.update(content.asReadOnlyByteBuffer());
    return createDigest(hash.digest(), content.size());
  }

  /** Returns 63 bits of the SHA-256 of {@code identity}, as a value other than 0. */
  public static long computeId(ByteString identity) {
    return computeDigest(identity).getSha256().asReadOnlyByteBuffer().getLong() | 1;
  }

  /**
   * Copies exactly {@code sizeBytes} and returns their digest.
   *
   * @throws EOFException if {@code input} is shorter
   */
  public static Digest copyAndHash(InputStream input, long sizeBytes, OutputStream output)
      throws IOException {
    MessageDigest hash = createHash();
    copyBytes(input, sizeBytes, new DigestOutputStream(output, hash));
    return createDigest(hash.digest(), sizeBytes);
  }

  /**
   * Copies one blob, and then throws {@link CorruptBlobException} if it is not {@code expected}.
   */
  public static void copyAndVerify(InputStream input, Digest expected, OutputStream output)
      throws IOException {
    if (!copyAndHash(input, expected.getSizeBytes(), output).equals(expected)) {
      throw new CorruptBlobException(expected);
    }
  }

  /** Copies exactly {@code sizeBytes}, or throws {@link EOFException}. */
  public static void copyBytes(InputStream input, long sizeBytes, OutputStream output)
      throws IOException {
    byte[] buffer =
        sizeBytes < MIN_POOLED_COPY_BYTES
            ? new byte[Math.clamp(sizeBytes, 0, CHUNK_BYTES)]
            : CHUNK_BUFFERS.acquireArray();
    copyBytes(input, sizeBytes, output, buffer);
    // Not after a failure, when an asynchronous write may still refer to the buffer.
    CHUNK_BUFFERS.releaseArray(buffer);
  }

  // Virtual threads are not preempted, so without yielding a large copy would starve the others.
  @SuppressWarnings("ThreadPriorityCheck")
  private static void copyBytes(
      InputStream input, long sizeBytes, OutputStream output, byte[] buffer) throws IOException {
    long lastYieldNanos = System.nanoTime();
    for (long remainingBytes = sizeBytes; remainingBytes > 0; ) {
      int count = input.readNBytes(buffer, 0, (int) Math.min(buffer.length, remainingBytes));
      if (count == 0) {
        throw new EOFException(
            "the input ended after %d of %d bytes"
                .formatted(sizeBytes - remainingBytes, sizeBytes));
      }
      output.write(buffer, 0, count);
      remainingBytes -= count;
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("the copy was interrupted");
      }
      if (Thread.currentThread().isVirtual()
          && System.nanoTime() - lastYieldNanos > TIME_SLICE_NANOS) {
        Thread.yield();
        lastYieldNanos = System.nanoTime();
      }
    }
  }

  public static String toHex(Digest digest) {
    return HexFormat.of().formatHex(digest.getSha256().toByteArray());
  }

  public static Digest createDigest(byte[] sha256, long sizeBytes) {
    return Digest.newBuilder()
        .setSha256(ByteString.copyFrom(sha256))
        .setSizeBytes(sizeBytes)
        .build();
  }

  public static MessageDigest createHash() {
    return HASH_FACTORY.get();
  }

  private static MessageDigest createJdkHash() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform provides SHA-256", e);
    }
  }
}
