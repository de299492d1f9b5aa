package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The kernel's table of this process's file descriptors. */
public final class DescriptorTable {
  /** Enough for thousands of connections and a link's inputs, and 512 KiB of kernel memory. */
  private static final int MAX_ENTRY_COUNT = 65_536;

  static final int RLIMIT_NOFILE = 7;

  /** The values of {@code RLIMIT_NOFILE}. */
  record Limits(long soft, long hard) {}

  private DescriptorTable() {}

  /**
   * Grows the table in advance. Otherwise a thread that opens the 513th or 1,025th descriptor, for
   * example during a stop, waits for an RCU grace period.
   */
  public static void reserveEntries() throws ErrnoException {
    try (Descriptor nullDevice = Descriptor.openNullDevice()) {
      nullDevice.duplicate(getEntryCount() - 1).close();
    }
  }

  /**
   * Returns the size that {@link #reserveEntries} gives the table, within the limit on open files.
   */
  static int getEntryCount() {
    return Math.clamp(readLimits().soft(), 1, MAX_ENTRY_COUNT);
  }

  /** Returns how many descriptors this process may have open. */
  public static int getDescriptorLimit() {
    return Math.clamp(readLimits().soft(), 1, Integer.MAX_VALUE);
  }

  static Limits readLimits() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment limits = arena.allocate(JAVA_LONG, 2);
      SystemCall.PRLIMIT64.tryInvoke(0, RLIMIT_NOFILE, 0, limits.address());
      return new Limits(limits.getAtIndex(JAVA_LONG, 0), limits.getAtIndex(JAVA_LONG, 1));
    }
  }
}
