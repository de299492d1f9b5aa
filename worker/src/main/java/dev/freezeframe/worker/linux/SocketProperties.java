package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;

/**
 * The options of a socket that another process has open.
 *
 * @param networkConnection whether it is an IP socket that does not listen
 * @param peerPid the process at the other end of a Unix socket, or 0
 * @param timeout the greater of {@code SO_RCVTIMEO} and {@code SO_SNDTIMEO}, which is zero for none
 * @param stream whether its type is {@code SOCK_STREAM}
 * @param minReceiveBytes its {@code SO_RCVLOWAT}
 */
public record SocketProperties(
    boolean networkConnection, int peerPid, Duration timeout, boolean stream, int minReceiveBytes) {
  private static final int SOL_SOCKET = 1;
  private static final int SOCK_STREAM = 1;
  private static final int SO_TYPE = 3;
  private static final int SO_PEERCRED = 17;
  private static final int SO_RCVLOWAT = 18;
  private static final int SO_RCVTIMEO = 20;
  private static final int SO_SNDTIMEO = 21;
  private static final int SO_ACCEPTCONN = 30;
  private static final int SO_DOMAIN = 39;
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int MAX_OPTION_BYTES = 16;

  /** Needs the permission to trace {@code pid}. */
  public static SocketProperties readProperties(int pid, int descriptorNumber)
      throws ErrnoException {
    try (Arena arena = Arena.ofConfined();
        var process = new Descriptor(SystemCall.PIDFD_OPEN.invoke(pid));
        var socket =
            new Descriptor(SystemCall.PIDFD_GETFD.invoke(process.getNumber(), descriptorNumber))) {
      int domain = readOption(socket, SO_DOMAIN, arena).get(JAVA_INT, 0);
      return new SocketProperties(
          (domain == AF_INET || domain == AF_INET6)
              && readOption(socket, SO_ACCEPTCONN, arena).get(JAVA_INT, 0) == 0,
          readOption(socket, SO_PEERCRED, arena).get(JAVA_INT, 0),
          Duration.ofMillis(
              Math.max(
                  toMillis(readOption(socket, SO_RCVTIMEO, arena)),
                  toMillis(readOption(socket, SO_SNDTIMEO, arena)))),
          readOption(socket, SO_TYPE, arena).get(JAVA_INT, 0) == SOCK_STREAM,
          readOption(socket, SO_RCVLOWAT, arena).get(JAVA_INT, 0));
    }
  }

  private static MemorySegment readOption(Descriptor socket, int option, Arena arena)
      throws ErrnoException {
    MemorySegment value = arena.allocate(MAX_OPTION_BYTES, Long.BYTES);
    MemorySegment length = arena.allocateFrom(JAVA_INT, MAX_OPTION_BYTES);
    SystemCall.GETSOCKOPT.invoke(
        socket.getNumber(), SOL_SOCKET, option, value.address(), length.address());
    return value;
  }

  private static long toMillis(MemorySegment timeval) {
    return timeval.getAtIndex(JAVA_LONG, 0) * 1000 + timeval.getAtIndex(JAVA_LONG, 1) / 1000;
  }
}
