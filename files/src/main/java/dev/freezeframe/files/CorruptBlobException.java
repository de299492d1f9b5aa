package dev.freezeframe.files;

import dev.freezeframe.protocol.Digest;
import java.io.IOException;

/** Content that does not match its digest. */
public final class CorruptBlobException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptBlobException(Digest expected) {
    super("the content of blob " + Digests.toHex(expected) + " does not match its digest");
  }
}
