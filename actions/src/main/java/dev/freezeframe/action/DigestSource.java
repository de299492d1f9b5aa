package dev.freezeframe.action;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;

/** Provides the digests of local files. */
@FunctionalInterface
public interface DigestSource {
  /**
   * Returns the digest of the regular file that {@code file} describes.
   *
   * @throws UnknownAnswerException if the file no longer has that status
   */
  Digest getDigest(FileStatus file) throws IOException;
}
