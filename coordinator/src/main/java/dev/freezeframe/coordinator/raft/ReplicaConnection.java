package dev.freezeframe.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.Message;
import dev.freezeframe.protocol.RaftFrame;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.Timeouts;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A persistent connection to one other replica, which matches responses to requests by call ID. */
final class ReplicaConnection implements FrameHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaConnection.class);

  /** After a partition, a new connection works sooner than TCP's retransmission backoff ends. */
  private static final long SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final String replicaId;
  private final Consumer<String> disconnectListener;
  private final Map<Long, CompletableFuture<Message>> pendingCalls = new ConcurrentHashMap<>();
  private final AtomicLong lastCallId = new AtomicLong();
  private volatile @Nullable FrameConnection openConnection;

  /** When the first request since the last response was sent. */
  private volatile OptionalLong silenceStartNanos = OptionalLong.empty();

  ReplicaConnection(String replicaId, Consumer<String> disconnectListener) {
    this.replicaId = replicaId;
    this.disconnectListener = disconnectListener;
  }

  boolean isOpen() {
    return openConnection != null;
  }

  CompletableFuture<Message> sendRequest(Message request, long timeoutMs) {
    long callId = lastCallId.incrementAndGet();
    var response = new CompletableFuture<Message>();
    pendingCalls.put(callId, response);
    try {
      sendFrame(RaftMethod.encodeRequest(callId, request));
    } catch (IOException e) {
      response.completeExceptionally(e);
    }
    Timeouts.Timeout timeout =
        Timeouts.schedule(
            Duration.ofMillis(timeoutMs),
            () -> response.completeExceptionally(new TimeoutException()));
    return response.whenComplete(
        (_, _) -> {
          timeout.cancel();
          pendingCalls.remove(callId);
        });
  }

  @Override
  public void onOpen(FrameConnection connection) {
    LOGGER.atInfo().addKeyValue("replica", replicaId).log("connected to replica");
    silenceStartNanos = OptionalLong.empty();
    openConnection = connection;
  }

  @Override
  public void onFrame(FrameConnection connection, byte[] bytes) throws IOException {
    silenceStartNanos = OptionalLong.empty();
    RaftFrame frame = RaftFrame.parseFrom(bytes);
    CompletableFuture<Message> response = pendingCalls.get(frame.getCallId());
    if (response != null) {
      response.complete(RaftMethod.decodeResponse(frame));
    }
  }

  @Override
  public void onClosed(FrameConnection connection, IOException cause) {
    openConnection = null;
    pendingCalls.values().forEach(response -> response.completeExceptionally(cause));
    disconnectListener.accept(replicaId);
    LOGGER
        .atInfo()
        .addKeyValue("replica", replicaId)
        .addKeyValue("cause", cause.getMessage())
        .log("disconnected from replica");
  }

  private void sendFrame(RaftFrame frame) throws IOException {
    FrameConnection connection = openConnection;
    OptionalLong startNanos = silenceStartNanos;
    if (startNanos.isEmpty()) {
      silenceStartNanos = OptionalLong.of(System.nanoTime());
    } else if (connection != null
        && System.nanoTime() - startNanos.getAsLong() > SILENCE_TIMEOUT_NANOS) {
      connection.close();
    }
    if (connection == null || !connection.send(frame)) {
      throw new IOException("no connection to replica " + replicaId);
    }
  }
}
