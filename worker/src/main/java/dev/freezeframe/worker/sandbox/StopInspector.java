package dev.freezeframe.worker.sandbox;

import dev.freezeframe.worker.disturbance.DelayPolicy;
import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.disturbance.DisturbanceDetector;
import dev.freezeframe.worker.disturbance.Findings;
import dev.freezeframe.worker.disturbance.Inspection;
import dev.freezeframe.worker.linux.EventLoop;
import dev.freezeframe.worker.linux.ProcessTable;
import dev.freezeframe.worker.linux.ThreadPriority;
import dev.freezeframe.worker.tracer.ThawPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs the inspections of a sandbox's {@link DisturbanceDetector}: well after the confirmation of a
 * stop, so that they delay no freeze, and usually before the thaw, which otherwise waits for them.
 * It also samples held calls and stalls, and has a disturbed command killed. Must be called on the
 * event loop, which only an inspection that cannot block occupies.
 */
final class StopInspector {
  /** From the confirmation. After the last of them, no stop needs another inspection. */
  private static final List<Duration> INSPECTION_DELAYS =
      List.of(
          Duration.ofMillis(150),
          DisturbanceDetector.SAMPLING_INTERVAL,
          DisturbanceDetector.LONG_DELAY);

  /** A task's files can be on a server that does not answer. */
  private static final Duration INSPECTION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration TIMER_WATCH_INTERVAL = Duration.ofMillis(500);
  private static final Duration FIRST_HOLD_SAMPLE_DELAY = Duration.ofMillis(150);
  private static final Duration SAFEPOINT_POLL_INTERVAL = Duration.ofMillis(50);

  /** Far longer than a starved task needs from a reply to its own record of it. */
  private static final Duration SAFEPOINT_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration STOP_QUIET_PERIOD = Duration.ofMillis(20);
  private static final Duration MAX_YIELD_TIME = Duration.ofSeconds(1);

  /** When a stop of any sandbox was last requested or confirmed. */
  private static volatile long lastStopNanos = System.nanoTime();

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
  private final boolean hasCgroup;
  private final BooleanSupplier hasSignaled;
  private long confirmationCount;
  private boolean inspecting;
  private boolean watchingTimers;
  private boolean finished;
  private boolean callHeld;
  private boolean keepsDisturbed = true;
  private Optional<Hold> currentHold = Optional.empty();
  private volatile OptionalLong discardNanos = OptionalLong.empty();
  private volatile OptionalLong disturbanceNanos = OptionalLong.empty();
  private BooleanSupplier discardBarrier = () -> true;

  /** Present once the discard is final: when it stops waiting for {@link #discardBarrier}. */
  private OptionalLong discardDeadlineNanos = OptionalLong.empty();

  private boolean awaitingSafepoint;
  private final AtomicInteger stallInspectionCount = new AtomicInteger();
  private volatile Optional<Disturbance> abandonedCallVerdict = Optional.empty();
  private volatile boolean callAbandoned;
  private volatile OptionalLong loneSleepExpiryNanos = OptionalLong.empty();
  private volatile boolean receiveTimedOutEarly;

  /** A period in which a call of the task API is held, and no process is stopped. */
  private static final class Hold {
    final long startNanos = System.nanoTime();
    long sampledNanos = startNanos;
  }

  /** {@code hasSignaled} tells whether the current stop has used SIGSTOP. */
  StopInspector(
      LinuxSandbox sandbox,
      EventLoop loop,
      String command,
      boolean hasCgroup,
      BooleanSupplier hasSignaled) {
    this.sandbox = sandbox;
    this.loop = loop;
    this.detector = new DisturbanceDetector(command);
    this.hasCgroup = hasCgroup;
    this.hasSignaled = hasSignaled;
  }

  void setPolicy(DelayPolicy policy) {
    detector.setPolicy(policy);
  }

  /** See {@link Sandbox#setDiscardBarrier}. */
  void setDiscardBarrier(BooleanSupplier barrier) {
    discardBarrier = barrier;
  }

  private static void recordStopProgress() {
    lastStopNanos = System.nanoTime();
  }

  void beginStop() {
    recordStopProgress();
    currentHold = Optional.empty();
    detector.beginStop(hasCgroup);
  }

  ThawPolicy planThaw() {
    return detector.planThaw();
  }

  void requireReinspection() {
    detector.requireReinspection();
  }

  void recordInterruption(String description) {
    detector.recordInterruption(description);
  }

  void recordFatalSignal(int signal) {
    detector.recordFatalSignal(signal);
  }

