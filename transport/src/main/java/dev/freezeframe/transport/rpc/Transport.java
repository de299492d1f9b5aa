package dev.freezeframe.transport.rpc;

import dev.freezeframe.transport.FrameConnection;
import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.FrameService;
import dev.freezeframe.transport.NodeAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.TrafficClass;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** One node's connections to other nodes, all with mutual TLS and behind one listening port. */
public interface Transport extends AutoCloseable {
  /** The version of all messages between nodes. Nodes with different versions do not connect. */
  int PROTOCOL_VERSION = 8;

  NodeIdentity getIdentity();

  /** Serves {@code service}, with one handler from {@code handlerFactory} per connection. */
  void registerService(FrameService service, Supplier<FrameHandler> handlerFactory);

  /** Starts accepting connections and returns the bound port. */
  int listen(InetSocketAddress bindAddress) throws IOException;

  /** Starts connecting. Frames can be sent once {@link FrameHandler#onOpen} is called. */
  FrameConnection connect(NodeAddress address, FrameService service, FrameHandler handler);

  /**
   * Keeps a connection open until the result is closed. The handler sees alternating {@code onOpen}
   * and {@code onClosed} calls, each pair with a new connection, and no failed attempts. Closing
   * such a connection causes a reconnect. The result sends on the connection that is open.
   */
  FrameConnection connectPersistently(
      NodeAddress address, FrameService service, FrameHandler handler);

  RpcClient getRpcClient();

  RpcServer getRpcServer();

  /**
   * Returns a control event loop. A worker has only one, so its tasks and the handlers of all
   * {@link TrafficClass#CONTROL} connections run on the same thread.
   */
  ScheduledExecutorService getControlExecutor();

  @Override
  void close();
}
