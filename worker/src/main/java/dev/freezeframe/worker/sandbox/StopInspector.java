package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.disturbance.DisturbanceDetector;
import dev.freezeframe.worker.disturbance.Findings;
import dev.freezeframe.worker.disturbance.Inspection;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessSummary;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadPriority;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the inspections of a sandbox's {@link DisturbanceDetector}: well after the confirmation of a
 * stop, so that they delay no freeze, and usually before the thaw, which otherwise waits for them.
 * Must be called on the event loop, which only an inspection that cannot block occupies.
 */
final class StopInspector {
  /** From the confirmation. After the last of them, no stop needs another inspection. */
  private static final List<Duration> INSPECTION_DELAYS =
      List.of(
          Duration.ofMillis(150),
          DisturbanceDetector.SAMPLING_INTERVAL,
          DisturbanceDetector.TOLERANCE);

  /** A task's files can be on a server that does not answer. */
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration TIMER_WATCH_INTERVAL = Duration.ofMillis(500);
  private static final int THREAD_COUNT = 2;

  /** A blocked native read on a virtual thread would hold one of the worker's few carriers. */
  private static final ThreadPoolExecutor EXECUTOR =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          ThreadPriority.THAW_PATH.createThreadFactory("stop-inspector"));

  static {
    // Starting a thread would block the event loop until that thread has had a CPU.
    EXECUTOR.prestartAllCoreThreads();
  }

  private final LinuxSandbox sandbox;
  private final EventLoop loop;
  private final DisturbanceDetector detector;
  private final boolean usesSignals;
  private long confirmationCount;
  private boolean inspecting;
  private boolean watchingTimers;
  private boolean finished;

  StopInspector(LinuxSandbox sandbox, EventLoop loop, String command, boolean usesSignals) {
    this.sandbox = sandbox;
    this.loop = loop;
    this.detector = new DisturbanceDetector(command);
    this.usesSignals = usesSignals;
  }

  void beginStop() {
    detector.beginStop(usesSignals);
  }

  /** With either freezer, a signal holds the process to which a debugger attaches. */
  void beginTracing() {
    detector.beginStop(/* signaled= */ true);
  }

  /** The cgroup freezer signals the processes that have left their cgroup. */
  void recordSignal() {
    detector.recordSignal();
  }

  void discardFindings() {
    detector.discardFindings();
  }

  void recordInterruption(String description) {
    detector.recordInterruption(description);
  }

  void confirmStop() {
    detector.confirmStop();
    scheduleInspection(++confirmationCount, System.nanoTime(), 0);
  }

  /** Each inspection schedules the next, so that a short stop leaves only one timer behind. */
  private void scheduleInspection(long confirmationNumber, long confirmationNanos, int index) {
    loop.scheduleAction(
        confirmationNanos + INSPECTION_DELAYS.get(index).toNanos() - System.nanoTime(),
        () -> {
          if (confirmationNumber == confirmationCount && sandbox.isStartedAndStopped()) {
            tryCompleteInspection();
            if (index + 1 < INSPECTION_DELAYS.size()) {
              scheduleInspection(confirmationNumber, confirmationNanos, index + 1);
            }
          }
        });
  }

  /**
   * Returns whether the stop may end now. Otherwise an inspection is in progress, after which
   * {@link LinuxSandbox#executeIfPermitted} is called.
   */
  boolean tryCompleteInspection() {
    if (!inspecting) {
      detector.planInspection().ifPresent(this::startInspection);
    }
    return !inspecting;
  }

  private void startInspection(Inspection inspection) {
    Optional<List<ProcessSummary>> summaries = sandbox.summarizeStop();
    Optional<Findings> immediate = summaries.flatMap(inspection::inspectSummaries);
    if (immediate.isPresent()) {
      detector.recordFindings(immediate.get());
      return;
    }
    inspecting = true;
    Optional<List<Integer>> pids =
        summaries.map(list -> list.stream().map(ProcessSummary::pid).toList());
    var _ =
        CompletableFuture.supplyAsync(
                () ->
                    inspection.inspectProcesses(
                        pids.orElseGet(() -> sandbox.listPids(new ProcessTable()))),
                EXECUTOR)
            .orTimeout(INSPECTION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .exceptionally(inspection::describeFailure)
            .thenAccept(
                findings ->
                    loop.submitAction(
                        () -> {
                          inspecting = false;
                          detector.recordFindings(findings);
                          sandbox.executeIfPermitted();
                        }));
  }

  /** Returns false if the sandbox has to be killed instead of thawed. */
  boolean endStop() {
    boolean mayContinue = detector.endStop();
    if (!watchingTimers) {
      watchTimers();
    }
    return mayContinue;
  }

  private void watchTimers() {
    watchingTimers = !finished && detector.watchTimers();
    if (watchingTimers) {
      loop.scheduleAction(TIMER_WATCH_INTERVAL.toNanos(), this::watchTimers);
    }
  }

  /** Concludes once the processes are gone. */
  Optional<Disturbance> findDisturbance() {
    finished = true;
    return detector.findDisturbance();
  }
}
