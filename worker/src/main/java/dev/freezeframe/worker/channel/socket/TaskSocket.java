package dev.freezeframe.worker.channel.socket;

import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening socket of one attempt and its connections. */
public final class TaskSocket implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskSocket.class);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(500);

  private final SocketPool pool;
  private final SocketPool.Listener listener;
  private final Path file;
  private final SocketLoop loop;
  private final Endpoint endpoint;
  private final ServerSocketChannel server;
  private final SelectionKey key;
  private final RequestBudget requestBudget = new RequestBudget();

  /** Confined to the loop's thread. */
  private final Set<SocketConnection> connections = new HashSet<>();

  /** Confined to the loop's thread. Once it is false, the key may belong to another attempt. */
  private boolean isServing = true;

  private boolean hasWaitedForBudget;

  /** Set by whichever of {@link #close} and {@link #returnToPool} comes first. */
  private final AtomicBoolean released = new AtomicBoolean();

  private TaskSocket(SocketPool pool, Endpoint endpoint, Path file) throws IOException {
    this.pool = pool;
    this.file = file;
    this.endpoint = endpoint;
    loop = pool.getLoop();
    listener = pool.acquireListener(file);
    server = listener.server();
    key = listener.key();
  }

  /** Puts a socket at {@code file} and starts accepting. */
  public static TaskSocket listen(SocketPool pool, Endpoint endpoint, Path file)
      throws IOException {
    TaskSocket socket = new TaskSocket(pool, endpoint, file);
    pool.getLoop().execute(socket::startAccepting);
    return socket;
  }

  /** Closes the connections and accepts no further one. Must be called on the loop's thread. */
  public void stopServing() {
    if (isServing && key.isValid()) {
      key.interestOps(0).attach(null);
      closePendingConnection();
    }
    isServing = false;
    List.copyOf(connections).forEach(SocketConnection::close);
  }

  /** Must follow {@link #stopServing}, once no process can be connecting. Blocks on file I/O. */
  public void returnToPool() {
    if (!released.getAndSet(true)) {
      pool.releaseListener(listener, file);
    }
  }

  /** Closes the socket and its connections in the background. */
  @Override
  public void close() {
    if (!released.getAndSet(true)) {
      loop.execute(
          () -> {
            stopServing();
            SocketLoop.closeSocket(server);
          });
    }
  }

  /** A process can connect and give up while the worker is stalled. */
  private void closePendingConnection() {
    try (SocketChannel pending = server.accept()) {
      if (pending != null) {
        endpoint.reportAbandonedCall();
      }
    } catch (IOException _) {
      endpoint.reportAbandonedCall();
    }
  }

  private void startAccepting() {
    if (isServing && key.isValid()) {
      key.interestOps(SelectionKey.OP_ACCEPT).attach((Runnable) this::acceptConnection);
    }
  }

  private void acceptConnection() {
    if (!pool.getConnectionBudget().tryAcquireConnection(this)) {
      if (!hasWaitedForBudget) {
        hasWaitedForBudget = true;
        LOGGER.warn(
            "attempt {} waits for a further connection, because other tasks hold the worker's descriptors; raise its RLIMIT_NOFILE",
            Identifiers.toBundleId(endpoint.getAttempt()));
      }
      postponeAccepting();
      return;
    }
    try {
      SocketChannel socket = server.accept();
      if (socket == null) {
        pool.getConnectionBudget().releaseConnection(this);
        return;
      }
      var connection =
          new SocketConnection(loop, endpoint, socket, requestBudget, this::removeConnection);
      connections.add(connection);
      if (connections.size() > TaskLimits.MAX_CONNECTION_COUNT) {
        connection.refuseAndClose(
            "the task exceeds the limit of %d connections"
                .formatted(TaskLimits.MAX_CONNECTION_COUNT));
      }
    } catch (IOException e) {
      // The socket stays ready while the process is out of descriptors.
      LOGGER.warn("cannot accept a task connection: {}", e.getMessage());
      pool.getConnectionBudget().releaseConnection(this);
      postponeAccepting();
    }
  }

  private void removeConnection(SocketConnection connection) {
    connections.remove(connection);
    pool.getConnectionBudget().releaseConnection(this);
  }

  private void postponeAccepting() {
    key.interestOps(0);
    loop.schedule(ACCEPT_RETRY_DELAY, this::startAccepting);
  }
}
