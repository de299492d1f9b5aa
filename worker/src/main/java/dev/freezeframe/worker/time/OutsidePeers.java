package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.ForeignFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds a socket of a stopped task whose peer goes on running, and can time out. */
final class OutsidePeers {
  private static final int AF_UNIX = 1;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int SO_PEERCRED = 17;
  private static final int IPV4_ADDRESS_BYTES = 16;
  private static final int IPV6_ADDRESS_BYTES = 24;

  private record Connection(int pid, InetSocketAddress local, InetSocketAddress peer) {}

  private record UnixConnection(int pid, int peerPid) {}

  private final List<Connection> connections = new ArrayList<>();
  private final List<UnixConnection> unixConnections = new ArrayList<>();
  private final Set<InetSocketAddress> localAddresses = new HashSet<>();
  private boolean hasUnconnectedSocket;

  /** Returns whether the {@code sockaddr} at {@code address} is an IP address but no loopback. */
  static boolean isRemoteAddress(int threadId, long address) throws IOException {
    try {
      int family = TaskAccess.getMemory().readBytes(threadId, address, Short.BYTES).getShort(0);
      int byteCount = family == AF_INET6 ? IPV6_ADDRESS_BYTES : IPV4_ADDRESS_BYTES;
      return parseAddress(TaskAccess.getMemory().readBytes(threadId, address, byteCount))
          .map(InetSocketAddress::getAddress)
          .filter(host -> !host.isLoopbackAddress() && !host.isAnyLocalAddress())
          .isPresent();
    } catch (ErrnoException _) {
      return false;
    }
  }

  void addSocket(int pid, ForeignFile socket) throws IOException {
    ByteBuffer localAddress;
    try {
      localAddress = socket.readLocalAddress();
    } catch (ErrnoException _) {
      // A socket of the kernel's own interfaces, such as AF_ALG.
      return;
    }
    Optional<InetSocketAddress> local = parseAddress(localAddress);
    local.ifPresent(localAddresses::add);
    Optional<ByteBuffer> peerAddress = socket.findPeerAddress();
    if (peerAddress.isEmpty()) {
      hasUnconnectedSocket = true;
      return;
    }
    Optional<InetSocketAddress> peer = parseAddress(peerAddress.get());
    if (local.isPresent() && peer.isPresent()) {
      connections.add(new Connection(pid, local.get(), peer.get()));
    } else if (localAddress.getShort(0) == AF_UNIX
        // Neither end of a socket pair has a name, and its creator may have exited.
        && Math.max(localAddress.limit(), peerAddress.get().limit()) > Short.BYTES) {
      // A datagram socket, such as that of the system log, has no peer process.
      int peerPid = socket.readSocketOption(SO_PEERCRED).getInt(0);
      if (peerPid != 0) {
        unixConnections.add(new UnixConnection(pid, peerPid));
      }
    }
  }

  /** Returns whether a socket listens, or can be in the middle of connecting. */
  boolean mayGetConnection() {
    return hasUnconnectedSocket;
  }

  /** Describes a connection whose other end belongs neither to {@code pids} nor to the worker. */
  Optional<String> findConnection(Set<Integer> pids) {
    for (Connection connection : connections) {
      InetSocketAddress peer = connection.peer();
      // A connection that the task has yet to accept ends at its listening socket.
      boolean endsAtWildcard =
          peer.getAddress().equals(connection.local().getAddress())
              && localAddresses.stream()
                  .anyMatch(
                      local ->
                          local.getPort() == peer.getPort()
                              && local.getAddress().isAnyLocalAddress());
      if (!localAddresses.contains(peer) && !endsAtWildcard) {
        return Optional.of(
            "%s is connected to %s port %d, outside the task"
                .formatted(
                    TaskAccess.describeProcess(connection.pid()),
                    peer.getAddress().getHostAddress(),
                    peer.getPort()));
      }
    }
    return unixConnections.stream()
        .filter(connection -> !pids.contains(connection.peerPid()))
        .filter(connection -> connection.peerPid() != ProcessHandle.current().pid())
        .findFirst()
        .map(
            connection ->
                "%s is connected to PID %d, outside the task"
                    .formatted(TaskAccess.describeProcess(connection.pid()), connection.peerPid()));
  }

  /** An IPv4-mapped address becomes an IPv4 address. */
  private static Optional<InetSocketAddress> parseAddress(ByteBuffer address) throws IOException {
    int family = address.getShort(0);
    if (family != AF_INET && family != AF_INET6) {
      return Optional.empty();
    }
    byte[] host = new byte[family == AF_INET ? 4 : 16];
    address.get(family == AF_INET ? 4 : 8, host);
    int port = Short.toUnsignedInt(Short.reverseBytes(address.getShort(2)));
    return Optional.of(new InetSocketAddress(InetAddress.getByAddress(host), port));
  }
}
