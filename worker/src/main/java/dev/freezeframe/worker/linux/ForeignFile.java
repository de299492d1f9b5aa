package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/** The worker's duplicate of a descriptor of a process that it may trace. */
public record ForeignFile(Descriptor descriptor) implements AutoCloseable {
  public static final boolean SUPPORTS_THREADS = KernelVersion.isAtLeast("6.9");

  private static final int PIDFD_THREAD = 0x80;
  private static final int SOL_SOCKET = 1;
  private static final int MAX_VALUE_BYTES = 128;
  private static final int POLLRDHUP = 0x2000;
  private static final int TFD_TIMER_ABSTIME = 1;

  /**
   * Before Linux 6.9, this fails if the main thread of {@code pid} has exited.
   *
   * @param threadId any live thread of the process
   */
  public static ForeignFile duplicateFile(int pid, int threadId, int descriptorNumber)
      throws ErrnoException {
    try (var process =
        new Descriptor(
            SUPPORTS_THREADS
                ? SystemCall.PIDFD_OPEN.invoke(threadId, PIDFD_THREAD)
                : SystemCall.PIDFD_OPEN.invoke(pid))) {
      return new ForeignFile(
          new Descriptor(SystemCall.PIDFD_GETFD.invoke(process.getNumber(), descriptorNumber)));
    }
  }

  /** Returns the value of a {@code SOL_SOCKET} option. */
  public ByteBuffer readSocketOption(int option) throws ErrnoException {
    return readValue(SystemCall.GETSOCKOPT, SOL_SOCKET, option);
  }

  /** Returns a {@code struct sockaddr}. */
  public ByteBuffer readLocalAddress() throws ErrnoException {
    return readValue(SystemCall.GETSOCKNAME);
  }

  /** Returns a {@code struct sockaddr} unless the socket has no peer, or one that has closed it. */
  public Optional<ByteBuffer> findPeerAddress() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocateFrom(JAVA_INT, descriptor.getNumber(), POLLRDHUP);
      long zeroTimeout = arena.allocate(JAVA_LONG, 2).address();
      return SystemCall.PPOLL.invoke(request.address(), 1, zeroTimeout) > 0
          ? Optional.empty()
          : Optional.of(readValue(SystemCall.GETPEERNAME));
    } catch (ErrnoException _) {
      return Optional.empty();
    }
  }

  /** Returns the {@code struct itimerspec} of a timerfd, whose value is relative. */
  public long[] readTimer() throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment setting = arena.allocate(JAVA_LONG, 4);
      SystemCall.TIMERFD_GETTIME.invoke(descriptor.getNumber(), setting.address());
      return setting.toArray(JAVA_LONG);
    }
  }

  /** Sets a timerfd to a {@code struct itimerspec} whose value is absolute, or zero. */
  public void setTimer(long[] setting) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      SystemCall.TIMERFD_SETTIME.invoke(
          descriptor.getNumber(),
          TFD_TIMER_ABSTIME,
          arena.allocateFrom(JAVA_LONG, setting).address());
    }
  }

  /** Returns the descriptor's {@code fdinfo} file. */
  public String readInformation(ProcessTable table) {
    return table.readText((int) ProcessHandle.current().pid(), "fdinfo/" + descriptor.getNumber());
  }

  @Override
  public void close() {
    descriptor.close();
  }

  /** {@code call} takes the descriptor, the {@code selectors}, a buffer and its length. */
  private ByteBuffer readValue(SystemCall call, long... selectors) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(MAX_VALUE_BYTES, Long.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, MAX_VALUE_BYTES);
      long[] arguments = new long[selectors.length + 3];
      arguments[0] = descriptor.getNumber();
      System.arraycopy(selectors, 0, arguments, 1, selectors.length);
      arguments[arguments.length - 2] = value.address();
      arguments[arguments.length - 1] = length.address();
      call.invoke(arguments);
      return ByteBuffer.wrap(value.asSlice(0, length.get(JAVA_INT, 0)).toArray(JAVA_BYTE))
          .order(ByteOrder.nativeOrder());
    }
  }
}
