package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.linux.ProcessStatus;
import dev.freezeframe.worker.linux.ProcessTable;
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

/** Reports the progress of one {@link Sandbox#requestStop} to its listener. */
final class StopRequest {
  private static final Logger LOGGER = LoggerFactory.getLogger(StopRequest.class);
  private static final Duration DIAGNOSIS_INTERVAL = Duration.ofMillis(200);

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
  private final StopListener listener;
  private long nextDiagnosisNanos = requestNanos + DIAGNOSIS_INTERVAL.toNanos();
  private StopListener.@Nullable DelayReason reportedReason;
  private boolean confirmed;

  StopRequest(LinuxSandbox sandbox, StopListener listener) {
    this.sandbox = sandbox;
    this.listener = listener;
  }

  boolean isWaitingForCpu() {
    return sandbox.isWaitingForCpu();
  }

  boolean hasListener(StopListener candidate) {
    return listener.equals(candidate);
  }

  boolean isConfirmed() {
    return confirmed;
  }

  /** Returns whether the stop is now confirmed. */
  boolean pollStop() {
    try {
      confirmed = sandbox.pollStop();
      if (!confirmed && System.nanoTime() >= nextDiagnosisNanos) {
        reportDelay();
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot confirm the stop of a sandbox", e);
    }
    return confirmed;
  }

  /** Acts once the stop has used half of its time until the watchdog's deadline, or later. */
  void tryExemptFromWatchdog() {
    try {
      sandbox.tryExemptFromWatchdog(
          Math.min(System.nanoTime() - requestNanos, MAX_EXEMPTION_LEAD_TIME.toNanos()));
    } catch (IOException _) {
      // Usually a process has exited. The next poll tries again, and logs an error that persists.
    }
  }

  void reportStop() {
    listener.onStopped();
    sandbox.protectStopFromWorkerDeath();
    sandbox.getInspector().confirmStop();
  }

  /** Returns whether the confirmed stop still holds. */
  boolean verifyStop() {
    try {
      confirmed = sandbox.verifyStop();
      if (!confirmed) {
        reportedReason = null;
        nextDiagnosisNanos = System.nanoTime() + DIAGNOSIS_INTERVAL.toNanos();
        sandbox.getInspector().requireReinspection();
        listener.onContinued();
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("Cannot verify the stop of a sandbox", e);
    }
    return confirmed;
  }

  private void reportDelay() {
    nextDiagnosisNanos = System.nanoTime() + DIAGNOSIS_INTERVAL.toNanos();
    var table = new ProcessTable();
    List<Integer> threadIds =
        sandbox.listPids(table).stream()
            .flatMap(pid -> ProcessTable.listThreadIds(pid).stream())
            .toList();
    Optional<Integer> uninterruptibleThreadId =
        threadIds.stream()
            .filter(
                threadId ->
                    table.readStatus(threadId).filter(ProcessStatus::isUninterruptible).isPresent())
            .findFirst();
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
