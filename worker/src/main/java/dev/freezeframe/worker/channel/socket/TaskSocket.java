package dev.freezeframe.worker.channel.socket;

import dev.freezeframe.worker.channel.endpoint.Endpoint;
import dev.freezeframe.worker.channel.endpoint.TaskLimits;
import dev.freezeframe.worker.linux.Descriptor;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening socket of one attempt and its connections. */
public final class TaskSocket implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskSocket.class);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(500);

  private final SocketLoop loop;
  private final Endpoint endpoint;
  private final ServerSocketChannel server;
  private final SelectionKey key;
  private final RequestBudget requestBudget = new RequestBudget();

  /** Confined to the loop's thread. */
  private final Set<SocketConnection> connections = new HashSet<>();

  private TaskSocket(SocketLoop loop, Endpoint endpoint, ServerSocketChannel server)
      throws IOException {
    this.loop = loop;
    this.endpoint = endpoint;
    this.server = server;
    this.key = loop.registerSocket(server);
  }

  /** Creates the socket file {@code name} in {@code directory} and starts accepting. */
  public static TaskSocket listen(SocketLoop loop, Endpoint endpoint, Path directory, String name)
      throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    // A socket address holds 108 bytes, so the directory is named through a descriptor.
    try (Descriptor descriptor = Descriptor.openFile(directory, Descriptor.Access.READ)) {
      server.bind(
          UnixDomainSocketAddress.of(descriptor.getProcPath().resolve(name)),
          TaskLimits.MAX_CONNECTION_COUNT);
      TaskSocket socket = new TaskSocket(loop, endpoint, server);
      loop.execute(socket::startAccepting);
      return socket;
    } catch (IOException e) {
      server.close();
      throw new IOException(
          "cannot listen on " + directory.resolve(name) + ": " + e.getMessage(), e);
    }
  }

  /** Closes the socket and its connections in the background. */
  @Override
  public void close() {
    loop.execute(
        () -> {
          SocketLoop.closeSocket(server);
          List.copyOf(connections).forEach(SocketConnection::close);
        });
  }

  private void startAccepting() {
    if (key.isValid()) {
      key.interestOps(SelectionKey.OP_ACCEPT).attach((Runnable) this::acceptConnection);
    }
  }

  private void acceptConnection() {
    try {
      SocketChannel socket = server.accept();
      if (socket == null) {
        return;
      }
      var connection =
          new SocketConnection(loop, endpoint, socket, requestBudget, connections::remove);
      connections.add(connection);
      if (connections.size() > TaskLimits.MAX_CONNECTION_COUNT) {
        connection.refuseAndClose(
            "the task exceeds the limit of %d connections"
                .formatted(TaskLimits.MAX_CONNECTION_COUNT));
      }
    } catch (IOException e) {
      // The socket stays ready while the process is out of descriptors.
      LOGGER.warn("cannot accept a task connection: {}", e.getMessage());
      key.interestOps(0);
      loop.schedule(ACCEPT_RETRY_DELAY, this::startAccepting);
    }
  }
}
