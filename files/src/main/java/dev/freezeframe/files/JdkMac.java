package dev.freezeframe.files;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The JDK's implementation, which is fast only with the optimizing compiler. */
final class JdkMac implements StreamingMac {
  private final Cipher cipher;

  JdkMac(byte[] key) {
    try {
      cipher = Cipher.getInstance("ChaCha20-Poly1305");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(key, "ChaCha20"),
          new IvParameterSpec(new byte[NONCE_BYTES]));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java platform provides ChaCha20-Poly1305", e);
    }
  }

  @Override
  public void addChunk(ByteBuffer chunk) {
    // The cipher would copy a direct buffer to a new array.
    byte[] buffer = Digests.CHUNK_BUFFERS.acquireArray();
    for (int offset = chunk.position(); offset < chunk.limit(); offset += buffer.length) {
      int length = Math.min(buffer.length, chunk.limit() - offset);
      chunk.get(offset, buffer, 0, length);
      cipher.updateAAD(buffer, 0, length);
    }
    Digests.CHUNK_BUFFERS.releaseArray(buffer);
  }

  @Override
  public byte[] computeTag() {
    try {
      return cipher.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the encryption of an empty message failed", e);
    }
  }
}
