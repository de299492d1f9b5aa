package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.PendingFile;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.protocol.ByteRange;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/** A file whose stripes arrive in any order. Thread-safe. */
final class StripedFile {
  static final int STRIPE_BYTES = 1 << 20;

  private final PendingFile file;

  StripedFile(PendingFile file) {
    this.file = file;
  }

  long getSizeBytes() {
    return file.getSizeBytes();
  }

  /** The first call decides how the file is verified. */
  void expectContent(BlobFingerprint expected) {
    file.expectContent(expected);
  }

  void receiveStripe(PeerStream stream, ByteRange stripe) throws IOException {
    var offsetBytes = new AtomicLong(stripe.getOffsetBytes());
    stream.receiveChunks(
        stripe.getLengthBytes(),
        chunk -> file.writeChunk(offsetBytes.getAndAdd(chunk.remaining()), chunk));
  }

  /** Hashes the stripes that have arrived early, while their pages are still cached. */
  void completePrefix(long endOffsetBytes) throws IOException {
    file.completePrefix(endOffsetBytes);
  }
}
