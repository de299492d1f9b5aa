package dev.freezeframe.artifact.store;

import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;

/** A blob is not in the local store, or was corrupt and has been discarded. */
public final class MissingBlobException extends IOException {
  private static final long serialVersionUID = 1;

  public MissingBlobException(Digest digest) {
    super("blob " + Digests.toHex(digest) + " is missing or corrupt");
  }
}
