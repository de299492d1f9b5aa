package dev.freezeframe.artifact.transfer;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The files that this worker offers to replicas, by the random bytes of their tokens. Thread-safe.
 */
final class OfferRegistry {
  private static final int KEY_BYTES = 16;

  private final Map<ByteString, RangeSource.Opener> openers = new ConcurrentHashMap<>();

  static ByteString createKey() {
    byte[] randomBytes = new byte[KEY_BYTES];
    ThreadLocalRandom.current().nextBytes(randomBytes);
    return ByteString.copyFrom(randomBytes);
  }

  void putOffer(ByteString key, RangeSource.Opener opener) {
    openers.put(key, opener);
  }

  void removeOffer(ByteString key) {
    openers.remove(key);
  }

  RangeSource openSource(Digest token) throws IOException {
    RangeSource.Opener opener = openers.get(token.getSha256());
    if (opener == null) {
      throw new NoSuchFileException("offer " + Digests.toHex(token));
    }
    return opener.openSource();
  }
}
