package dev.freezeframe.artifact.transfer;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.ChunkHandler;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Sends blobs to one worker and then has it pin their bundle. */
public final class BundleUpload implements AutoCloseable {
  private final PeerStream stream;

  private final OfferRegistry offers;
  private final Optional<BlobOffer> offerTemplate;
  private final Map<Path, ByteString> offerKeys = new HashMap<>();
  private Incarnation lastReply = Incarnation.getDefaultInstance();

  BundleUpload(PeerStream stream, OfferRegistry offers, Optional<BlobOffer> offerTemplate) {
    this.offers = offers;
    this.stream = stream;
    this.offerTemplate = offerTemplate;
  }

  /**
   * Lets the worker fetch the first {@code sizeBytes} of a file that may still change in any way.
   * If a {@link BundleWriter} later adds the same path, only the stripes that differ are sent.
   */
  public void offerEarly(Path file, long sizeBytes, RangeSource.Opener opener) throws IOException {
    sendFrame(PutFrame.newBuilder().setEarlyOffer(createOffer(file, sizeBytes, opener)));
  }

  boolean shouldOffer(Path file, long sizeBytes) {
    return offerTemplate.isPresent()
        && (sizeBytes >= BundleWriter.MIN_OFFERED_BYTES || offerKeys.containsKey(file));
  }

  /** Lets the worker fetch a file that no longer changes. Its trailer must follow. */
  void offerFile(Path file, long sizeBytes) throws IOException {
    RangeSource.Opener opener =
        () -> RangeSource.wrapChannel(FileChannel.open(file, LinkOption.NOFOLLOW_LINKS));
    sendFrame(PutFrame.newBuilder().setOffer(createOffer(file, sizeBytes, opener)));
  }

  /** Sends the chunks that {@code producer} fills. Their trailer must follow. */
  void sendContent(long sizeBytes, ChunkHandler producer) throws IOException {
    sendFrame(PutFrame.newBuilder().setHashedBlobSizeBytes(sizeBytes));
    stream.sendChunks(sizeBytes, producer);
  }

  private BlobOffer createOffer(Path file, long sizeBytes, RangeSource.Opener opener) {
    ByteString key = offerKeys.computeIfAbsent(file, _ -> OfferRegistry.createKey());
    offers.putOffer(key, opener);
    return offerTemplate.orElseThrow().toBuilder()
        .setToken(Digests.createDigest(key.toByteArray(), sizeBytes))
        .build();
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
    offerKeys.values().forEach(offers::removeOffer);
  }
}
