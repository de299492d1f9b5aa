package dev.freezeframe.cli.node;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Holds free loopback ports until nodes listen on them, so concurrent clusters never pick the same.
 *
 * <p>A port is bound without {@code SO_REUSEADDR}, which fails if any other socket has it. The
 * option is set afterwards, which lets the node's listener bind beside the reservation.
 */
final class PortReservations implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final int MIN_PORT = 10_000;

  /**
   * Linux's ephemeral ports start above, and a connection could take one while its node is down.
   */
  private static final int MAX_PORT = 32_000;

  private static final int MAX_ATTEMPT_COUNT = 1_000;

  private final List<SocketChannel> sockets = new ArrayList<>();

  /** Reserves {@code portCount} consecutive ports and returns the first. */
  int reservePorts(int portCount) throws IOException {
    for (int attempt = 1; ; attempt++) {
      int firstPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
      try {
        for (int offset = 0; offset < portCount; offset++) {
          sockets.add(SocketChannel.open());
          sockets
              .getLast()
              .bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), firstPort + offset))
              .setOption(StandardSocketOptions.SO_REUSEADDR, true);
        }
        return firstPort;
      } catch (BindException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw new IOException("no free port from " + MIN_PORT + " to " + MAX_PORT, e);
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
  }
}
