package dev.freezeframe.files;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Digest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.function.Function;

/**
 * Computes or verifies the {@link BlobFingerprint} of a large blob. Content whose MAC is known is
 * verified by that alone, which is about seven times as fast as SHA-256. Other content of up to 1
 * TiB has the same tag with a probability below 2^-66. Not thread-safe.
 */
public final class BlobHasher implements ChunkHandler {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Without OpenSSL no MAC is used, since the JDK's is no faster than SHA-256. */
  private static final Optional<Function<byte[], LibcryptoMac>> MAC_FACTORY =
      LibcryptoMac.loadFactory(Libcrypto.findConfiguredLibrary().orElse("libcrypto.so.3"));

  private final Optional<BlobFingerprint> expected;
  private final Optional<MessageDigest> hash;
  private final byte[] key = new byte[LibcryptoMac.KEY_BYTES];
  private final Optional<LibcryptoMac> mac;
  private long sizeBytes;

  private BlobHasher(Optional<BlobFingerprint> expected) {
    this.expected = expected;
    if (MAC_FACTORY.isPresent() && expected.isPresent() && expected.get().hasMac()) {
      expected.get().mac().substring(0, key.length).copyTo(key, 0);
      hash = Optional.empty();
    } else {
      RANDOM.nextBytes(key);
      hash = Optional.of(Digests.createHash());
    }
    mac = MAC_FACTORY.map(factory -> factory.apply(key));
  }

  public static BlobHasher createForUnknownContent() {
    return new BlobHasher(Optional.empty());
  }

  public static BlobHasher createVerifier(BlobFingerprint expected) {
    return new BlobHasher(Optional.of(expected));
  }

  @Override
  public void handleChunk(ByteBuffer chunk) {
    sizeBytes += chunk.remaining();
    // In this order, a bit flip in the buffer that changes the digest also changes the MAC, which
    // then refuses the file.
    hash.ifPresent(present -> present.update(chunk.slice()));
    mac.ifPresent(present -> present.addChunk(chunk));
  }

  /**
   * Must be the last call.
   *
   * @throws CorruptBlobException if this is a verifier and the content is not the expected one
   */
  public BlobFingerprint computeFingerprint() throws CorruptBlobException {
    ByteString actualMac =
        mac.map(
                present ->
                    ByteString.copyFrom(key).concat(ByteString.copyFrom(present.computeTag())))
            .orElse(ByteString.EMPTY);
    if (hash.isEmpty()) {
      BlobFingerprint known = expected.orElseThrow();
      if (sizeBytes != known.digest().getSizeBytes() || !actualMac.equals(known.mac())) {
        throw new CorruptBlobException(known.digest());
      }
      return known;
    }
    Digest digest = Digests.createDigest(hash.get().digest(), sizeBytes);
    if (expected.isPresent() && !digest.equals(expected.get().digest())) {
      throw new CorruptBlobException(expected.get().digest());
    }
    // The caller's instance may be shared with an index.
    return new BlobFingerprint(expected.map(BlobFingerprint::digest).orElse(digest), actualMac);
  }
}
