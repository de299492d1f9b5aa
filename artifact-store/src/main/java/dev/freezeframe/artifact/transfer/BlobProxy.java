package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.BlobReply;
import dev.freezeframe.protocol.BlobRequest;
import dev.freezeframe.protocol.ByteRange;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ProxiedRange;
import dev.freezeframe.protocol.RangeRequest;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.files.BlobFrames;
import dev.freezeframe.protocol.files.Digests;
import dev.freezeframe.transport.rpc.RpcException;
import dev.freezeframe.transport.rpc.RpcStream;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Forwards the blobs of other workers: ranges of a large one, or small ones from a group of holders
 * on one stream. A task with inputs on thousands of workers thus waits for two rounds of
 * handshakes, and its worker performs only a few dozen.
 */
final class BlobProxy {
  /** Below the number of connections that a worker keeps open. */
  private static final int MAX_GROUP_SIZE = 48;

  private final StorageClient client;

  BlobProxy(StorageClient client) {
    this.client = client;
  }

  /**
   * Returns one batch for each group of holders, whose first member is its proxy, or no batch if
   * the holders are few enough to be asked directly.
   */
  static List<FetchBatch> planBatches(Map<Digest, WorkerAddress> holderByBlob) {
    Map<WorkerAddress, List<Digest>> blobsByHolder =
        holderByBlob.keySet().stream().collect(Collectors.groupingBy(holderByBlob::get));
    if (blobsByHolder.size() <= MAX_GROUP_SIZE) {
      return List.of();
    }
    return blobsByHolder.keySet().stream()
        .sorted(Comparator.comparing(WorkerAddress::getMachine))
        .gather(
            Gatherers.windowFixed(Math.min((int) Math.sqrt(blobsByHolder.size()), MAX_GROUP_SIZE)))
        .map(
            group ->
                new FetchBatch(
                    new FetchSource.Proxy(group.getFirst(), holderByBlob),
                    group.stream().map(blobsByHolder::get).flatMap(List::stream).toList()))
        .toList();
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
    int startIndex = 0;
    for (ProxiedRange range : request.getProxiedRangesList()) {
      List<Digest> digests =
          request.getDigestsList().subList(startIndex, startIndex + range.getDigestCount());
      startIndex += digests.size();
      if (client.isSuspect(range.getHolder())) {
        for (Digest _ : digests) {
          BlobReply.getDefaultInstance().writeDelimitedTo(output);
        }
      } else if (!digests.isEmpty()) {
        forwardFromHolder(range.getHolder(), digests, output);
      }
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

  private void forwardFromHolder(
      WorkerAddress holder, List<Digest> digests, ChunkedOutputStream output) throws IOException {
    try (PeerStream stream =
        client.requestBlobs(holder, BlobRequest.newBuilder().addAllDigests(digests).build())) {
      for (Digest digest : digests) {
        BlobReply reply = stream.readMessage(BlobReply.parser());
        reply.writeDelimitedTo(output);
        if (reply.hasContentFollows()) {
          output.copyFrom(stream.getInput(), digest.getSizeBytes());
        }
      }
    }
  }
}
