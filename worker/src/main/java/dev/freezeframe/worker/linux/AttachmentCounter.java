package dev.freezeframe.worker.linux;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the requests of one filter's processes to attach with {@code ptrace}. Thread-safe. */
public final class AttachmentCounter {
  private static final int PTRACE_ATTACH = 16;
  private static final int PTRACE_SEIZE = 0x4206;

  public static final SeccompFilter.Rule RULE =
      new SeccompFilter.Rule(
          SystemCall.PTRACE.getNumber(), 0, List.of(PTRACE_ATTACH, PTRACE_SEIZE));

  private final AtomicLong requestCount = new AtomicLong();
  private volatile Runnable requestListener = () -> {};

  /** Each request waits for {@code listener} before it counts. */
  public void setRequestListener(Runnable listener) {
    requestListener = listener;
  }

  /** Each request counts before it executes, if a filter reports it. */
  public long getRequestCount() {
    return requestCount.get();
  }

  void inspectCall(SeccompListener listener) {
    if (listener.getNumber() == RULE.number() && listener.hasNativeArchitecture()) {
      requestListener.run();
      requestCount.incrementAndGet();
    }
  }
}
