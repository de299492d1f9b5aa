package dev.freezeframe.bazel;

import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.util.List;

/** Neither the gateway nor the cluster has these blobs. */
final class MissingBlobsException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient List<Digest> digests;

  MissingBlobsException(List<Digest> digests) {
    super(
        "blob %s is missing%s"
            .formatted(
                WireDigests.formatDigest(digests.getFirst()),
                digests.size() > 1 ? ", and " + (digests.size() - 1) + " more" : ""));
    this.digests = digests;
  }

  List<Digest> getDigests() {
    return digests;
  }
}
