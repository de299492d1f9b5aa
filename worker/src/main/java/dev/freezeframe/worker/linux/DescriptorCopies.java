package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The copies of the JVM's descriptor table that new child processes have yet to close. A copy keeps
 * open the files that other threads were writing, and executing such a file fails with {@code
 * ETXTBSY}. Thread-safe.
 */
final class DescriptorCopies {
  /** A copy lives for microseconds, unless its process waits for a CPU. */
  private static final long POLL_INTERVAL_NANOS = 100_000;

  private static final VarHandle FLAG = JAVA_INT.varHandle();

  /** The copy of one child. Closing this means that the child has executed a program or exited. */
  final class Copy implements AutoCloseable {
    private final MemorySegment closedFlag = Arena.ofAuto().allocate(JAVA_INT);
    private final long creationNanos = System.nanoTime();

    /** Returns the memory that the child sets to a nonzero value once it has closed its copy. */
    MemorySegment getClosedFlag() {
      return closedFlag;
    }

    private boolean isClosedOrTimedOut() {
      return (int) FLAG.getVolatile(closedFlag, 0L) != 0
          || System.nanoTime() - creationNanos >= timeout.toNanos();
    }

    @Override
    public void close() {
      FLAG.setVolatile(closedFlag, 0L, 1);
      copies.remove(this);
    }
  }

  private final Set<Copy> copies = ConcurrentHashMap.newKeySet();
  private final Duration timeout;

  /** A copy that is older than {@code timeout} delays no caller of {@link #waitUntilClosed}. */
  DescriptorCopies(Duration timeout) {
    this.timeout = timeout;
  }

  /** Waits until each current copy is closed or has timed out, or until {@code isAborted} holds. */
  void waitUntilClosed(BooleanSupplier isAborted) {
    for (Copy copy : List.copyOf(copies)) {
      while (!copy.isClosedOrTimedOut() && !isAborted.getAsBoolean()) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
  }

  /** Registers the copy of a child that the caller is about to create. */
  Copy beginCopy() {
    var copy = new Copy();
    copies.add(copy);
    return copy;
  }
}
