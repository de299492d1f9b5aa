package dev.freezeframe.worker.linux;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Classifies the content of a thread's procfs file {@code syscall}. */
public final class BlockedCall {
  /** The number shown for a thread that has entered the kernel without a system call. */
  private static final int PAGE_FAULT_NUMBER = -1;

  private static final Set<String> READ_OR_FLUSH_NUMBERS =
      Stream.concat(
              Stream.of(PAGE_FAULT_NUMBER),
              Stream.of(SystemCall.READ, SystemCall.PREAD64, SystemCall.FSYNC, SystemCall.FDATASYNC)
                  .map(SystemCall::getNumber))
          .map(String::valueOf)
          .collect(Collectors.toUnmodifiableSet());

  private BlockedCall() {}

  /** Returns whether the thread is off the CPU in a page fault, a read or the flush of a file. */
  public static boolean isReadOrFlush(String content) {
    return READ_OR_FLUSH_NUMBERS.contains(content.substring(0, Math.max(0, content.indexOf(' '))));
  }
}
