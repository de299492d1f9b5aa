package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;

/** Sends blobs to one worker and then has it pin their bundle. */
public final class BundleUpload implements AutoCloseable {
  private final PeerStream stream;

  private final Optional<BlobOffer> offerTemplate;
  private Incarnation lastReply = Incarnation.getDefaultInstance();

  BundleUpload(PeerStream stream, Optional<BlobOffer> offerTemplate) {
    this.stream = stream;
    this.offerTemplate = offerTemplate;
  }

  /** Sends a blob of {@code store}, or lets the worker fetch a very large one on several routes. */
  void sendBlob(Digest digest, BlobStore store) throws IOException {
    if (offerTemplate.isPresent() && digest.getSizeBytes() >= BundleWriter.MIN_OFFERED_BYTES) {
      sendFrame(PutFrame.newBuilder().setOffer(offerTemplate.get().toBuilder().setDigest(digest)));
    } else {
      try {
        BlobFrames.writeBlob(digest, store, getOutput());
      } catch (RpcException e) {
        throw stream.recordFailure(e);
      }
    }
  }

  private void sendFrame(PutFrame.Builder frame) throws IOException {
    frame.build().writeDelimitedTo(getOutput());
    getOutput().flush();
  }

  /**
   * Returns the stream to which blobs are written with {@link dev.freezeframe.files.BlobFrames}.
   */
  public OutputStream getOutput() {
    return stream.getOutput();
  }

  /** Returns without waiting, so that several workers can sync at the same time. */
  public void requestPin(Bundle bundle) throws IOException {
    sendFrame(PutFrame.newBuilder().setPin(bundle));
  }

  /** Waits until the worker can serve the blobs, which may be before they are durable. */
  public void awaitStorage() throws IOException {
    // Unless the worker reports the storage separately, this is the receipt.
    lastReply = stream.readMessage(Incarnation.parser());
  }

  /** Waits until the bundle is durable on the worker. */
  public Incarnation awaitReceipt() throws IOException {
    while (lastReply.equals(Incarnation.getDefaultInstance())) {
      lastReply = stream.readMessage(Incarnation.parser());
    }
    return lastReply;
  }

  @Override
  public void close() {
    stream.close();
  }
}
