package dev.freezeframe.worker.observation;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.FileStatusReader;
import dev.freezeframe.worker.linux.SeccompFilter;
import dev.freezeframe.worker.linux.SeccompListener;
import dev.freezeframe.worker.sandbox.SystemCallHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Announces each {@code fallocate} of one attempt before it executes. That call takes any amount of
 * space at once, so no periodic check is certain to see it.
 */
public final class AllocationObserver implements SystemCallHandler {
  /** Runs while the caller waits. */
  public interface Listener {
    /** The thread is about to add up to {@code sizeBytes} to the file at the procfs link. */
    void onAllocation(int threadId, Path file, long sizeBytes);
  }

  /** No flag, ZERO_RANGE, UNSHARE_RANGE or WRITE_ZEROES, each with and without KEEP_SIZE. */
  static final List<Integer> ALLOCATING_MODES = List.of(0, 1, 0x10, 0x11, 0x40, 0x41, 0x80, 0x81);

  private static final int SECCOMP_FILTER_FLAG_NEW_LISTENER = 8;
  private static final int SECCOMP_FLAGS_LIMIT = 64;

  private static final SeccompFilter FILTER =
      new SeccompFilter(
          List.of(
              ObservedCall.FALLOCATE.createRule(),
              AttachmentCounter.RULE,
              new SeccompFilter.Rule(
                  ObservedCall.SECCOMP.getNumber(),
                  1,
                  IntStream.range(0, SECCOMP_FLAGS_LIMIT)
                      .filter(flags -> (flags & SECCOMP_FILTER_FLAG_NEW_LISTENER) != 0)
                      .boxed()
                      .toList())),
          /* reportsUnknownCalls= */ false);

  private final Listener allocationListener;
  private volatile boolean hasRequestedListener;

  public AllocationObserver(Listener allocationListener) {
    this.allocationListener = allocationListener;
  }

  @Override
  public SeccompFilter getFilter() {
    return FILTER;
  }

  @Override
  public void handleCalls(SeccompListener listener) {
    while (listener.receiveCall()) {
      inspectCall(listener);
      listener.continueCall();
    }
  }

  /** Returns whether the filter has failed a call: a process can have only one seccomp listener. */
  public boolean hasFailedCall() {
    return hasRequestedListener;
  }

  /** Inspects a call of any filter that includes the rules of this one. */
  void inspectCall(SeccompListener listener) {
    if (!listener.hasNativeArchitecture()) {
      return;
    }
    if (listener.getNumber() == ObservedCall.FALLOCATE.getNumber()) {
      announceAllocation(listener);
    } else if (requestsListener(listener)) {
      hasRequestedListener = true;
    }
  }

  /** libseccomp tests for the flag with a null program. */
  static boolean requestsListener(SeccompListener listener) {
    return listener.getNumber() == ObservedCall.SECCOMP.getNumber()
        && (listener.getArgument(1) & SECCOMP_FILTER_FLAG_NEW_LISTENER) != 0
        && listener.getArgument(2) != 0;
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
    allocationListener.onAllocation(listener.getThreadId(), file, Math.min(length, missingBytes));
  }
}
