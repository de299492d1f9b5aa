package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** A call that a {@link SeccompListener} has received. Any thread can answer it, once. */
public final class SeccompCall {
  private static final ThreadLocal<MemorySegment> RESPONSE =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 3));

  private final Descriptor listener;

  /** The {@code struct seccomp_notif}. */
  private final long[] words;

  private final boolean nativeArchitecture;

  SeccompCall(Descriptor listener, long[] words, boolean nativeArchitecture) {
    this.listener = listener;
    this.words = words;
    this.nativeArchitecture = nativeArchitecture;
  }

  public int getThreadId() {
    return (int) words[SeccompListener.THREAD_ID_OFFSET / Long.BYTES];
  }

  public boolean hasNativeArchitecture() {
    return nativeArchitecture;
  }

  public int getNumber() {
    return (int) getDataWord(SeccompFilter.NUMBER_OFFSET);
  }

  public long getInstructionPointer() {
    return getDataWord(SeccompFilter.INSTRUCTION_POINTER_OFFSET);
  }

  public long getArgument(int index) {
    return getDataWord(SeccompFilter.ARGUMENTS_OFFSET + index * Long.BYTES);
  }

  /** Returns whether the caller still waits. Otherwise its ID can belong to another thread. */
  public boolean isPending() {
    return invokeIoctl(SeccompListener.IOCTL_ID_VALID, 0);
  }

  /** Lets the call execute. Returns false if the caller no longer waits. */
  public boolean continueCall() {
    return invokeIoctl(SeccompListener.IOCTL_SEND, SeccompListener.RESPONSE_CONTINUE);
  }

  /** Ends the call with the negated {@code errno}. Returns false if the caller no longer waits. */
  public boolean failCall(long negatedErrno) {
    return invokeIoctl(SeccompListener.IOCTL_SEND, Integer.toUnsignedLong((int) negatedErrno));
  }

  private long getDataWord(int offset) {
    return words[(SeccompListener.DATA_OFFSET + offset) / Long.BYTES];
  }

  private boolean invokeIoctl(long request, long errorAndFlags) {
    MemorySegment response = RESPONSE.get();
    response.setAtIndex(JAVA_LONG, 0, words[0]);
    response.setAtIndex(JAVA_LONG, 2, errorAndFlags);
    return SystemCall.IOCTL.tryInvokeFast(listener.getNumber(), request, response.address(), 0, 0)
        == 0;
  }
}
