package dev.freezeframe.transport.rpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.freezeframe.protocol.RpcOpen;
import dev.freezeframe.transport.FrameBuffer;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.NodeRole;
import dev.freezeframe.transport.TrafficClass;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authorizes incoming streams and runs their handlers. A call is a stream of one response. */
public final class RpcDispatcher implements RpcServer {
  /** Open to every role, since each method lists its own. */
  public static final FrameService SERVICE =
      FrameService.of("rpc", TrafficClass.DATA, NodeRole.values());

  private static final Logger LOGGER = LoggerFactory.getLogger(RpcDispatcher.class);

  private final Map<String, Registration<?>> methods = new ConcurrentHashMap<>();

  @Override
  public <Q extends MessageLite, R extends MessageLite> void registerMethod(
      RpcMethod<Q, R> method, CallHandler<Q, R> handler) {
    addRegistration(
        new StreamMethod<>(method.name(), method.requestParser(), method.allowedRoles()),
        (peer, request, _) -> handler.handleCall(peer, request).toByteArray());
  }

  @Override
  public <Q extends MessageLite> void registerStream(
      StreamMethod<Q> method, StreamHandler<Q> handler) {
    addRegistration(
        method,
        (peer, request, stream) -> {
          handler.handleStream(peer, request, stream);
          return new byte[0];
        });
  }

  private <Q extends MessageLite> void addRegistration(StreamMethod<Q> method, Handler<Q> handler) {
    if (methods.putIfAbsent(method.name(), new Registration<>(method, handler)) != null) {
      throw new IllegalStateException("method '" + method.name() + "' is already registered");
    }
  }

  /** Returns the handler for one accepted connection of {@link #SERVICE}. */
  public FrameHandler createSession() {
    return new ServerSession();
  }

  private void serveStream(NodeIdentity peer, RpcOpen open, MultiplexedStream stream) {
    try {
      Registration<?> registration = methods.get(open.getMethod());
      if (registration == null) {
        throw new RpcException(
            RpcErrorCode.UNKNOWN_METHOD, "method '" + open.getMethod() + "' is not registered");
      }
      stream.finish(registration.invokeHandler(peer, open, stream));
    } catch (RpcException e) {
      stream.abort(e.getCode(), e.getMessage());
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOGGER
          .atWarn()
          .addKeyValue("method", open.getMethod())
          .addKeyValue("peer", peer.nodeId())
          .setCause(e)
          .log("RPC handler failed");
      stream.abort(RpcErrorCode.INTERNAL, open.getMethod() + " failed: " + e);
    } finally {
      stream.close();
    }
  }

  private interface Handler<Q> {
    /** Returns the last bytes of the response. */
    byte[] handleRequest(NodeIdentity peer, Q request, RpcStream stream)
        throws IOException, InterruptedException;
  }

  private record Registration<Q extends MessageLite>(StreamMethod<Q> method, Handler<Q> handler) {
    byte[] invokeHandler(NodeIdentity peer, RpcOpen open, RpcStream stream)
        throws IOException, InterruptedException {
      if (!method.allowedRoles().contains(peer.role())) {
        throw new RpcException(
            RpcErrorCode.PERMISSION_DENIED,
            "role %s may not call '%s'".formatted(peer.role(), method.name()));
      }
      Q request;
      try {
        request = method.requestParser().parseFrom(open.getRequest());
      } catch (InvalidProtocolBufferException e) {
        throw new RpcException(
            RpcErrorCode.INVALID_ARGUMENT, "malformed request for '" + method.name() + "'", e);
      }
      return handler.handleRequest(peer, request, stream);
    }
  }

  private final class ServerSession implements FrameHandler {
    private @Nullable StreamMultiplexer multiplexer;

    @Override
    public void onOpen(FrameConnection connection) {
      multiplexer = new StreamMultiplexer(connection);
    }

    @Override
    public void onFrame(FrameConnection connection, byte[] frame) throws IOException {
      onBulkFrame(connection, FrameBuffer.wrapArray(frame));
    }

    @Override
    public void onBulkFrame(FrameConnection connection, FrameBuffer buffer) throws IOException {
      StreamMultiplexer streams = requireNonNull(multiplexer);
      RpcFrame frame = RpcFrame.decode(buffer);
      if (frame.type() != RpcFrame.OPEN) {
        streams.dispatchFrame(frame);
        return;
      }
      RpcOpen open = RpcOpen.parseFrom(frame.getPayload());
      buffer.releaseMemory();
      Duration idleTimeout = Duration.ofMillis(open.getIdleTimeoutMs());
      MultiplexedStream stream =
          streams.addStream(
              frame.streamId(), WaitTimeout.forEachWait(open.getMethod(), idleTimeout));
      if (streams.getStreamCount() > StreamMultiplexer.MAX_STREAM_COUNT) {
        stream.abort(
            RpcErrorCode.RESOURCE_EXHAUSTED,
            "more than " + StreamMultiplexer.MAX_STREAM_COUNT + " concurrent calls from one node");
      } else {
        Thread.startVirtualThread(() -> serveStream(connection.getPeer(), open, stream));
      }
    }

    @Override
    public void onWritable(FrameConnection connection) {
      requireNonNull(multiplexer).signalNextWriter();
    }

    @Override
    public void onClosed(FrameConnection connection, IOException cause) {
      requireNonNull(multiplexer).failAllStreams(cause);
    }
  }
}
