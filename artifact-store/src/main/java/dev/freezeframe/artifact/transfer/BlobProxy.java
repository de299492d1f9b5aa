package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BlobReply;
import dev.freezeframe.protocol.BlobRequest;
import dev.freezeframe.protocol.ByteRange;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ProxiedRange;
import dev.freezeframe.protocol.RangeRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Collectors;

/**
 * Forwards the blobs of other workers: ranges of a large one, or small ones from a group of holders
 * on one stream. A task with inputs on thousands of workers thus waits for two rounds of
 * handshakes, and its worker performs only a few dozen.
 */
final class BlobProxy {
  // Bound what has been requested from later holders while one is being forwarded.
  private static final int MAX_PIPELINED_REQUESTS = 16;
  private static final long MAX_PIPELINED_BYTES = 4 << 20;

  /** {@code stream} is empty if the holder is unreachable. */
  private record HolderRequest(List<Digest> digests, Optional<PeerStream> stream) {}

  private final StorageClient client;

  BlobProxy(StorageClient client) {
    this.client = client;
  }

  /** Makes the proxy of {@code batch} connect to its holders while the batch waits for a stream. */
  static void prepareConnections(
      StorageClient client, FetchBatch batch, Map<Digest, WorkerAddress> holderByBlob) {
    BlobRequest.Builder request = BlobRequest.newBuilder();
    batch.digests().stream()
        .map(holderByBlob::get)
        .distinct()
        .forEach(holder -> request.addProxiedRanges(ProxiedRange.newBuilder().setHolder(holder)));
    try {
      client.requestBlobs(batch.source().worker(), request.build()).close();
    } catch (RpcException _) {
      // The request for the blobs fails in the same way, and is handled there.
    }
  }

  /** Describes {@code digests}, in which those of one holder are consecutive. */
  static List<ProxiedRange> listRanges(Collection<Digest> digests, FetchSource.Proxy proxy) {
    return digests.stream()
        .collect(
            Collectors.groupingBy(
                proxy.holderByBlob()::get, LinkedHashMap::new, Collectors.summingInt(_ -> 1)))
        .entrySet()
        .stream()
        .map(
            range ->
                ProxiedRange.newBuilder()
                    .setHolder(range.getKey())
                    .setDigestCount(range.getValue())
                    .build())
        .toList();
  }

  /** Reports the blobs of an unreachable holder as missing. Nothing is stored or verified here. */
  void forwardBlobs(BlobRequest request, ChunkedOutputStream output)
      throws IOException, InterruptedException {
    client.connectToWorkers(
        request.getProxiedRangesList().stream().map(ProxiedRange::getHolder).toList());
    Queue<HolderRequest> pipeline = new ArrayDeque<>();
    try {
      int startIndex = 0;
      long pipelinedBytes = 0;
      for (ProxiedRange range : request.getProxiedRangesList()) {
        List<Digest> digests =
            request.getDigestsList().subList(startIndex, startIndex + range.getDigestCount());
        startIndex += digests.size();
        pipeline.add(startRequest(range.getHolder(), digests));
        pipelinedBytes += FetchBatch.sumSizes(digests);
        while (pipeline.size() > MAX_PIPELINED_REQUESTS || pipelinedBytes > MAX_PIPELINED_BYTES) {
          pipelinedBytes -= FetchBatch.sumSizes(pipeline.element().digests());
          forwardReplies(pipeline.remove(), output);
        }
      }
      while (!pipeline.isEmpty()) {
        forwardReplies(pipeline.remove(), output);
      }
    } finally {
      pipeline.forEach(pending -> pending.stream().ifPresent(PeerStream::close));
    }
  }

  /** Connects {@code caller} to the worker that {@code request} names, until either end closes. */
  void forwardRanges(RangeRequest request, RpcStream caller) throws IOException {
    var route =
        new RangeRoute(request.getForwardTo(), 0, request.toBuilder().clearForwardTo().build());
    byte[] buffer = Digests.CHUNK_BUFFERS.acquireArray();
    try (PeerStream source = client.requestRanges(route)) {
      Thread.startVirtualThread(() -> forwardRequests(caller, source));
      for (int count = source.getInput().read(buffer);
          count >= 0;
          count = source.getInput().read(buffer)) {
        caller.getOutputStream().write(buffer, 0, count);
      }
    } finally {
      Digests.CHUNK_BUFFERS.releaseArray(buffer);
    }
  }

  private static void forwardRequests(RpcStream caller, PeerStream source) {
    try (source) {
      while (true) {
        BlobFrames.readMessage(caller.getInputStream(), ByteRange.parser())
            .writeDelimitedTo(source.getOutput());
        source.getOutput().flush();
      }
    } catch (IOException _) {
      // Closing the source ends the other direction too.
    }
  }

  private HolderRequest startRequest(WorkerAddress holder, List<Digest> digests)
      throws RpcException {
    return new HolderRequest(
        digests,
        digests.isEmpty() || client.isSuspect(holder)
            ? Optional.empty()
            : Optional.of(
                client.requestBlobs(
                    holder, BlobRequest.newBuilder().addAllDigests(digests).build())));
  }

  private static void forwardReplies(HolderRequest request, ChunkedOutputStream output)
      throws IOException {
    if (request.stream().isEmpty()) {
      for (Digest _ : request.digests()) {
        BlobReply.getDefaultInstance().writeDelimitedTo(output);
      }
      return;
    }
    try (PeerStream stream = request.stream().get()) {
      for (Digest digest : request.digests()) {
        BlobReply reply = stream.readMessage(BlobReply.parser());
        reply.writeDelimitedTo(output);
        if (reply.hasContentFollows()) {
          output.copyFrom(stream.getInput(), digest.getSizeBytes());
        }
      }
    }
  }
}
