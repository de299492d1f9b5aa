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
  /** Shares a listener with its handler, since a process can have only one. */
  public interface Interceptor {
    Interceptor NONE = new Interceptor() {};

    /** Returns whether the handler has not asked for the current call, which it then never sees. */
    default boolean isOwnCall(SeccompListener listener) {
      return false;
    }

    /** Returns whether it will answer the current call, which would otherwise continue. */
    default boolean tryTakeCall(SeccompListener listener) {
      return false;
    }

    /** A signal or a stop has withdrawn a call that was not received yet. */
    default void recordInterruptedCall() {}

    /** Judges an {@code EINTR} of a call that the handler has not asked for. */
    default InterruptedCalls.Cause findInterruptionCause(int number) {
      return InterruptedCalls.Cause.CALL;
    }
  }

  private static final long IOCTL_RECEIVE = 0xC0502100L;
  static final long IOCTL_SEND = 0xC0182101L;
  static final long IOCTL_ID_VALID = 0x40082102L;
  private static final long IOCTL_SET_FLAGS = 0x40082104L;
  private static final int FLAG_SYNC_WAKE_UP = 1;
  static final long RESPONSE_CONTINUE = 1L << 32;
  private static final long RESPONSE_ENOSYS = Integer.toUnsignedLong(-38);

  /** In earlier kernels, {@link #IOCTL_RECEIVE} does not return when the last process exits. */
  private static final boolean RECEIVE_DETECTS_EXIT = KernelVersion.isAtLeast("6.11");

  // The layout of struct seccomp_notif, which starts with its ID.
  private static final int NOTIFICATION_BYTES = 80;
  static final int THREAD_ID_OFFSET = 8;
  static final int DATA_OFFSET = 16;

  private final Descriptor descriptor;
  private final AttachmentCounter attachments;
  private final Interceptor interceptor;
  private final Arena arena = Arena.ofAuto();
  private final MemorySegment notification = arena.allocate(NOTIFICATION_BYTES, Long.BYTES);

  /** A copy of {@link #notification}, which is cheaper to read. */
  private final long[] words = new long[NOTIFICATION_BYTES / Long.BYTES];

  /** A {@code struct seccomp_notif_resp}, which also starts with the ID. */
  private final MemorySegment response = arena.allocateFrom(JAVA_LONG, 0, 0, RESPONSE_CONTINUE);

  private final MemorySegment refusal = arena.allocateFrom(JAVA_LONG, 0, 0, RESPONSE_ENOSYS);

  private final MemorySegment pollRequest;

  private boolean hasReceivedCall;
  private long interruptedCallCount;

  public SeccompListener(
      Descriptor descriptor, AttachmentCounter attachments, Interceptor interceptor) {
    this.interceptor = interceptor;
    this.attachments = attachments;
    this.descriptor = descriptor;
    pollRequest = arena.allocateFrom(JAVA_INT, descriptor.getNumber(), Descriptor.POLLIN);
    // From Linux 6.6, the caller and this thread then take turns on one CPU.
    SystemCall.IOCTL.tryInvoke(descriptor.getNumber(), IOCTL_SET_FLAGS, FLAG_SYNC_WAKE_UP);
  }

  /** Blocks until a call arrives. Returns false once no process has the filter. */
  public boolean receiveCall() {
    while (receiveAnyCall()) {
      if (!interceptor.isOwnCall(this)) {
        return true;
      }
      continueCall();
    }
    return false;
  }

  private boolean receiveAnyCall() {
    if (RECEIVE_DETECTS_EXIT && tryReceiveCall()) {
      return true;
    }
    while (true) {
      if (SystemCall.PPOLL.tryInvoke(pollRequest.address(), 1) > 0) {
        int events = pollRequest.get(JAVA_INT, Integer.BYTES) >>> Short.SIZE;
        if ((events & Descriptor.POLLHUP) != 0) {
          return false;
        }
        if ((events & Descriptor.POLLIN) != 0 && tryReceiveCall()) {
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
    return interceptor.tryTakeCall(this) || sendResponse(response);
  }

  /** Like {@link #continueCall}, but the call fails as if the kernel did not have it. */
  public boolean refuseCall() {
    refusal.set(JAVA_LONG, 0, getId());
    return sendResponse(refusal);
  }

  /** Returns whether the caller still waits for {@link #continueCall}. */
  public boolean isCallPending() {
    return invokeIoctl(IOCTL_ID_VALID, response);
  }

  /** Counts the calls, up to the last received one, that a signal or a stop has withdrawn. */
  public long getInterruptedCallCount() {
    return interruptedCallCount;
  }

  /** The calls of one filter have consecutive IDs, including those that were never received. */
  public long getId() {
    return words[0];
  }

  /** Returns a copy of the last call, which another thread can answer. */
  public SeccompCall copyCall() {
    return new SeccompCall(descriptor, words.clone(), hasNativeArchitecture());
  }

  Interceptor getInterceptor() {
    return interceptor;
  }

  public int getThreadId() {
    return getInteger(THREAD_ID_OFFSET);
  }

  public boolean hasNativeArchitecture() {
    return getInteger(DATA_OFFSET + SeccompFilter.ARCHITECTURE_OFFSET)
        == SeccompFilter.NATIVE_ARCHITECTURE;
  }

  public int getNumber() {
    return getInteger(DATA_OFFSET + SeccompFilter.NUMBER_OFFSET);
  }

  public long getArgument(int index) {
    return words[(DATA_OFFSET + SeccompFilter.ARGUMENTS_OFFSET) / Long.BYTES + index];
  }

  private int getInteger(int offset) {
    return (int) (words[offset / Long.BYTES] >>> (offset % Long.BYTES * Byte.SIZE));
  }

  /**
   * Returns false if a signal has withdrawn the call. Blocks unless the descriptor has been
   * readable since the last invocation.
   */
  public boolean tryReceiveCall() {
    // A repetition after a failure could block forever unless RECEIVE_DETECTS_EXIT.
    if (Libc.invokeSystemCall(
            SystemCall.IOCTL.getNumber(),
            descriptor.getNumber(),
            IOCTL_RECEIVE,
            notification.address(),
            0,
            0)
        != 0) {
      return false;
    }
    long expectedId = getId() + 1;
    for (int index = 0; index < words.length; index++) {
      words[index] = notification.getAtIndex(JAVA_LONG, index);
      // The kernel requires a zeroed buffer.
      notification.setAtIndex(JAVA_LONG, index, 0);
    }
    if (hasReceivedCall && getId() != expectedId) {
      interruptedCallCount += getId() - expectedId;
      interceptor.recordInterruptedCall();
    }
    hasReceivedCall = true;
    response.set(JAVA_LONG, 0, getId());
    attachments.inspectCall(this);
    return true;
  }

  private boolean sendResponse(MemorySegment answer) {
    boolean isPending = invokeIoctl(IOCTL_SEND, answer);
    interruptedCallCount += isPending ? 0 : 1;
    return isPending;
  }

  private boolean invokeIoctl(long request, MemorySegment argument) {
    return SystemCall.IOCTL.tryInvokeFast(descriptor.getNumber(), request, argument.address(), 0, 0)
        == 0;
  }
}
