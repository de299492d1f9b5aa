package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.disturbance.DisturbanceDetector;
import dev.freezeframe.worker.disturbance.Inspection;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessTable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the inspections of a sandbox's {@link DisturbanceDetector}: well after the confirmation of a
 * stop, so that they delay no freeze, and usually before the thaw, which otherwise waits for them.
 * Must be called on the event loop, which an inspection never occupies.
 */
final class StopInspector {
  /** From the confirmation. After the last of them, no stop needs another inspection. */
  private static final List<Duration> INSPECTION_DELAYS =
      List.of(Duration.ofMillis(100), DisturbanceDetector.SAMPLING_INTERVAL);

  /** A task's files can be on a server that does not answer. */
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration TIMER_WATCH_INTERVAL = Duration.ofMillis(500);
  private static final int THREAD_COUNT = 2;

  /** A blocked native read on a virtual thread would hold one of the worker's few carriers. */
  private static final Executor EXECUTOR =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("stop-inspector").daemon().factory());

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

  void confirmStop() {
    detector.confirmStop();
    long confirmationNumber = ++confirmationCount;
    for (Duration delay : INSPECTION_DELAYS) {
      loop.scheduleAction(
          delay.toNanos(),
          () -> {
            if (confirmationNumber == confirmationCount && sandbox.isStartedAndStopped()) {
              tryCompleteInspection();
            }
          });
    }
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
    inspecting = true;
    var _ =
        CompletableFuture.supplyAsync(
                () -> inspection.inspectProcesses(sandbox.listPids(new ProcessTable())), EXECUTOR)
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
