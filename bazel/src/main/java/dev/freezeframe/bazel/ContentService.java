package dev.freezeframe.bazel;

import dev.freezeframe.bazel.wire.Reapi;
import dev.freezeframe.protocol.Digest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** The services Capabilities and ContentAddressableStorage. */
final class ContentService {
  /** Leaves room for the digests below the 4 MiB that clients accept by default. */
  static final long MAX_BATCH_BYTES = 3 << 20;

  private static final int MAX_BATCH_BLOB_COUNT = 10_000;
  private static final int MAX_TREE_DIRECTORY_COUNT = 1_000_000;
  private static final int SHA256 = 1;
  private static final int ZSTD = 1;
  private static final int ABSOLUTE_SYMLINKS_ALLOWED = 2;

  private ContentService() {}

  static void registerMethods(GrpcServices services) {
    services.addMethod(
        "GetCapabilities", Reapi.GetCapabilitiesRequest.parser(), ContentService::sendCapabilities);
    services.addMethod(
        "FindMissingBlobs",
        Reapi.FindMissingBlobsRequest.parser(),
        ContentService::findMissingBlobs);
    services.addMethod(
        "BatchUpdateBlobs", Reapi.BatchUpdateBlobsRequest.parser(), ContentService::updateBlobs);
    services.addMethod(
        "BatchReadBlobs", Reapi.BatchReadBlobsRequest.parser(), ContentService::readBlobs);
    services.addMethod("GetTree", Reapi.GetTreeRequest.parser(), ContentService::sendTree);
  }

  private static void sendCapabilities(
      GrpcCall<Reapi.GetCapabilitiesRequest, Reapi.ServerCapabilities> call)
      throws InterruptedException {
    call.receiveRequest();
    Reapi.ServerCapabilities.Builder capabilities = Reapi.ServerCapabilities.newBuilder();
    capabilities.getLowApiVersionBuilder().setMajor(2);
    capabilities.getHighApiVersionBuilder().setMajor(2).setMinor(3);
    capabilities
        .getCacheCapabilitiesBuilder()
        .addDigestFunction(SHA256)
        .setMaxBatchTotalSizeBytes(MAX_BATCH_BYTES)
        .setSymlinkAbsolutePathStrategy(ABSOLUTE_SYMLINKS_ALLOWED)
        .addSupportedCompressors(ZSTD);
    capabilities.getExecutionCapabilitiesBuilder().setDigestFunction(SHA256).setExecEnabled(true);
    call.sendResponse(capabilities.build());
  }

  private static void findMissingBlobs(
      GrpcCall<Reapi.FindMissingBlobsRequest, Reapi.FindMissingBlobsResponse> call)
      throws IOException, InterruptedException {
    List<Digest> digests =
        call.receiveRequest().getBlobDigestsList().stream().map(WireDigests::parseDigest).toList();
    Reapi.FindMissingBlobsResponse.Builder response = Reapi.FindMissingBlobsResponse.newBuilder();
    for (Digest digest : call.getSession().uploader().findMissingBlobs(digests)) {
      response.addMissingBlobDigests(WireDigests.toMessage(digest));
    }
    call.sendResponse(response.build());
  }

  private static void updateBlobs(
      GrpcCall<Reapi.BatchUpdateBlobsRequest, Reapi.BatchUpdateBlobsResponse> call)
      throws InterruptedException {
    List<Reapi.BatchUpdateBlobsRequest.Request> requests = call.receiveRequest().getRequestsList();
    checkBatchSize(requests.stream().map(request -> (long) request.getData().size()).toList());
    Reapi.BatchUpdateBlobsResponse.Builder response = Reapi.BatchUpdateBlobsResponse.newBuilder();
    for (Reapi.BatchUpdateBlobsRequest.Request request : requests) {
      Status status = Status.OK;
      try {
        call.getSession()
            .spool()
            .addBlob(WireDigests.parseDigest(request.getDigest()), request.getData().newInput());
      } catch (IOException | StatusRuntimeException e) {
        status = Statuses.translateFailure(e);
      }
      response
          .addResponsesBuilder()
          .setDigest(request.getDigest())
          .setStatus(Statuses.toMessage(status));
    }
    call.sendResponse(response.build());
  }

