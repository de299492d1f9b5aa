package dev.freezeframe.coordinator.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A TCP proxy on loopback in front of one replica, which can stall or drop its traffic. */
final class FaultyProxy implements AutoCloseable {
  enum Mode {
    FORWARD,
    /** Accepts connections and forwards nothing, as a stopped process does. */
    STALL,
    /** Forwards requests and closes the connection instead of forwarding the reply. */
    DROP_REPLIES
  }

  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private volatile Mode mode = Mode.FORWARD;

  FaultyProxy(int serverPort) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(serverPort));
  }

  URI getUri() {
    return URI.create("https://127.0.0.1:" + listener.getLocalPort());
  }

  void setMode(Mode mode) {
    this.mode = mode;
  }

  private void acceptConnections(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        sockets.add(client);
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.startVirtualThread(() -> forwardBytes(client, server, false));
        Thread.startVirtualThread(() -> forwardBytes(server, client, true));
      }
    } catch (IOException expected) {
      // The proxy has been closed.
    }
  }

  private void forwardBytes(Socket source, Socket target, boolean replies) {
    try (source;
        target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      int length;
      while ((length = source.getInputStream().read(buffer)) >= 0
          && !(replies && mode == Mode.DROP_REPLIES)) {
        if (mode != Mode.STALL) {
          target.getOutputStream().write(buffer, 0, length);
        }
      }
    } catch (IOException expected) {
      // The other direction has closed both sockets.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
