package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Optional;

/** Reads the exit status of a process that another process reaps. */
public final class ExitWatch implements AutoCloseable {
  private static final boolean IS_SUPPORTED = KernelVersion.isAtLeast("6.15");
  private static final long PIDFD_GET_INFO = 0xC040FF0BL;
  private static final long PIDFD_INFO_EXIT = 8;

  // The size of struct pidfd_info, which begins with the mask, and the offset of exit_code.
  private static final int INFO_BYTES = 64;
  private static final int EXIT_CODE_OFFSET = 60;

  private final Descriptor process;

  private ExitWatch(Descriptor process) {
    this.process = process;
  }

  /** Returns whether the kernel keeps an exit status. */
  public static boolean isSupported() {
    return IS_SUPPORTED;
  }

  /** Returns nothing if the process {@code pid} is gone, or the kernel keeps no exit status. */
  public static Optional<ExitWatch> openWatch(int pid) throws ErrnoException {
    long result = IS_SUPPORTED ? SystemCall.PIDFD_OPEN.tryInvoke(pid) : -ErrnoException.ESRCH;
    return result == -ErrnoException.ESRCH
        ? Optional.empty()
        : Optional.of(new ExitWatch(new Descriptor(SystemCall.PIDFD_OPEN.checkResult(result))));
  }

  /** Returns nothing until the process has been reaped. */
  public Optional<WaitStatus> findStatus() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment information = arena.allocate(INFO_BYTES, Long.BYTES);
      information.set(JAVA_LONG, 0, PIDFD_INFO_EXIT);
      long result =
          SystemCall.IOCTL.tryInvoke(process.getNumber(), PIDFD_GET_INFO, information.address());
      return result == 0 && (information.get(JAVA_LONG, 0) & PIDFD_INFO_EXIT) != 0
          ? Optional.of(new WaitStatus(information.get(JAVA_INT, EXIT_CODE_OFFSET)))
          : Optional.empty();
    }
  }

  @Override
  public void close() {
    process.close();
  }
}
