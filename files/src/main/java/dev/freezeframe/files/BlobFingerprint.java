package dev.freezeframe.files;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;

/**
 * What identifies the content of a large blob.
 *
 * @param mac a random key and the content's {@link LibcryptoMac} tag under that key, or empty. A
 *     {@link BlobHasher} has computed it from the same buffers as {@code digest}. Workers keep it
 *     only in memory and send it only to other nodes, so no change of the content can depend on it.
 */
public record BlobFingerprint(Digest digest, ByteString mac) {
  public static BlobFingerprint fromDigest(Digest digest) {
    return new BlobFingerprint(digest, ByteString.EMPTY);
  }

  public boolean hasMac() {
    return mac.size() == LibcryptoMac.KEY_BYTES + LibcryptoMac.TAG_BYTES;
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return Digests.toHex(digest);
  }
}
