package dev.freezeframe.bazel;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.freezeframe.bazel.wire.Reapi;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One gRPC call, for a handler that blocks on a thread of its own. */
final class GrpcCall<Q, R extends MessageLite> {
  private final ServerCall<byte[], byte[]> call;
  private final Parser<Q> parser;
  private final Reapi.RequestMetadata metadata;
  private final Session session;
  private final Events events;
  private boolean hasSentHeaders;

  /** Passes the events of a call from the transport's thread to that of the handler. */
  static final class Events extends ServerCall.Listener<byte[]> {
    /** An empty element ends the requests. */
    private final BlockingQueue<Optional<byte[]>> requests = new LinkedBlockingQueue<>();

    private final Semaphore readiness = new Semaphore(0);
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

    boolean isCancelled() {
      return cancellation.isDone();
    }

    @Override
    public void onMessage(byte[] message) {
      requests.add(Optional.of(message));
    }

    @Override
    public void onHalfClose() {
      requests.add(Optional.empty());
    }

    @Override
    public void onReady() {
      readiness.release();
    }

    @Override
    public void onCancel() {
      cancellation.complete(true);
      onHalfClose();
      onReady();
    }

    /** The transport has closed the call itself, as it does for an oversized message. */
    @Override
    public void onComplete() {
      onCancel();
    }
  }

  GrpcCall(
      ServerCall<byte[], byte[]> call,
      Events events,
      Parser<Q> parser,
      Reapi.RequestMetadata metadata,
      Session session) {
    this.call = call;
    this.events = events;
    this.parser = parser;
    this.metadata = metadata;
    this.session = session;
  }

  Reapi.RequestMetadata getMetadata() {
    return metadata;
  }

  Session getSession() {
    return session;
  }

  /** Returns the next request, and refuses the call if the client sends none. */
  Q receiveRequest() throws InterruptedException {
    call.request(1);
    Optional<byte[]> message = events.requests.take();
    checkNotCancelled();
    try {
      return parser.parseFrom(
          message.orElseThrow(
              () -> Statuses.createInvalidArgument("the call ended before its last request")));
    } catch (InvalidProtocolBufferException e) {
      throw Statuses.createInvalidArgument("the request is malformed: " + e.getMessage());
    }
  }

  /** Waits while the client has not consumed the earlier responses. */
  void sendResponse(R response) throws InterruptedException {
    if (!hasSentHeaders) {
      hasSentHeaders = true;
      call.sendHeaders(new Metadata());
    } else {
      while (!call.isReady()) {
        checkNotCancelled();
        events.readiness.acquire();
      }
    }
    checkNotCancelled();
    call.sendMessage(response.toByteArray());
  }

  /** Returns once {@code future} has completed or {@code timeout} has passed. */
  void awaitCompletion(CompletableFuture<?> future, Duration timeout) throws InterruptedException {
    CompletableFuture<Object> first = CompletableFuture.anyOf(future, events.cancellation);
    try {
      first.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      first.cancel(false);
    }
    checkNotCancelled();
  }

  private void checkNotCancelled() {
    if (events.isCancelled()) {
      throw Status.CANCELLED.asRuntimeException();
    }
  }
}
