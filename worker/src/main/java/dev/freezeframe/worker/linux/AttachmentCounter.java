package dev.freezeframe.worker.linux;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the requests of one filter's processes to attach with {@code ptrace}. Thread-safe. */
public final class AttachmentCounter {
  private static final int PTRACE_ATTACH = 16;
  private static final int PTRACE_SEIZE = 0x4206;

  public static final SeccompFilter.Rule RULE =
      new SeccompFilter.Rule(
          SystemCall.PTRACE.getNumber(), 0, List.of(PTRACE_ATTACH, PTRACE_SEIZE));

  private final AtomicLong requestCount = new AtomicLong();
  private volatile boolean counting;

  /** Must be called once {@code filter} is in effect. */
  public void recordFilter(SeccompFilter filter) {
    counting = filter.hasRule(RULE);
  }

  /** Returns nothing if no filter reports the requests. Each counts before it executes. */
  public OptionalLong findRequestCount() {
    return counting ? OptionalLong.of(requestCount.get()) : OptionalLong.empty();
  }

  void inspectCall(SeccompListener listener) {
    if (listener.getNumber() == RULE.number() && listener.hasNativeArchitecture()) {
      requestCount.incrementAndGet();
    }
  }
}
