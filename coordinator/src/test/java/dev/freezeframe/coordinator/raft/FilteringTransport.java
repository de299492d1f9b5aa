package dev.freezeframe.coordinator.raft;

import com.google.protobuf.Message;
import dev.freezeframe.protocol.RaftFrame;
import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.rpc.RpcClient;
import dev.freezeframe.transport.rpc.RpcServer;
import dev.freezeframe.transport.rpc.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** Drops the Raft requests that a test's filter rejects, and closes connections on demand. */
final class FilteringTransport implements Transport {
  /** Takes the receiver's node ID and the request, and returns whether to send it. */
  volatile BiPredicate<String, Message> requestFilter = (_, _) -> true;

  private final Transport delegate;
  private final Set<FrameConnection> openConnections = ConcurrentHashMap.newKeySet();

  FilteringTransport(Transport delegate) {
    this.delegate = delegate;
  }

  void closeOutboundConnections() {
    openConnections.forEach(FrameConnection::close);
  }

  @Override
  public FrameConnection connectPersistently(
      NodeAddress address, FrameService service, FrameHandler handler) {
    return delegate.connectPersistently(
        address,
        service,
        new FrameHandler() {
          @Override
          public void onOpen(FrameConnection connection) {
            openConnections.add(connection);
            handler.onOpen(new FilteringConnection(connection));
          }

          @Override
          public void onFrame(FrameConnection connection, byte[] frame) throws IOException {
            handler.onFrame(connection, frame);
          }

          @Override
          public void onClosed(FrameConnection connection, IOException cause) {
            openConnections.remove(connection);
            handler.onClosed(connection, cause);
          }
        });
  }

  @Override
  public FrameConnection connect(NodeAddress address, FrameService service, FrameHandler handler) {
    return delegate.connect(address, service, handler);
  }

  @Override
  public NodeIdentity getIdentity() {
    return delegate.getIdentity();
  }

  @Override
  public void registerService(FrameService service, Supplier<FrameHandler> handlerFactory) {
    delegate.registerService(service, handlerFactory);
  }

  @Override
  public int listen(InetSocketAddress bindAddress) throws IOException {
    return delegate.listen(bindAddress);
  }

  @Override
  public RpcClient getRpcClient() {
    return delegate.getRpcClient();
  }

  @Override
  public RpcServer getRpcServer() {
    return delegate.getRpcServer();
  }

  @Override
  public ScheduledExecutorService getControlExecutor() {
    return delegate.getControlExecutor();
  }

  @Override
  public void close() {
    delegate.close();
  }

  private final class FilteringConnection implements FrameConnection {
    private final FrameConnection connection;

    FilteringConnection(FrameConnection connection) {
      this.connection = connection;
    }

    @Override
    public boolean send(byte[] frame) {
      try {
        Message request = RaftMethod.decodeRequest(RaftFrame.parseFrom(frame));
        return requestFilter.test(getPeer().nodeId(), request) && connection.send(frame);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public NodeIdentity getPeer() {
      return connection.getPeer();
    }

    @Override
    public boolean isWritable() {
      return connection.isWritable();
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
