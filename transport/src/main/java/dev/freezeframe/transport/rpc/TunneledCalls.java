package dev.freezeframe.transport.rpc;

import dev.freezeframe.transport.FrameHandler;
import dev.freezeframe.transport.NodeAddress;
import java.util.function.Consumer;

/**
 * The calls to a node that travel inside a persistent connection. While that connection is closed,
 * new calls wait for the next one and open none of their own.
 */
public final class TunneledCalls implements SessionOwner, AutoCloseable {
  private final NodeAddress address;
  private final Consumer<TunneledCalls> closeListener;
  private volatile ClientSession session;

  TunneledCalls(NodeAddress address, Consumer<TunneledCalls> closeListener) {
    this.address = address;
    this.closeListener = closeListener;
    session = new ClientSession(this, address);
  }

  /** Returns the handler for the next tunnel, once the previous one has reported its close. */
  public FrameHandler getHandler() {
    return session;
  }

  ClientSession getSession() {
    return session;
  }

  @Override
  public void scheduleIdleCheck(Runnable check) {}

  @Override
  public void removeSession(ClientSession closedSession) {
    session = new ClientSession(this, address);
  }

  /** Makes later calls to the node use a pooled connection. */
  @Override
  public void close() {
    closeListener.accept(this);
  }
}
