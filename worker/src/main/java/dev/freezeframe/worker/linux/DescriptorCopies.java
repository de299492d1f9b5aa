package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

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

    /** Returns the memory that the child sets to a nonzero value once it has closed its copy. */
    MemorySegment getClosedFlag() {
      return closedFlag;
    }

    private boolean isClosed() {
      return (int) FLAG.getVolatile(closedFlag, 0L) != 0;
    }

    @Override
    public void close() {
      FLAG.setVolatile(closedFlag, 0L, 1);
      copies.remove(this);
    }
  }

  private final Set<Copy> copies = ConcurrentHashMap.newKeySet();

  /**
   * Waits until the earlier copies are closed, and so every file that the JVM has closed can be
   * executed. Then registers the copy of a child that the caller is about to create.
   */
  Copy beginCopy() {
    for (Copy earlier : List.copyOf(copies)) {
      while (!earlier.isClosed()) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
    var copy = new Copy();
    copies.add(copy);
    return copy;
  }
}
