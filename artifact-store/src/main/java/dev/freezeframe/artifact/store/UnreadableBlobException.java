package dev.freezeframe.artifact.store;

import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.protocol.Digest;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;

/** The disk failed a read of a stored copy. Unlike a corrupt copy, it may be readable later. */
final class UnreadableBlobException extends IOException {
  private static final long serialVersionUID = 1;

  private UnreadableBlobException(IOException cause) {
    super(cause.getMessage(), cause);
  }

  /**
   * Returns what to throw for {@code failure}, which came from opening or reading the copy of
   * {@code digest}. An interrupt or a lack of descriptors or memory says nothing about the copy.
   */
  static IOException classifyFailure(IOException failure, Digest digest) {
    if (failure instanceof NoSuchFileException || failure instanceof EOFException) {
      return new CorruptBlobException(digest);
    }
    String message = String.valueOf(failure.getMessage());
    return failure instanceof ClosedChannelException
            || message.contains("Too many open files")
            || message.contains("Cannot allocate memory")
        ? failure
        : new UnreadableBlobException(failure);
  }
}
