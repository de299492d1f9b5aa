package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.freezer.BlockedCall;
import dev.freezeframe.worker.freezer.TaskFreezer;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.watchdog.Watchdog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the progress of one {@link Sandbox#requestStop} to its listener and to the watchdog. Runs
 * on the event loop, to which it moves the freezer's calls.
 */
final class StopRequest implements TaskFreezer.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(StopRequest.class);
  private static final Duration DIAGNOSIS_INTERVAL = Duration.ofMillis(200);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

  /** Half of the default grace period of the watchdog. */
  private static final Duration MAX_EXEMPTION_LEAD_TIME = Duration.ofMillis(1500);

  private static final int MAX_QUEUED_LOG_LINE_COUNT = 1024;

  /** A blocked native read on a virtual thread would hold one of the worker's few carriers. */
  private static final ThreadPoolExecutor DELAY_LOG_EXECUTOR =
      new ThreadPoolExecutor(
          /* corePoolSize= */ 1,
          /* maximumPoolSize= */ 1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(MAX_QUEUED_LOG_LINE_COUNT),
          Thread.ofPlatform().name("slow-stop-log").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  static {
    // Starting a thread waits until it has had a CPU, which is scarce whenever a stop is slow.
    DELAY_LOG_EXECUTOR.prestartCoreThread();
  }

  private final long requestNanos = System.nanoTime();
  private final LinuxSandbox sandbox;
  private final TaskFreezer freezer;
  private final Supervisor supervisor;
  private final EventLoop loop;
  private final Watchdog watchdog;
  private final long tag;
  private final StopListener listener;
  private final boolean acceptsBlockedCalls;
  private long nextDiagnosisNanos = requestNanos + DIAGNOSIS_INTERVAL.toNanos();
  private StopListener.@Nullable DelayReason reportedReason;
  private volatile List<BlockedCall> blockedCalls = List.of();
  private boolean confirmed;
  private boolean wasContinued;
  private boolean cancelled;
  private boolean checkScheduled;
  private boolean exemptionPending;

  /** Changes whenever an answer of the freezer outdates the earlier ones. */
  private long answerCount;

  /** Unless it {@code acceptsBlockedCalls}, the stop is confirmed only once those have returned. */
  StopRequest(
      LinuxSandbox sandbox,
      TaskFreezer freezer,
      Supervisor supervisor,
      long tag,
      StopListener listener,
      boolean acceptsBlockedCalls) {
    this.sandbox = sandbox;
    this.freezer = freezer;
    this.supervisor = supervisor;
    this.tag = tag;
    this.listener = listener;
    this.acceptsBlockedCalls = acceptsBlockedCalls;
    loop = supervisor.getLoop();
    watchdog = supervisor.getWatchdog();
  }

  boolean hasListener(StopListener candidate) {
    return listener.equals(candidate);
  }

  boolean isConfirmed() {
    return confirmed;
  }

  /** Returns whether a continued thread has voided a confirmation, and the next one is pending. */
  boolean awaitsNewConfirmation() {
    return wasContinued && !confirmed;
  }

  /** Thread-safe. */
  List<String> describeBlockedCalls() {
    return blockedCalls.stream().map(BlockedCall::describeCall).distinct().toList();
  }

  void cancelRequest() {
    cancelled = true;
  }

  /** Asks the freezer for the stop. Without a thread for it, this tries again later. */
  void stopProcesses() {
    if (cancelled) {
      return;
    }
    if (freezer.requestStop(this).isCompletedExceptionally()) {
      loop.scheduleAction(CHECK_INTERVAL.toNanos(), this::stopProcesses);
    }
    scheduleCheck();
  }

  @Override
  public void onStopped(List<BlockedCall> calls) {
    loop.submitAction(
        () -> {
          if (!cancelled) {
            long answerNumber = ++answerCount;
            supervisor
                .getUntaggedOrphans()
                .stopOrphans(sandbox, () -> confirmStop(answerNumber, calls));
          }
        });
  }

  private void confirmStop(long answerNumber, List<BlockedCall> calls) throws IOException {
    if (cancelled || answerNumber != answerCount || !(acceptsBlockedCalls || calls.isEmpty())) {
      return;
    }
    // Only SIGKILL can cancel a request to a file server.
    if (calls.stream().noneMatch(BlockedCall::mayWaitForFileServer)) {
      watchdog.disarmSandbox(tag);
    }
    if (!calls.equals(blockedCalls)) {
      blockedCalls = calls;
      List<String> descriptions = describeBlockedCalls();
      listener.onBlockedCallsChanged(descriptions);
      DELAY_LOG_EXECUTOR.execute(
          () -> LOGGER.info("the blocked calls of a stopped task are now {}", descriptions));
    }
    if (!confirmed) {
      confirmed = true;
      listener.onStopped();
      sandbox.getLifecycle().protectStopFromWorkerDeath();
    }
  }

  @Override
  public void onContinued() {
    loop.submitAction(
        () -> {
          if (cancelled) {
            return;
          }
          answerCount++;
          if (confirmed) {
            confirmed = false;
            wasContinued = true;
            reportedReason = null;
            nextDiagnosisNanos = System.nanoTime() + DIAGNOSIS_INTERVAL.toNanos();
            listener.onContinued();
            scheduleCheck();
          }
          watchdog.tryArm(tag);
        });
  }

  private void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      loop.scheduleAction(CHECK_INTERVAL.toNanos(), this::checkProgress);
    }
  }

  private void checkProgress() throws IOException {
    checkScheduled = false;
    if (cancelled || confirmed) {
      return;
    }
    scheduleCheck();
    tryExemptFromWatchdog();
    if (System.nanoTime() >= nextDiagnosisNanos) {
      reportDelay();
    }
  }

  /** Acts once the stop has used half of its time until the watchdog's deadline, or later. */
  private void tryExemptFromWatchdog() throws IOException {
    long leadNanos = Math.min(System.nanoTime() - requestNanos, MAX_EXEMPTION_LEAD_TIME.toNanos());
    if (!watchdog.isKillDueWithin(tag, leadNanos) || !supervisor.listUntaggedOrphans().isEmpty()) {
      return;
    }
    if (freezer.preventExecutionDuringSeize()) {
      watchdog.disarmSandbox(tag);
      return;
    }
    if (exemptionPending) {
      return;
    }
    exemptionPending = true;
    long answerNumber = answerCount;
    var _ =
        freezer
            .preventExecution()
            // Usually a process has exited. The next check tries again.
            .exceptionally(_ -> false)
            .thenAccept(
                prevented ->
                    loop.submitAction(
                        () -> {
                          exemptionPending = false;
                          if (prevented && !cancelled && answerNumber == answerCount) {
                            watchdog.disarmSandbox(tag);
                          }
                        }));
  }

  private void reportDelay() {
    nextDiagnosisNanos = System.nanoTime() + DIAGNOSIS_INTERVAL.toNanos();
    Optional<Integer> uninterruptibleThreadId = freezer.findUninterruptibleThreadId();
    var reason =
        uninterruptibleThreadId.isPresent()
            ? StopListener.DelayReason.UNINTERRUPTIBLE_IO
            : StopListener.DelayReason.STILL_RUNNING;
    if (reason != reportedReason) {
      reportedReason = reason;
      listener.onStopDelayed(reason);
      logDelay(reason, uninterruptibleThreadId);
    }
  }

  /**
   * Runs on another thread, because reading wchan blocks while a task is inside exec, and the disk
   * that delays the stop may also block the log.
   */
  private static void logDelay(StopListener.DelayReason reason, Optional<Integer> threadId) {
    DELAY_LOG_EXECUTOR.execute(
        () ->
            LOGGER
                .atInfo()
                .addKeyValue("reason", reason)
                .addKeyValue(
                    "kernel_function",
                    threadId.map(id -> new ProcessTable().readText(id, "wchan")).orElse("none"))
                .log("a task has not stopped after {} ms", DIAGNOSIS_INTERVAL.toMillis()));
  }
}
