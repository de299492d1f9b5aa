package dev.freezeframe.worker.observation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Detects connections to a process that may read files for the task, as sccache and Docker do. */
final class LocalServers {
  private static final int AF_UNIX = 1;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int MAX_ADDRESS_BYTES = 128;
  private static final int DNS_PORT = 53;

  /** The worker, the name services and the system log. */
  private static final List<String> HARMLESS_SOCKET_PREFIXES =
      List.of(
          HostPaths.SANDBOX_ROOT + "/",
          "/dev/log",
          "/run/nscd/",
          "/run/systemd/",
          "/var/lib/sss/",
          "/var/run/nscd/");

  private LocalServers() {}

  /** Checks the arguments of {@code connect}. */
  static void checkConnection(CallArguments arguments) throws IOException {
    int length = Math.clamp(arguments.getInteger(2), 0, MAX_ADDRESS_BYTES);
    byte[] address = new byte[MAX_ADDRESS_BYTES];
    arguments.readBytes(1, length).get(address, 0, length);
    boolean reachesLocalServer =
        switch (ByteBuffer.wrap(address).order(ByteOrder.nativeOrder()).getShort()) {
          case AF_UNIX -> isServerSocket(address, arguments);
          case AF_INET -> isLocalServer(address, Arrays.copyOfRange(address, 4, 8));
          case AF_INET6 -> isLocalServer(address, Arrays.copyOfRange(address, 8, 24));
          default -> false;
        };
    if (reachesLocalServer) {
      throw new UnobservableException("it connects to a server on the worker's machine");
    }
  }

  private static boolean isServerSocket(byte[] address, CallArguments arguments)
      throws IOException {
    String name = new String(address, 2, address.length - 2, UTF_8).split("\0", 2)[0];
    // A name in the abstract namespace starts with NUL.
    Optional<String> path = arguments.resolvePath(CallArguments.AT_FDCWD, name);
    return path.isEmpty()
        || (HARMLESS_SOCKET_PREFIXES.stream().noneMatch(path.get()::startsWith)
            && arguments.root().findVersion(path.get(), /* followsLink= */ true).isPresent());
  }

  /** {@code getaddrinfo} connects to port 0 in order to sort its results. */
  private static boolean isLocalServer(byte[] address, byte[] hostBytes) throws IOException {
    InetAddress host = InetAddress.getByAddress(hostBytes);
    int port = ByteBuffer.wrap(address).getChar(2);
    return (host.isLoopbackAddress() || host.isAnyLocalAddress()) && port != 0 && port != DNS_PORT;
  }
}
