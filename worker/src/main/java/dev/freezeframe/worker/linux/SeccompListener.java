package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Receives the system calls that a {@link SeccompFilter} reports, one at a time. The getters
 * describe the last one received. See {@code seccomp_unotify(2)}. Not thread-safe.
 */
public final class SeccompListener {
  private static final long IOCTL_RECEIVE = 0xC0502100L;
  private static final long IOCTL_SEND = 0xC0182101L;
  private static final long IOCTL_ID_VALID = 0x40082102L;
  private static final long IOCTL_SET_FLAGS = 0x40082104L;
  private static final int FLAG_SYNC_WAKE_UP = 1;
  private static final long RESPONSE_CONTINUE = 1L << 32;

  // The layout of struct seccomp_notif, which starts with its ID.
  private static final long NOTIFICATION_BYTES = 80;
  private static final long THREAD_ID_OFFSET = 8;
  private static final long DATA_OFFSET = 16;

  private final Descriptor descriptor;
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment notification = arena.allocate(NOTIFICATION_BYTES, Long.BYTES);
  private final MemorySegment response = arena.allocateFrom(JAVA_LONG, 0, 0, RESPONSE_CONTINUE);
  private final MemorySegment pollRequest;

  public SeccompListener(Descriptor descriptor) {
    this.descriptor = descriptor;
    pollRequest = arena.allocateFrom(JAVA_INT, descriptor.getNumber(), Descriptor.POLLIN);
    // From Linux 6.6, the caller and this thread then take turns on one CPU.
    SystemCall.IOCTL.tryInvoke(descriptor.getNumber(), IOCTL_SET_FLAGS, FLAG_SYNC_WAKE_UP);
  }

  /** Blocks until a call arrives. Returns false once no process has the filter. */
  public boolean receiveCall() {
    while (true) {
      // Before Linux 6.11, the ioctl would not return when the last process exits.
      if (SystemCall.PPOLL.tryInvoke(pollRequest.address(), 1) > 0) {
        int events = pollRequest.get(JAVA_INT, Integer.BYTES) >>> Short.SIZE;
        if ((events & Descriptor.POLLHUP) != 0) {
          return false;
        }
        notification.fill((byte) 0);
        if ((events & Descriptor.POLLIN) != 0 && invokeIoctl(IOCTL_RECEIVE, notification)) {
          return true;
        }
      }
    }
  }

  /**
   * Lets the call execute. Returns false if a signal or a freezer has interrupted it, in which case
   * whatever was read from the caller since {@link #receiveCall} may be wrong.
   */
  public boolean continueCall() {
    response.set(JAVA_LONG, 0, getId());
    return invokeIoctl(IOCTL_SEND, response);
  }

  /** Returns whether the caller still waits for {@link #continueCall}. */
  public boolean isCallPending() {
    return invokeIoctl(IOCTL_ID_VALID, notification);
  }

  /** The calls of one filter have consecutive IDs, including those that were never received. */
  public long getId() {
    return notification.get(JAVA_LONG, 0);
  }

  public int getThreadId() {
    return notification.get(JAVA_INT, THREAD_ID_OFFSET);
  }

  public boolean hasNativeArchitecture() {
    return notification.get(JAVA_INT, DATA_OFFSET + SeccompFilter.ARCHITECTURE_OFFSET)
        == SeccompFilter.NATIVE_ARCHITECTURE;
  }

  public int getNumber() {
    return notification.get(JAVA_INT, DATA_OFFSET + SeccompFilter.NUMBER_OFFSET);
  }

  public long getArgument(int index) {
    return notification.get(
        JAVA_LONG, DATA_OFFSET + SeccompFilter.ARGUMENTS_OFFSET + (long) index * Long.BYTES);
  }

  private boolean invokeIoctl(long request, MemorySegment argument) {
    return SystemCall.IOCTL.tryInvoke(descriptor.getNumber(), request, argument.address()) == 0;
  }
}
