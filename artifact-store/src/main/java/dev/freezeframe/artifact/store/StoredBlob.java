package dev.freezeframe.artifact.store;

import dev.freezeframe.files.CorruptBlobException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;

/**
 * One copy of a blob: a {@link BlobFile}, or a {@link FileRange}. It never equals an earlier or
 * later copy. A read throws {@link CorruptBlobException} if the copy is damaged or gone, and {@link
 * UnreadableBlobException} if the disk fails.
 */
interface StoredBlob {
  void copyAndVerify(OutputStream output) throws IOException;

  void verifyContent() throws IOException;

  /** Quickly makes way for a later copy. Closing the result frees the space, which may be slow. */
  Closeable beginDeletion() throws IOException;
}
