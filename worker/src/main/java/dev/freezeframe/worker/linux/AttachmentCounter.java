package dev.freezeframe.worker.linux;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the requests of one filter's processes to attach with {@code ptrace}. Thread-safe. */
public final class AttachmentCounter {
  private static final int PTRACE_TRACEME = 0;
  private static final int PTRACE_ATTACH = 16;
  private static final int PTRACE_SEIZE = 0x4206;

  public static final SeccompFilter.Rule RULE =
      new SeccompFilter.Rule(
          SystemCall.PTRACE.getNumber(), 0, List.of(PTRACE_ATTACH, PTRACE_SEIZE));

  /** Also reports a thread that asks its parent to trace it, which does not count. */
  public static final SeccompFilter.Rule TASK_RULE =
      new SeccompFilter.Rule(
          RULE.number(), 0, List.of(PTRACE_TRACEME, PTRACE_ATTACH, PTRACE_SEIZE));

  /** Each request waits for it before it counts or executes. */
  public interface RequestListener {
    void onRequest(int callerThreadId, boolean targetsCaller);
  }

  private final AtomicLong requestCount = new AtomicLong();
  private volatile RequestListener requestListener = (_, _) -> {};

  public void setRequestListener(RequestListener listener) {
    requestListener = listener;
  }

  /** Each request counts before it executes, if a filter reports it. */
  public long getRequestCount() {
    return requestCount.get();
  }

  void inspectCall(SeccompListener listener) {
    if (listener.getNumber() == RULE.number() && listener.hasNativeArchitecture()) {
      boolean targetsCaller = listener.getArgument(0) == PTRACE_TRACEME;
      requestListener.onRequest(listener.getThreadId(), targetsCaller);
      if (!targetsCaller) {
        requestCount.incrementAndGet();
      }
    }
  }
}
