package dev.freezeframe.coordinator.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.google.protobuf.Message;
import dev.freezeframe.protocol.RaftFrame;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.TrafficClass;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives requests from other replicas and moves them off the event loop.
 *
 * <p>Each response is sent as soon as it exists, on the connection of its request, and the leader
 * restores their order. No sequence state survives a reconnect (sofa-jraft pull request 1279).
 */
final class ReplicaRpcServer implements FrameHandler, AutoCloseable {
  static final FrameService SERVICE =
      FrameService.of("raft", TrafficClass.CONSENSUS, NodeRole.COORDINATOR);

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRpcServer.class);
  private static final int MAX_QUEUED_APPENDS = 4096;

  private final RequestHandler handler;
  private final Executor backgroundExecutor;

  /**
   * Keeps pipelined appends in order. An overflow closes the connection, and the leader retries.
   */
  private final ExecutorService appendExecutor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_APPENDS),
          Thread.ofPlatform().name("raft-append").daemon().factory());

  /** Answers one request, at once or later. May block. */
  interface RequestHandler {
    void handleRequest(Message request, RpcRequestClosure responder) throws IOException;
  }

  ReplicaRpcServer(RequestHandler handler, Executor backgroundExecutor) {
    this.handler = handler;
    this.backgroundExecutor = backgroundExecutor;
  }

  /** Returns a closure that passes SOFAJRaft's response or error to {@code responseConsumer}. */
  static RpcRequestClosure createResponder(Consumer<Message> responseConsumer) {
    return new RpcRequestClosure(null) {
      @Override
      public void sendResponse(Message response) {
        responseConsumer.accept(response);
      }
    };
  }

  @Override
  public void onFrame(FrameConnection connection, byte[] bytes) throws IOException {
    RaftFrame frame = RaftFrame.parseFrom(bytes);
    Executor executor =
        frame.getMethod() == RaftFrame.Method.APPEND_ENTRIES ? appendExecutor : backgroundExecutor;
    executor.execute(() -> serveRequest(connection, frame));
  }

  @Override
  public void close() {
    appendExecutor.shutdown();
  }

  private void serveRequest(FrameConnection connection, RaftFrame frame) {
    RpcRequestClosure responder =
        createResponder(
            response ->
                connection.send(
                    RaftMethod.encodeResponse(frame.getCallId(), frame.getMethod(), response)));
    try {
      handler.handleRequest(RaftMethod.decodeRequest(frame), responder);
    } catch (IOException | RuntimeException e) {
      LOGGER
          .atWarn()
          .addKeyValue("method", frame.getMethod())
          .setCause(e)
          .log("Raft request failed");
      responder.run(new Status(RaftError.EINTERNAL, "%s failed", frame.getMethod()));
    }
  }
}
