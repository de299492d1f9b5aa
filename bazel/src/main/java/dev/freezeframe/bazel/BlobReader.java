package dev.freezeframe.bazel;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.ClusterConnection;
import dev.freezeframe.client.FollowerConnection;
import dev.freezeframe.client.ResponseStream;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerIdList;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads blobs from the spool, or else from the workers that hold them. Thread-safe. */
final class BlobReader implements BlobSource {
  /** From this size on, a blob passes through a follower instead of the leader. */
  private static final long MIN_BULK_BYTES = 1 << 20;

  /** Applies to an action, a command, a directory and the listing of an output directory. */
  private static final long MAX_MESSAGE_BYTES = 64 << 20;

  private enum Outcome {
    DOWNLOADED,
    MISSING,
    FAILED
  }

  private final ClusterConnection connection;
  private final BlobSpool spool;
  private final InputUploader uploader;

  BlobReader(ClusterConnection connection, BlobSpool spool, InputUploader uploader) {
    this.connection = connection;
    this.spool = spool;
    this.uploader = uploader;
  }

  /** Returns verified content, or throws {@link MissingBlobsException}. */
  InputStream openBlob(Digest digest) throws IOException {
    Optional<InputStream> spooled = spool.openBlob(digest);
    if (spooled.isPresent()) {
      return spooled.get();
    }
    Path file = spool.createFile();
    try {
      downloadBlob(digest, file);
      return Files.newInputStream(file);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  @Override
  public void copyBlob(Digest digest, OutputStream output) throws IOException {
    if (digest.getSizeBytes() > MAX_MESSAGE_BYTES) {
      throw Statuses.createInvalidArgument(
          "message %s exceeds the limit of %d bytes"
              .formatted(WireDigests.formatDigest(digest), MAX_MESSAGE_BYTES));
    }
    try (InputStream content = openBlob(digest)) {
      content.transferTo(output);
    }
  }

  <T> T readMessage(Digest digest, Parser<T> parser, String messageName) throws IOException {
    ByteString content = readContent(digest);
    try {
      return parser.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw Statuses.createInvalidArgument(
          "blob %s is not a valid %s: %s"
              .formatted(WireDigests.formatDigest(digest), messageName, e.getMessage()));
    }
  }

  /** A blob is missing only once every worker that may have it has said so, or is fenced. */
  private void downloadBlob(Digest digest, Path file) throws IOException {
    WorkerRetries retries = new WorkerRetries();
    while (true) {
      List<String> holders =
          WorkerIdList.parseFrom(connection.send(createCall("/v1/blobs/locate", digest)))
              .getWorkersList();
      Set<String> workers = new LinkedHashSet<>(holders);
      workers.addAll(uploader.listHolders(digest));
      boolean mayExist = false;
      for (String worker : workers) {
        Outcome outcome = tryDownload(digest, worker, file);
        if (outcome == Outcome.DOWNLOADED) {
          return;
        }
        mayExist |= outcome == Outcome.FAILED && holders.contains(worker);
      }
      if (!mayExist) {
        uploader.forgetBlob(digest);
        throw new MissingBlobsException(List.of(digest));
      }
      retries.awaitRetry(
          Status.UNAVAILABLE
              .withDescription(
                  "none of the workers %s has sent blob %s"
                      .formatted(holders, WireDigests.formatDigest(digest)))
              .asRuntimeException());
    }
  }

  private Outcome tryDownload(Digest digest, String worker, Path file) throws IOException {
    ApiCall call = createCall("/v1/bulk/blob", digest).withQuery("worker", worker);
    try (FileChannel output = FileChannel.open(file, StandardOpenOption.WRITE)) {
      FollowerConnection.ReplyReader<Outcome> reader =
          reply -> {
            Digests.copyAndVerify(reply, digest, Channels.newOutputStream(output.position(0)));
            // A reply that has been read to its end leaves a reusable connection.
            reply.transferTo(OutputStream.nullOutputStream());
            return Outcome.DOWNLOADED;
          };
      if (digest.getSizeBytes() >= MIN_BULK_BYTES
          && connection.getFollowers().tryCall(call, reader).isPresent()) {
        return Outcome.DOWNLOADED;
      }
      try (ResponseStream reply = connection.openStream(call)) {
        return reader.readReply(reply);
      } catch (ClientException e) {
        if (e.getError().hasCode(ErrorCode.NOT_FOUND)) {
          return Outcome.MISSING;
        }
        if (e.getError().hasCode(ErrorCode.WORKER_UNAVAILABLE)) {
          return Outcome.FAILED;
        }
        throw e;
      } catch (IOException _) {
        return Outcome.FAILED;
      }
    }
  }

  private static ApiCall createCall(String path, Digest digest) {
    return ApiCall.post(path).withBody(MediaTypes.PROTOBUF, digest.toByteArray());
  }
}
