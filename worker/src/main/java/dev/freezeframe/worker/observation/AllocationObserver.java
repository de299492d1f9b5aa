package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.FileStatusReader;
import dev.freezeframe.worker.linux.SeccompListener;
import java.nio.file.Path;
import java.util.List;

/**
 * Announces each {@code fallocate} of one attempt before it executes. That call takes any amount of
 * space at once, so no periodic check is certain to see it. It needs the filter of an {@link
 * AccessRecorder}, which detects the calls that it fails.
 */
public final class AllocationObserver {
  /** Runs while the caller waits. */
  public interface Listener {
    /** A thread is about to add up to {@code sizeBytes} to the file at the procfs link. */
    void onAllocation(Path file, long sizeBytes);
  }

  /** No flag, ZERO_RANGE, UNSHARE_RANGE or WRITE_ZEROES, each with and without KEEP_SIZE. */
  static final List<Integer> ALLOCATING_MODES = List.of(0, 1, 0x10, 0x11, 0x40, 0x41, 0x80, 0x81);

  private final Listener allocationListener;

  public AllocationObserver(Listener allocationListener) {
    this.allocationListener = allocationListener;
  }

  /** Ignores every other call. */
  void inspectCall(SeccompListener listener) {
    if (listener.hasNativeArchitecture()
        && listener.getNumber() == ObservedCall.FALLOCATE.getNumber()) {
      announceAllocation(listener);
    }
  }

  private void announceAllocation(SeccompListener listener) {
    Path file = Path.of("/proc/" + listener.getThreadId() + "/fd/" + (int) listener.getArgument(0));
    long offset = listener.getArgument(2);
    long length = listener.getArgument(3);
    if (offset < 0 || length <= 0 || offset + length < 0) {
      return;
    }
    // A program that grows a file often names the part that it has allocated before, too.
    long missingBytes =
        new FileStatusReader().findMissingBytes(file, offset + length).orElse(length);
    allocationListener.onAllocation(file, Math.min(length, missingBytes));
  }
}
