package dev.freezeframe.worker.linux;

/** The kernel's table of this process's file descriptors. */
public final class DescriptorTable {
  /** Enough for connections to thousands of workers, and 128 KiB of kernel memory. */
  private static final int RESERVED_ENTRY_COUNT = 16_384;

  private DescriptorTable() {}

  /**
   * Grows the table in advance, within the limit on open files. Otherwise a thread that opens the
   * 513th or 1,025th descriptor, for example during a stop, waits for an RCU grace period.
   */
  public static void reserveEntries() throws ErrnoException {
    try (Descriptor nullDevice = Descriptor.openNullDevice()) {
      for (int entryCount = RESERVED_ENTRY_COUNT; entryCount > 0; entryCount /= 2) {
        try {
          nullDevice.duplicate(entryCount - 1).close();
          return;
        } catch (ErrnoException _) {
          // entryCount exceeds RLIMIT_NOFILE.
        }
      }
    }
  }
}
