package dev.freezeframe.files;

import java.nio.ByteBuffer;

/**
 * The tag of ChaCha20-Poly1305 (RFC 8439) for associated data alone, with a nonce of zeros. A key
 * must be random and is used for one content. Not thread-safe.
 */
interface StreamingMac {
  int KEY_BYTES = 32;
  int NONCE_BYTES = 12;
  int TAG_BYTES = 16;

  /** Adds the remaining bytes of {@code chunk}, and does not change its position. */
  void addChunk(ByteBuffer chunk);

  /** Must be the last call. */
  byte[] computeTag();
}
