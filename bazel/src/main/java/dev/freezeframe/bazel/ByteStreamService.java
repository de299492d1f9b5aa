package dev.freezeframe.bazel;

import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.google.protobuf.UnsafeByteOperations;
import dev.freezeframe.bazel.wire.ByteStreams;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import io.grpc.Status;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The service ByteStream, with zstd. An interrupted write starts again from offset 0. */
final class ByteStreamService {
  private static final int CHUNK_BYTES = 128 << 10;
  private static final String BLOB_PATTERN =
      "(?<kind>blobs|compressed-blobs/zstd)/(?<hash>[^/]*)/(?<size>[0-9]{1,18})";
  private static final Pattern READ_NAME = Pattern.compile("(.*/)?" + BLOB_PATTERN);
  private static final Pattern WRITE_NAME =
      Pattern.compile("(.*?/)??uploads/[^/]+/" + BLOB_PATTERN + "(/.*)?");
  private static final int MAX_NAME_LENGTH = 4096;

  private record Resource(Digest digest, boolean isCompressed) {
    /** Returns the size with which a client learns that the blob is already there. */
    long getExistingSize() {
      return isCompressed ? -1 : digest.getSizeBytes();
    }
  }

  private ByteStreamService() {}

  static void registerMethods(GrpcServices services) {
    services.addMethod("Read", ByteStreams.ReadRequest.parser(), ByteStreamService::readBlob);
    services.addMethod("Write", ByteStreams.WriteRequest.parser(), ByteStreamService::writeBlob);
    services.addMethod(
        "QueryWriteStatus",
        ByteStreams.QueryWriteStatusRequest.parser(),
        ByteStreamService::sendWriteStatus);
  }

  private static Resource parseName(String name, Pattern pattern) {
    Matcher matcher = pattern.matcher(name);
    if (name.length() > MAX_NAME_LENGTH || !matcher.matches()) {
      throw Statuses.createInvalidArgument(
          "resource_name \"" + name + "\" does not name a SHA-256 blob, plain or with zstd");
    }
    return new Resource(
        WireDigests.parseDigest(matcher.group("hash"), Long.parseLong(matcher.group("size"))),
        !matcher.group("kind").equals("blobs"));
  }

  private static void readBlob(GrpcCall<ByteStreams.ReadRequest, ByteStreams.ReadResponse> call)
      throws IOException, InterruptedException {
    ByteStreams.ReadRequest request = call.receiveRequest();
    Resource resource = parseName(request.getResourceName(), READ_NAME);
    long remainingBytes = resource.digest().getSizeBytes() - request.getReadOffset();
    if (request.getReadOffset() < 0 || remainingBytes < 0) {
      throw Status.OUT_OF_RANGE
          .withDescription("read_offset " + request.getReadOffset() + " is outside the blob")
          .asRuntimeException();
    }
    if (request.getReadLimit() < 0 || (request.getReadLimit() > 0 && resource.isCompressed())) {
      throw Statuses.createInvalidArgument("read_limit is negative, or set for a compressed blob");
    }
    try (InputStream content = call.getSession().reader().openBlob(resource.digest());
        OutputStream responses = new BufferedOutputStream(new ResponseWriter(call), CHUNK_BYTES);
        OutputStream output =
            resource.isCompressed() ? new ZstdOutputStreamNoFinalizer(responses, 1) : responses) {
      content.skipNBytes(request.getReadOffset());
      Digests.copyBytes(
          content,
          request.getReadLimit() > 0
              ? Math.min(remainingBytes, request.getReadLimit())
              : remainingBytes,
          output);
    }
  }

  private static void writeBlob(GrpcCall<ByteStreams.WriteRequest, ByteStreams.WriteResponse> call)
      throws IOException, InterruptedException {
    ByteStreams.WriteRequest first = call.receiveRequest();
    Resource resource = parseName(first.getResourceName(), WRITE_NAME);
    long committedBytes = resource.getExistingSize();
    if (!call.getSession().spool().hasBlob(resource.digest())) {
      RequestReader requests = new RequestReader(call, first);
      try (InputStream content =
          resource.isCompressed() ? new ZstdInputStreamNoFinalizer(requests) : requests) {
        call.getSession().spool().addBlob(resource.digest(), content);
      } catch (ZstdIOException e) {
        throw Statuses.createInvalidArgument(
            "the uploaded data is not valid zstd: " + e.getMessage());
      }
      committedBytes = requests.offsetBytes;
    }
    call.sendResponse(
        ByteStreams.WriteResponse.newBuilder().setCommittedSize(committedBytes).build());
  }

  private static void sendWriteStatus(
      GrpcCall<ByteStreams.QueryWriteStatusRequest, ByteStreams.QueryWriteStatusResponse> call)
      throws InterruptedException {
    Resource resource = parseName(call.receiveRequest().getResourceName(), WRITE_NAME);
    boolean isComplete = call.getSession().spool().hasBlob(resource.digest());
    call.sendResponse(
        ByteStreams.QueryWriteStatusResponse.newBuilder()
            .setComplete(isComplete)
            .setCommittedSize(isComplete ? resource.getExistingSize() : 0)
            .build());
  }

  /** The data of a write, which ends at {@code finish_write}. */
  private static final class RequestReader extends InputStream {
    private final GrpcCall<ByteStreams.WriteRequest, ?> call;
    private final String resourceName;
    private InputStream data = InputStream.nullInputStream();
    private boolean isFinished;
    private long offsetBytes;

    RequestReader(GrpcCall<ByteStreams.WriteRequest, ?> call, ByteStreams.WriteRequest first) {
      this.call = call;
      this.resourceName = first.getResourceName();
      acceptRequest(first);
    }

    private void acceptRequest(ByteStreams.WriteRequest request) {
      if (request.getWriteOffset() != offsetBytes) {
        throw Statuses.createInvalidArgument(
            "write_offset is %d, expected %d".formatted(request.getWriteOffset(), offsetBytes));
      }
      if (!request.getResourceName().isEmpty() && !request.getResourceName().equals(resourceName)) {
        throw Statuses.createInvalidArgument("resource_name has changed during the write");
      }
      data = request.getData().newInput();
      offsetBytes += request.getData().size();
      isFinished = request.getFinishWrite();
    }

    @Override
    public int read() throws IOException {
      return awaitData() ? data.read() : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      return awaitData() ? data.read(buffer, offset, length) : -1;
    }

    private boolean awaitData() throws IOException {
      try {
        while (data.available() == 0 && !isFinished) {
          acceptRequest(call.receiveRequest());
        }
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
      return data.available() > 0;
    }
  }

  /** Sends what is written to it as responses. */
  private static final class ResponseWriter extends OutputStream {
    private final GrpcCall<?, ByteStreams.ReadResponse> call;

    ResponseWriter(GrpcCall<?, ByteStreams.ReadResponse> call) {
      this.call = call;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] buffer, int offset, int length) throws IOException {
      try {
        call.sendResponse(
            ByteStreams.ReadResponse.newBuilder()
                .setData(UnsafeByteOperations.unsafeWrap(buffer, offset, length))
                .build());
      } catch (InterruptedException _) {
        throw new InterruptedIOException();
      }
    }
  }
}
