package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * An epoll instance on which several threads wait. An event wakes one of them, and its descriptor
 * has no further event until it is armed again. Thread-safe.
 */
public final class SharedEpoll {
  private static final int EPOLL_CTL_ADD = 1;
  private static final int EPOLL_CTL_DEL = 2;
  private static final int EPOLL_CTL_MOD = 3;
  private static final int EPOLLONESHOT = 1 << 30;

  /** {@code struct epoll_event} is packed on x86-64 only. */
  private static final long DATA_OFFSET = SystemCall.isX86() ? Integer.BYTES : Long.BYTES;

  private static final ThreadLocal<MemorySegment> EVENT =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 3));

  /** The descriptor that was added with {@code key} is readable, or else has hung up. */
  public record Event(long key, boolean isReadable) {}

  private final Descriptor epoll =
      new Descriptor(SystemCall.EPOLL_CREATE1.invoke(Descriptor.O_CLOEXEC));

  public SharedEpoll() throws ErrnoException {}

  public void addDescriptor(Descriptor descriptor, long key) throws ErrnoException {
    SystemCall.EPOLL_CTL.checkResult(changeEntry(EPOLL_CTL_ADD, descriptor, key));
  }

  public void armDescriptor(Descriptor descriptor, long key) {
    changeEntry(EPOLL_CTL_MOD, descriptor, key);
  }

  /** A close does not remove the entry while the file has another reference. */
  public void removeDescriptor(Descriptor descriptor) {
    changeEntry(EPOLL_CTL_DEL, descriptor, 0);
  }

  public Event waitForEvent() {
    MemorySegment event = EVENT.get();
    long result =
        SystemCall.EPOLL_PWAIT2.tryInvokeFast(epoll.getNumber(), event.address(), 1, 0, 0);
    if (result != 1) {
      throw new IllegalStateException("epoll_pwait2 has returned " + result);
    }
    return new Event(
        event.get(JAVA_LONG_UNALIGNED, DATA_OFFSET),
        (event.get(JAVA_INT, 0) & Descriptor.POLLIN) != 0);
  }

  private long changeEntry(int operation, Descriptor descriptor, long key) {
    MemorySegment event = EVENT.get();
    event.set(JAVA_INT, 0, Descriptor.POLLIN | EPOLLONESHOT);
    event.set(JAVA_LONG_UNALIGNED, DATA_OFFSET, key);
    return SystemCall.EPOLL_CTL.tryInvokeFast(
        epoll.getNumber(), operation, descriptor.getNumber(), event.address(), 0);
  }
}
