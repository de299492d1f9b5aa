package dev.freezeframe.artifact.transfer;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.store.SpaceClaim;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.DigestList;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PutFrame;
import dev.freezeframe.protocol.ReplicationRequest;
import dev.freezeframe.protocol.StorageStatus;
import dev.freezeframe.protocol.files.BlobFrames;
import dev.freezeframe.protocol.files.FileTrees;
import dev.freezeframe.transport.rpc.RpcErrorCode;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.StreamMethod;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Serves a worker's blobs and pins to other nodes. */
public final class StorageServer {

  private final BlobStore store;
  private final PinnedBundles pins;
  private final BlobFetcher fetcher;

  /** Computes the only reply of a stream. */
  @FunctionalInterface
  public interface ReplyHandler<Q> {
    MessageLite computeReply(Q request, InputStream input) throws IOException, InterruptedException;
  }

  public StorageServer(BlobStore store, PinnedBundles pins, BlobFetcher fetcher) {
    this.store = store;
    this.pins = pins;
    this.fetcher = fetcher;
  }

  public void registerMethods(RpcServer server) {
    BlobSender sender = new BlobSender(store, fetcher);
    server.registerStream(
        StorageMethods.GET_BLOBS, (_, request, stream) -> sender.sendBlobs(request, stream));
    server.registerStream(
        StorageMethods.GET_RANGES, (_, request, stream) -> sender.sendRanges(request, stream));
    server.registerMethod(
        StorageMethods.PING,
        (_, _) ->
            StorageStatus.newBuilder()
                .setAvailableBytes(store.getAvailableBytes())
                .setHeadroomBytes(store.getHeadroomBytes())
                .setIncomingBytes(store.getIncomingBytes())
                .setAcceptsOffers(true)
                .build());
    registerHandler(
        server,
        StorageMethods.PUT_BLOBS,
        (_, input) -> receiveBundle(new BufferedInputStream(input)));
    registerHandler(
        server, StorageMethods.FIND_MISSING, (request, _) -> findMissing(request.getDigestsList()));
    registerHandler(server, StorageMethods.REPLICATE, (request, _) -> replicateBundle(request));
    registerHandler(server, StorageMethods.LIST_PINS, (_, _) -> pins.getInventory());
    registerHandler(
        server,
        StorageMethods.UNPIN,
        (garbage, _) -> {
          pins.unpinBundles(garbage);
          return Empty.getDefaultInstance();
        });
  }

  /** Registers a method with one reply. A storage failure reaches the caller with its message. */
  public static <Q extends MessageLite> void registerHandler(
      RpcServer server, StreamMethod<Q> method, ReplyHandler<Q> handler) {
    server.registerStream(
        method,
        (_, request, stream) -> {
          try {
            handler
                .computeReply(request, stream.getInputStream())
                .writeDelimitedTo(stream.getOutputStream());
          } catch (IOException e) {
            throw e instanceof RpcException
                ? e
                : new RpcException(
                    RpcErrorCode.FAILED_PRECONDITION, String.valueOf(e.getMessage()), e);
          }
        });
  }

  private Incarnation receiveBundle(InputStream input) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      while (true) {
        PutFrame frame = BlobFrames.readMessage(input, PutFrame.parser());
        if (frame.hasPin()) {
          return pins.pinBundle(frame.getPin());
        }
        receiveBlob(frame, input, reservation);
      }
    }
  }

  private void receiveBlob(PutFrame header, InputStream input, Reservation reservation)
      throws IOException {

    try (TemporaryFile file = store.createTemporaryFile()) {
      Digest digest =
          header.hasOffer()
              ? fetchOffer(header.getOffer(), input, file)
              : readContent(header, input, file);
      reservation.addBlob(digest);
      store.installBlob(file, digest);
    }
  }

  private Digest readContent(PutFrame header, InputStream input, TemporaryFile file)
      throws IOException {
    try (SpaceClaim claim = store.allocateFile(file, header.getBlobSizeBytes());
        OutputStream output =
            dropWrittenPages(file, Files.newOutputStream(file.path(), StandardOpenOption.WRITE))) {
      return BlobFrames.readBlob(
          header,
          input,
          new ObservedOutputStream(output, (_, _, length) -> claim.recordWrite(length)));
    }
  }

  private Digest fetchOffer(BlobOffer offer, InputStream input, TemporaryFile file)
      throws IOException {
    long sizeBytes = offer.getToken().getSizeBytes();

    try (SpaceClaim claim = store.allocateFile(file, sizeBytes)) {
      Digest actual =
          new StripedDownload(fetcher.getClient(), sizeBytes, file.path(), claim::recordWrite)
              .downloadOffer(offer, dropWrittenPages(file, OutputStream.nullOutputStream()));
      return BlobFrames.verifyTrailer(actual, input);
    }
  }

  /** Keeps a large replica out of the page cache, where it would displace more useful pages. */
  private OutputStream dropWrittenPages(TemporaryFile file, OutputStream output) {
    return new ObservedOutputStream(
        output,
        new WritebackObserver(
            store.getFileAdvisor(), file.path(), FileAdvisor.Advice.WRITE_BACK_AND_DROP));
  }

  private DigestList findMissing(Collection<Digest> digests) throws IOException {
    DigestList.Builder missing = DigestList.newBuilder();
    for (Digest digest : digests) {
      if (!store.verifyBlob(digest)) {
        missing.addDigests(digest);
      }
    }
    return missing.build();
  }

  private Incarnation replicateBundle(ReplicationRequest request)
      throws IOException, InterruptedException {
    Bundle bundle = request.getBundle();
    List<RemoteTree> trees =
        Stream.concat(
                bundle.getEntriesList().stream(),
                bundle.getBlobsList().stream()
                    .map(blob -> FileEntry.newBuilder().setFile(blob).build()))
            .map(entry -> new RemoteTree(entry, request.getSourcesList()))
            .toList();
    try (Reservation reservation = store.createReservation()) {
      fetcher.fetchTrees(trees, reservation);
      // Blobs that were already here may be corrupt, and a receipt must not vouch for those.
      if (findMissing(FileTrees.listBlobs(bundle, store)).getDigestsCount() > 0) {
        fetcher.fetchTrees(trees, reservation);
      }
      return pins.pinBundle(bundle);
    }
  }
}
