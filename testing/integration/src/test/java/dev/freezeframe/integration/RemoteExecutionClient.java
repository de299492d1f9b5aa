package dev.freezeframe.integration;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.freezeframe.bazel.wire.ByteStreams;
import dev.freezeframe.bazel.wire.Operations.Operation;
import dev.freezeframe.bazel.wire.Reapi;
import dev.freezeframe.files.Digests;
import dev.freezeframe.fixture.Polling;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A minimal client of the Remote Execution API. Each one is an invocation of its own. */
final class RemoteExecutionClient {
  private static final String PACKAGE = "build.bazel.remote.execution.v2.";
  static final String CAPABILITIES = PACKAGE + "Capabilities/GetCapabilities";
  static final String STORAGE = PACKAGE + "ContentAddressableStorage/";
  static final String ACTION_CACHE = PACKAGE + "ActionCache/";
  static final String EXECUTION = PACKAGE + "Execution/";
  static final String BYTE_STREAM = "google.bytestream.ByteStream/";

  private static final MethodDescriptor.Marshaller<ByteString> MARSHALLER =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(ByteString message) {
          return message.newInput();
        }

        @Override
        public ByteString parse(InputStream stream) {
          try {
            return ByteString.readFrom(stream);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  /** A call in progress. */
  static final class Call extends ClientCall.Listener<ByteString> {
    private final ClientCall<ByteString, ByteString> call;
    private final List<ByteString> responses = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Status> status = new CompletableFuture<>();

    private Call(ClientCall<ByteString, ByteString> call) {
      this.call = call;
    }

    @Override
    public void onMessage(ByteString message) {
      responses.add(message);
    }

    @Override
    public void onClose(Status endStatus, Metadata trailers) {
      status.complete(endStatus);
    }

    boolean isDone() {
      return status.isDone();
    }

    Status awaitStatus() {
      return status.orTimeout(Polling.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }

    List<ByteString> awaitResponses() {
      if (!awaitStatus().isOk()) {
        throw awaitStatus().asRuntimeException();
      }
      return responses;
    }

    <T> T awaitResponse(Parser<T> parser) throws IOException {
      return parser.parseFrom(awaitResponses().getLast());
    }

    Reapi.ExecuteResponse awaitExecution() throws IOException {
      return awaitResponse(Operation.parser()).getResponse().unpack(Reapi.ExecuteResponse.class);
    }

    /** Breaks the stream of an execution, and returns the name of its operation. */
    String abandonOperation() throws IOException {
      Polling.waitUntil("the first update of the operation", () -> !responses.isEmpty());
      call.cancel("abandoned by the test", null);
      return Operation.parseFrom(responses.getFirst()).getName();
    }
  }

  private final ManagedChannel channel;
  private final String token;
  private final String invocationId = UUID.randomUUID().toString();

  RemoteExecutionClient(ManagedChannel channel, String token) {
    this.channel = channel;
    this.token = token;
  }

  String getInvocationId() {
    return invocationId;
  }

  Call startCall(String method, MessageLite... requests) {
    Call call =
        new Call(
            channel.newCall(
                MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
                    .setFullMethodName(method)
                    .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                    .build(),
                CallOptions.DEFAULT));
    Metadata headers = new Metadata();
    if (!token.isEmpty()) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    }
    headers.put(
        Metadata.Key.of(PACKAGE + "requestmetadata-bin", Metadata.BINARY_BYTE_MARSHALLER),
        Reapi.RequestMetadata.newBuilder()
            .setToolInvocationId(invocationId)
            .setTargetId("//lib:core")
            .setActionMnemonic("Run")
            .build()
            .toByteArray());
    call.call.start(call, headers);
    call.call.request(Integer.MAX_VALUE);
    Stream.of(requests).forEach(request -> call.call.sendMessage(request.toByteString()));
    call.call.halfClose();
    return call;
  }

  static Reapi.Digest computeDigest(ByteString content) {
    return Reapi.Digest.newBuilder()
        .setHash(Digests.toHex(Digests.computeDigest(content)))
        .setSizeBytes(content.size())
        .build();
  }

  static String formatDigest(Reapi.Digest digest) {
    return digest.getHash() + "/" + digest.getSizeBytes();
  }

  static ByteStreams.WriteRequest.Builder createWrite(
      String kind, Reapi.Digest digest, ByteString data) {
    return ByteStreams.WriteRequest.newBuilder()
        .setResourceName(
            "main/uploads/" + UUID.randomUUID() + "/" + kind + "/" + formatDigest(digest))
        .setData(data)
        .setFinishWrite(true);
  }

  Reapi.Digest uploadBlob(ByteString content) {
    Reapi.Digest digest = computeDigest(content);
    startCall(BYTE_STREAM + "Write", createWrite("blobs", digest, content).build())
        .awaitResponses();
    return digest;
  }

  Reapi.Digest uploadMessage(MessageLite.Builder message) {
    return uploadBlob(message.build().toByteString());
  }

  ByteString readResource(ByteStreams.ReadRequest.Builder request) throws IOException {
    ByteString content = ByteString.EMPTY;
    for (ByteString response : startCall(BYTE_STREAM + "Read", request.build()).awaitResponses()) {
      content = content.concat(ByteStreams.ReadResponse.parseFrom(response).getData());
    }
    return content;
  }

  ByteString readBlob(Reapi.Digest digest) throws IOException {
    return readResource(
        ByteStreams.ReadRequest.newBuilder().setResourceName("blobs/" + formatDigest(digest)));
  }

  String readFirstOutput(Reapi.ExecuteResponse response) throws IOException {
    return readBlob(response.getResult().getOutputFiles(0).getDigest()).toStringUtf8();
  }

  boolean isMissing(Reapi.Digest digest) throws IOException {
    return startCall(
                STORAGE + "FindMissingBlobs",
                Reapi.FindMissingBlobsRequest.newBuilder().addBlobDigests(digest).build())
            .awaitResponse(Reapi.FindMissingBlobsResponse.parser())
            .getMissingBlobDigestsCount()
        > 0;
  }

  /** Returns an action whose digest has not been uploaded, unlike its command and input root. */
  Reapi.Action.Builder createAction(
      Reapi.Command.Builder command, Reapi.Directory.Builder inputRoot) {
    return Reapi.Action.newBuilder()
        .setCommandDigest(uploadMessage(command))
        .setInputRootDigest(uploadMessage(inputRoot));
  }

  Call startExecution(Reapi.Action.Builder action) {
    return startCall(
        EXECUTION + "Execute",
        Reapi.ExecuteRequest.newBuilder().setActionDigest(uploadMessage(action)).build());
  }

  Reapi.ExecuteResponse executeAction(Reapi.Action.Builder action) throws IOException {
    return startExecution(action).awaitExecution();
  }

  Call lookUpAction(Reapi.Action.Builder action) {
    return startCall(
        ACTION_CACHE + "GetActionResult",
        Reapi.GetActionResultRequest.newBuilder()
            .setActionDigest(computeDigest(action.build().toByteString()))
            .build());
  }
}
