package dev.freezeframe.artifact.transfer;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.Chunks;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Sends blobs to one worker and then has it pin their bundle. */
public final class BundleUpload implements AutoCloseable {
  /** Sending less takes no longer than the round trip of a query. */
  static final long MIN_QUERIED_BYTES = 256 << 10;

  private static final int MAX_QUERIED_BLOB_COUNT = 4096;

  private final PeerStream stream;

  private final Optional<BlobOffer> offerTemplate;
  private Incarnation lastReply = Incarnation.getDefaultInstance();

  BundleUpload(PeerStream stream, Optional<BlobOffer> offerTemplate) {
    this.stream = stream;
    this.offerTemplate = offerTemplate;
  }

  void sendBlobs(Collection<Digest> digests, BlobStore store) throws IOException {
    try {
      for (Digest digest : digests) {
        sendBlob(digest, store);
      }
    } catch (RpcException e) {
      throw stream.recordFailure(e);
    }
  }

  /** Returns the blobs that the worker lacks. It keeps the others until the pin. */
  List<Digest> findMissing(Collection<Digest> digests) throws IOException {
    List<Digest> missing = new ArrayList<>();
    for (List<Digest> batch :
        digests.stream().gather(Gatherers.windowFixed(MAX_QUERIED_BLOB_COUNT)).toList()) {
      sendFrame(PutFrame.newBuilder().setQuery(DigestList.newBuilder().addAllDigests(batch)));
      missing.addAll(stream.readMessage(DigestList.parser()).getDigestsList());
    }
    return missing;
  }

  /** Only the worker verifies a large blob. It fetches a very large one on several routes. */
  private void sendBlob(Digest digest, BlobStore store) throws IOException {
    long sizeBytes = digest.getSizeBytes();
    if (offerTemplate.isEmpty() || BlobStore.isSmall(sizeBytes)) {
      BlobFrames.writeBlob(digest, store, getOutput());
      return;
    }
    BlobOffer.Builder offer =
        offerTemplate.get().toBuilder().setDigest(digest).setMac(store.getMac(digest));
    try (FileChannel file = store.openBlobFile(digest)) {
      if (sizeBytes >= BundleWriter.MIN_OFFERED_BYTES) {
        sendFrame(PutFrame.newBuilder().setOffer(offer));
      } else {
        sendFrame(PutFrame.newBuilder().setOffer(offer.clearForwarders().setContentFollows(true)));
        stream.sendChunks(sizeBytes, Chunks.createReader(file, 0));
      }
    } catch (RpcException e) {
      throw e;
    } catch (IOException e) {
      throw store.verifyBlob(digest) ? e : new MissingBlobException(digest);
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