  private static void readBlobs(
      GrpcCall<Reapi.BatchReadBlobsRequest, Reapi.BatchReadBlobsResponse> call)
      throws InterruptedException {
    List<Reapi.Digest> digests = call.receiveRequest().getDigestsList();
    checkBatchSize(digests.stream().map(Reapi.Digest::getSizeBytes).toList());
    Reapi.BatchReadBlobsResponse.Builder response = Reapi.BatchReadBlobsResponse.newBuilder();
    for (Reapi.Digest digest : digests) {
      var blob = response.addResponsesBuilder().setDigest(digest);
      Status status = Status.OK;
      try {
        blob.setData(call.getSession().reader().readContent(WireDigests.parseDigest(digest)));
      } catch (IOException | StatusRuntimeException e) {
        status = Statuses.translateFailure(e);
      }
      blob.setStatus(Statuses.toMessage(status));
    }
    call.sendResponse(response.build());
  }

  private static void checkBatchSize(List<Long> sizes) {
    if (sizes.size() > MAX_BATCH_BLOB_COUNT
        || sizes.stream().mapToLong(size -> Math.clamp(size, 0, MAX_BATCH_BYTES + 1)).sum()
            > MAX_BATCH_BYTES) {
      throw Statuses.createInvalidArgument(
          "a batch has at most %d blobs and %d bytes"
              .formatted(MAX_BATCH_BLOB_COUNT, MAX_BATCH_BYTES));
    }
  }

  /** A page token is the number of directories that precede the page in breadth-first order. */
  private static void sendTree(GrpcCall<Reapi.GetTreeRequest, Reapi.GetTreeResponse> call)
      throws IOException, InterruptedException {
    Reapi.GetTreeRequest request = call.receiveRequest();
    if (!request.getPageToken().matches("[0-9]{0,9}") || request.getPageSize() < 0) {
      throw Statuses.createInvalidArgument("page_token or page_size is invalid");
    }
    int skippedCount = Integer.parseInt("0" + request.getPageToken());
    Digest root = WireDigests.parseDigest(request.getRootDigest());
    Set<Digest> visited = new HashSet<>(List.of(root));
    Queue<Digest> pending = new ArrayDeque<>(visited);
    Reapi.GetTreeResponse.Builder page = Reapi.GetTreeResponse.newBuilder();
    long pageBytes = 0;
    for (int index = 0; !pending.isEmpty(); index++) {
      Digest digest = pending.remove();
      Reapi.Directory directory;
      try {
        directory =
            call.getSession().reader().readMessage(digest, Reapi.Directory.parser(), "Directory");
      } catch (MissingBlobsException e) {
        if (index == 0) {
          throw e;
        }
        continue;
      }
      directory.getDirectoriesList().stream()
          .map(child -> WireDigests.parseDigest(child.getDigest()))
          .filter(visited::add)
          .forEach(pending::add);
      if (visited.size() > MAX_TREE_DIRECTORY_COUNT) {
        throw Statuses.createInvalidArgument(
            "the tree has more than " + MAX_TREE_DIRECTORY_COUNT + " directories");
      }
      if (index < skippedCount) {
        continue;
      }
      if (page.getDirectoriesCount() > 0
          && (page.getDirectoriesCount() == request.getPageSize()
              || pageBytes + digest.getSizeBytes() > MAX_BATCH_BYTES)) {
        call.sendResponse(page.setNextPageToken(Integer.toString(index)).build());
        page.clear();
        pageBytes = 0;
      }
      page.addDirectories(directory);
      pageBytes += digest.getSizeBytes();
    }
    call.sendResponse(page.build());
  }
}