  void setCallHeld(boolean held) {
    callHeld = held;
    updateHold();
    discardIfDue();
  }

  /** Must also be called after a thaw, which a held call can outlast. */
  void updateHold() {
    if (!callHeld || !sandbox.isExecuting()) {
      currentHold = Optional.empty();
    } else if (currentHold.isEmpty()) {
      var hold = new Hold();
      currentHold = Optional.of(hold);
      loop.scheduleAction(FIRST_HOLD_SAMPLE_DELAY.toNanos(), () -> sampleHold(hold));
    }
  }

  /** The processes keep changing, so a hold is inspected repeatedly. */
  private void sampleHold(Hold hold) {
    if (finished || !currentHold.equals(Optional.of(hold))) {
      return;
    }
    long longDelayNanos = DisturbanceDetector.LONG_DELAY.toNanos();
    long nowNanos = System.nanoTime();
    boolean isLong = nowNanos - hold.startNanos > longDelayNanos;
    // The first sample of a long hold also covers the time before it.
    long startNanos =
        hold.sampledNanos - hold.startNanos > longDelayNanos ? hold.sampledNanos : hold.startNanos;
    hold.sampledNanos = nowNanos;
    inspectInBackground(
        detector.planRunningInspection(nowNanos),
        findings -> {
          detector.recordRunningDelay(
              findings, isLong ? Duration.ofNanos(nowNanos - startNanos) : Duration.ZERO, isLong);
          applyEvidence();
          loop.scheduleAction(
              DisturbanceDetector.SAMPLING_INTERVAL.toNanos(), () -> sampleHold(hold));
        });
  }

  /** Records that the worker has not run for {@code length}, until now. */
  void recordStall(Duration length, boolean wasLogFull) {
    stallInspectionCount.incrementAndGet();
    Inspection inspection = detector.recordStall(length, wasLogFull);
    abandonedCallVerdict = detector.judgeAbandonedCall();
    applyEvidence();
    inspectInBackground(
        inspection,
        findings -> {
          detector.recordRunningDelay(findings, length, /* isLong= */ true);
          applyEvidence();
          stallInspectionCount.decrementAndGet();
        });
  }

  /** Thread-safe. */
  boolean isInspectingStall() {
    return stallInspectionCount.get() > 0;
  }

  /** Thread-safe, and also valid after {@link #findDisturbance}. */
  void recordAbandonedCall() {
    callAbandoned = true;
    loop.submitAction(this::applyEvidence);
  }

  /** Thread-safe. */
  Optional<Disturbance> findAbandonedCall() {
    return callAbandoned ? abandonedCallVerdict : Optional.empty();
  }

  /** Thread-safe. */
  void recordReceiveTimeout() {
    if (!receiveTimedOutEarly && isDue(loneSleepExpiryNanos)) {
      receiveTimedOutEarly = true;
      loop.submitAction(this::applyEvidence);
    }
  }

  /** Thread-safe. */
  Optional<Disturbance> findEarlyReceiveTimeout() {
    return Optional.of(DisturbanceDetector.EARLY_RECEIVE_TIMEOUT).filter(_ -> receiveTimedOutEarly);
  }

  /** See {@link Sandbox#setKeepsDisturbed}. */
  void setKeepsDisturbed(boolean keeps) {
    keepsDisturbed = keeps;
    applyEvidence();
  }

  /** Returns whether the command is disturbed and has to be killed. Thread-safe. */
  boolean isDiscardDue() {
    return isDue(discardNanos);
  }

  /** Returns whether the command is known to be disturbed, even if it is kept. Thread-safe. */
  boolean isDisturbed() {
    return isDue(disturbanceNanos) || isDiscardDue() || receiveTimedOutEarly;
  }

  private static boolean isDue(OptionalLong dueNanos) {
    return dueNanos.isPresent() && System.nanoTime() - dueNanos.getAsLong() >= 0;
  }

  /**
   * Makes the verdict of {@link #isDiscardDue} final, even if its timer has been cancelled since.
   */
  private void confirmDiscard() {
    detector.watchTimers();
    detector.recordInterruption("it had a timer that expired early");
    if (discardDeadlineNanos.isEmpty()) {
      discardDeadlineNanos = OptionalLong.of(System.nanoTime() + SAFEPOINT_TIMEOUT.toNanos());
      discardNanos = OptionalLong.of(System.nanoTime());
    }
  }

