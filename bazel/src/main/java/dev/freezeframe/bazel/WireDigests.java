package dev.freezeframe.bazel;

import com.google.protobuf.ByteString;
import dev.freezeframe.bazel.wire.Reapi;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Converts between the protocol's digests and those of the cluster. Both are SHA-256. */
final class WireDigests {
  static final Digest EMPTY = Digests.computeDigest(ByteString.EMPTY);

  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

  private WireDigests() {}

  static Digest parseDigest(Reapi.Digest digest) {
    return parseDigest(digest.getHash(), digest.getSizeBytes());
  }

  static Digest parseDigest(String hash, long sizeBytes) {
    if (!HASH.matcher(hash).matches() || sizeBytes < 0) {
      throw Statuses.createInvalidArgument(
          "digest \"%.80s/%d\" is not a lowercase SHA-256 with a size".formatted(hash, sizeBytes));
    }
    return Digests.createDigest(HexFormat.of().parseHex(hash), sizeBytes);
  }

  static Reapi.Digest toMessage(Digest digest) {
    return Reapi.Digest.newBuilder()
        .setHash(Digests.toHex(digest))
        .setSizeBytes(digest.getSizeBytes())
        .build();
  }

  static String formatDigest(Digest digest) {
    return Digests.toHex(digest) + "/" + digest.getSizeBytes();
  }
}
