package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;

/** Passes descriptors over Unix sockets, with {@code SCM_RIGHTS}. */
public final class DescriptorSockets {
  /** {@code SCM_MAX_FD}. */
  static final int MAX_DESCRIPTORS_PER_MESSAGE = 253;

  /** {@code MSG_DONTWAIT | MSG_NOSIGNAL}. */
  static final int SEND_FLAGS = 0x4040;

  private static final int AF_UNIX = 1;
  private static final int SOCK_SEQPACKET = 5;
  private static final int SOL_SOCKET = 1;
  private static final int SCM_RIGHTS = 1;
  private static final int MSG_CMSG_CLOEXEC = 0x40000000;

  /** The size of {@code struct cmsghdr}, after which the descriptor numbers follow. */
  private static final long CONTROL_HEADER_BYTES = 16;

  private DescriptorSockets() {}

  public static Descriptor.Pipe createPair() throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ends = arena.allocate(JAVA_INT, 2);
      SystemCall.SOCKETPAIR.invoke(
          AF_UNIX, SOCK_SEQPACKET | Descriptor.O_CLOEXEC, 0, ends.address());
      return new Descriptor.Pipe(
          new Descriptor(ends.getAtIndex(JAVA_INT, 0)),
          new Descriptor(ends.getAtIndex(JAVA_INT, 1)));
    }
  }

  /** Blocks until a message with one descriptor arrives, or every sender has closed its socket. */
  public static Optional<Descriptor> receiveDescriptor(Descriptor socket) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment control = createControlData(arena, List.of(-1));
      SystemCall.RECVMSG.invoke(socket.getNumber(), createHeader(arena, control), MSG_CMSG_CLOEXEC);
      int number = control.get(JAVA_INT, CONTROL_HEADER_BYTES);
      return number < 0 ? Optional.empty() : Optional.of(new Descriptor(number));
    }
  }

  /** Returns the address of a {@code struct msghdr} for {@code sendmsg}. */
  static long createMessage(Arena arena, List<Integer> descriptorNumbers) {
    return createHeader(arena, createControlData(arena, descriptorNumbers));
  }

  private static MemorySegment createControlData(Arena arena, List<Integer> numbers) {
    MemorySegment control =
        arena.allocate(CONTROL_HEADER_BYTES + JAVA_INT.byteSize() * numbers.size(), Long.BYTES);
    control.set(JAVA_LONG, 0, control.byteSize());
    control.set(JAVA_INT, 8, SOL_SOCKET);
    control.set(JAVA_INT, 12, SCM_RIGHTS);
    for (int index = 0; index < numbers.size(); index++) {
      control.asSlice(CONTROL_HEADER_BYTES).setAtIndex(JAVA_INT, index, numbers.get(index));
    }
    return control;
  }

  /** The message has one byte of data, which distinguishes it from the end of the stream. */
  private static long createHeader(Arena arena, MemorySegment control) {
    MemorySegment vector = arena.allocateFrom(JAVA_LONG, arena.allocate(1).address(), 1);
    return arena
        .allocateFrom(
            JAVA_LONG, 0, 0, vector.address(), 1, control.address(), control.byteSize(), 0)
        .address();
  }
}