  /** See {@link Sandbox#discardCommand}. */
  void requestDiscard(String cause) {
    if (!finished) {
      detector.watchTimers();
      detector.recordDisturbance(new Disturbance(cause, /* affectsSuccess= */ true));
      confirmDiscard();
      discardIfDue();
    }
  }

  /** Returns whether the command may be killed now. Otherwise the discard is tried again later. */
  boolean tryBeginDiscard() {
    confirmDiscard();
    if (discardBarrier.getAsBoolean()
        || System.nanoTime() - discardDeadlineNanos.getAsLong() >= 0) {
      return true;
    }
    if (!awaitingSafepoint) {
      awaitingSafepoint = true;
      loop.scheduleAction(
          SAFEPOINT_POLL_INTERVAL.toNanos(),
          () -> {
            awaitingSafepoint = false;
            discardIfDue();
          });
    }
    return false;
  }

  void confirmStop() {
    recordStopProgress();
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
    if (hasSignaled.getAsBoolean()) {
      detector.recordSignal();
    }
    if (!inspecting) {
      detector.planInspection().ifPresent(this::startInspection);
    }
    return !inspecting;
  }

  private void startInspection(Inspection inspection) {
    Optional<Findings> immediate = inspection.findTrivialFindings();
    if (immediate.isPresent()) {
      detector.recordFindings(immediate.get());
      return;
    }
    inspecting = true;
    inspectInBackground(
        inspection,
        findings -> {
          inspecting = false;
          detector.recordFindings(findings);
          loop.submitAction(sandbox::executeIfPermitted);
        });
  }

  private void inspectInBackground(Inspection inspection, Consumer<Findings> onInspected) {
    var result = new CompletableFuture<Findings>();
    long requestNanos = System.nanoTime();
    // The timeout excludes the time in the queue, which belongs to other tasks.
    var _ =
        result
            .completeAsync(
                () -> {
                  yieldToStops(requestNanos);
                  var _ = result.orTimeout(INSPECTION_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                  return inspection.inspectProcesses(sandbox.listPids(new ProcessTable()));
                },
                EXECUTOR)
            .exceptionally(inspection::describeFailure)
            .thenAccept(findings -> loop.submitAction(() -> onInspected.accept(findings)));
  }

  /** The inspections of one pause can still be queued when the next needs the CPU. */
  private static void yieldToStops(long requestNanos) {
    while (System.nanoTime() - lastStopNanos < STOP_QUIET_PERIOD.toNanos()
        && System.nanoTime() - requestNanos < MAX_YIELD_TIME.toNanos()) {
      LockSupport.parkNanos(STOP_QUIET_PERIOD.toNanos() / 4);
    }
  }

  /** Returns false if the sandbox has to be killed instead of thawed. */
  boolean endStop(Optional<String> interruption, Set<Integer> extendedThreadIds) {
    detector.endStop(extendedThreadIds);
    interruption.ifPresent(detector::recordInterruption);
    // Stopped time does not bring the command closer to a safepoint.
    if (discardDeadlineNanos.isPresent()) {
      discardDeadlineNanos = OptionalLong.of(System.nanoTime() + SAFEPOINT_TIMEOUT.toNanos());
    }
    updateVerdict();
    return !(isDiscardDue() && tryBeginDiscard());
  }

  private void applyEvidence() {
    updateVerdict();
    discardIfDue();
  }

  private void updateVerdict() {
    if (discardDeadlineNanos.isPresent()) {
      return;
    }
    findAbandonedCall().or(this::findEarlyReceiveTimeout).ifPresent(detector::recordDisturbance);
    loneSleepExpiryNanos = detector.findLoneSleepExpiry();
    if (!finished && detector.watchTimers() && !watchingTimers) {
      watchingTimers = true;
      loop.scheduleAction(
          TIMER_WATCH_INTERVAL.toNanos(),
          () -> {
            watchingTimers = false;
            applyEvidence();
          });
    }
    discardNanos = detector.findDisturbanceNanos(/* onlyIfMayHang= */ keepsDisturbed);
    disturbanceNanos = detector.findDisturbanceNanos(/* onlyIfMayHang= */ false);
  }

  /** A command that is stopped or held stays available to the debugger until the resume. */
  private void discardIfDue() {
    if (!finished && currentHold.isEmpty() && !sandbox.needsThaw() && isDiscardDue()) {
      sandbox.discardCommand();
    }
  }

  /** Concludes once the processes are gone. */
  Optional<Disturbance> findDisturbance() {
    finished = true;
    return detector.findDisturbance();
  }
}
