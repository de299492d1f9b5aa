package dev.freezeframe.artifact.store;

import dev.freezeframe.files.ChunkHandler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Detects accidental damage to a blob at a tenth of the cost of SHA-256. It is computed from the
 * same buffers as the blob's digest, and then stands in for it. Each stripe has a CRC-32 and a
 * CRC-32C, whose polynomials are coprime, so together they are a 64-bit CRC. Stripes can be checked
 * in any order. It is never stored on disk. Not thread-safe.
 */
public final class BlobChecksum implements ChunkHandler {
  public static final int STRIPE_BYTES = 1 << 20;

  /** Odd, so that the multiplication is a bijection. */
  private static final long MIXING_FACTOR = 0x9e3779b97f4a7c15L;

  private final CRC32 crc32 = new CRC32();
  private final CRC32C crc32c = new CRC32C();
  private final List<Long> stripeChecksums = new ArrayList<>();
  private int stripeOffsetBytes;

  /** Returns the checksum of a blob. It changes whenever that of exactly one stripe does. */
  public static long combineStripes(List<Long> stripeChecksums) {
    long combined = 0;
    for (long stripeChecksum : stripeChecksums) {
      combined = (combined ^ stripeChecksum) * MIXING_FACTOR;
      combined ^= combined >>> Integer.SIZE;
    }
    return combined;
  }

  @Override
  public void handleChunk(ByteBuffer chunk) {
    while (chunk.hasRemaining()) {
      int length = Math.min(chunk.remaining(), STRIPE_BYTES - stripeOffsetBytes);
      ByteBuffer part = chunk.slice(chunk.position(), length);
      crc32.update(part);
      crc32c.update(part.rewind());
      chunk.position(chunk.position() + length);
      stripeOffsetBytes += length;
      if (stripeOffsetBytes == STRIPE_BYTES) {
        endStripe();
      }
    }
  }

  /** Ends the content, and returns the checksum of each stripe. */
  public List<Long> finishStripes() {
    if (stripeOffsetBytes > 0) {
      endStripe();
    }
    return stripeChecksums;
  }

  /** Ends the content, and returns its checksum. */
  public long finishBlob() {
    return combineStripes(finishStripes());
  }

  private void endStripe() {
    stripeChecksums.add(crc32.getValue() << Integer.SIZE | crc32c.getValue());
    crc32.reset();
    crc32c.reset();
    stripeOffsetBytes = 0;
  }
}
