package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.KernelTimers.Timer;
import dev.freezeframe.worker.disturbance.KernelTimers.TimerKind;
import dev.freezeframe.worker.disturbance.StopObservers.Observer;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.tracer.ThawPolicy;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Follows the delays that the worker imposes on one command, says when they need an {@link
 * Inspection}, and draws the conclusion. A delay is a stop, a held call of the task API, or a stall
 * of the worker. Not thread-safe. The command is disturbed if:
 *
 * <ul>
 *   <li>a process has noticed a stop of any length ({@link StopObservers});
 *   <li>a stop can have changed the result of a system call ({@link #recordInterruption});
 *   <li>the long delays of processes that can read a clock exceed the tolerance in total ({@link
 *       ClockReaders});
 *   <li>all delays of such a script do, if the {@link DelayPolicy} counts them;
 *   <li>a kernel timer has counted a delay and then expired ({@link AdvancedTimers}, {@link
 *       Alarms}, {@link AlarmExits});
 *   <li>a lone sleep has done so, and a later {@code receive} times out ({@link
 *       #findLoneSleepExpiry}), or the command may precede a receiver;
 *   <li>stalls exceed the tolerance in total, and a timeout can have expired in them ({@link
 *       StallTimeouts});
 *   <li>it fails, and a process that can read a clock was found during a shorter delay.
 * </ul>
 *
 * <p>A sleep that the tracer has extended by a stop ({@link #planThaw}) has not counted it.
 */
public final class DisturbanceDetector {
  /** A saturated machine can delay a task for this long. See journal/frozen-time.md. */
  public static final Duration TOLERANCE = Duration.ofSeconds(2);

  /** Delays of over this length add up for a clock reader. See journal/frozen-time.md. */
  public static final Duration LONG_DELAY = Duration.ofSeconds(1);

  /** Clocks and timers are inspected each time that this much stopped time has added up. */
  public static final Duration SAMPLING_INTERVAL = Duration.ofMillis(500);

  /** See {@link #findLoneSleepExpiry}. */
  public static final Disturbance EARLY_RECEIVE_TIMEOUT =
      new Disturbance(
          "stopped for over 2 s of its sleeps, and a later receive timed out",
          /* affectsSuccess= */ true);

  /** A sample that would fall due within this time is taken early, so that no thaw waits for it. */
  private static final Duration MIN_EXPECTED_STOP_LENGTH = Duration.ofMillis(250);

  /** What an extended sleep must leave of a {@code timeout} for the work after it. */
  private static final Duration MIN_TIME_AFTER_EXTENDED_SLEEP = Duration.ofMinutes(1);

  /** A stop that has not ended. */
  private static final class Stop {
    final long startNanos = System.nanoTime();
    boolean usesCgroup;
    boolean signaled;
    boolean confirmed;
    boolean needsReinspection;
    Optional<Findings> findings = Optional.empty();

    Duration getLength() {
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  /** A sum of delays. */
  private static final class Total {
    int stopCount;
    boolean hasOnlyStops = true;
    Duration length = Duration.ZERO;

    Total addDelay(Duration delayLength, boolean isStop) {
      stopCount += isStop ? 1 : 0;
      hasOnlyStops &= isStop;
      length = length.plus(delayLength);
      return this;
    }

    Total addTotal(Total other) {
      stopCount += other.stopCount;
      hasOnlyStops &= other.hasOnlyStops;
      length = length.plus(other.length);
      return this;
    }

    String describeCause(String cause) {
      String seconds = String.format(Locale.ROOT, "%.3f s", length.toMillis() / 1000.0);
      if (!hasOnlyStops) {
        return "delayed for %s by a held call or a stalled worker, and %s"
            .formatted(seconds, cause);
      }
      return stopCount <= 1
          ? "stopped for %s, and %s".formatted(seconds, cause)
          : "stopped %d times for %s in total, and %s".formatted(stopCount, seconds, cause);
    }
  }

  private final String command;
  private final AdvancedTimers timers = new AdvancedTimers();
  private final AdvancedTimers loneSleeps = new AdvancedTimers();
  private final Total allDelays = new Total();
  private final Total clockReaderDelays = new Total();
  private final Total scriptDelays = new Total();
  private final AlarmExits alarmExits = new AlarmExits();
  private DelayPolicy policy =
      new DelayPolicy(/* isObserved= */ false, /* countsShortStops= */ false);
  private Optional<Stop> currentStop = Optional.empty();
  private Total unsampledStops = new Total();
  private int pendingStallInspectionCount;
  private Duration stalledTime = Duration.ZERO;
  private Optional<String> firstClockReader = Optional.empty();
  private Optional<String> message = Optional.empty();
  private boolean mayHang;

  /** Whether the latest search for clock readers in a stop has found none. */
  private boolean isClockFree;

  /** The timers that the latest sample of a stop has found. */
  private List<Timer> sampledTimers = List.of();

  /** Whether a stop has extended only some of the sleeps, which may race each other. */
  private boolean hasMixedSleeps;

  public DisturbanceDetector(String command) {
    this.command = command;
  }

  /** Must precede the first delay. */
  public void setPolicy(DelayPolicy policy) {
    this.policy = policy;
  }

  /** Begins a stop, or continues the current one. */
  public void beginStop(boolean mayUseCgroup) {
    if (currentStop.isEmpty()) {
      checkTimerExpiry();
      currentStop = Optional.of(new Stop());
      currentStop.get().usesCgroup = mayUseCgroup;
    }
  }

  /** Records that the current stop, if any, has used SIGSTOP. */
  public void recordSignal() {
    currentStop.ifPresent(stop -> stop.signaled = true);
  }

  /** Does nothing before the command has started, when there is no stop to follow. */
  public void confirmStop() {
    currentStop.ifPresent(stop -> stop.confirmed = true);
  }

  /** Something else has continued a process, so the last inspection may be incomplete. */
  public void requireReinspection() {
    currentStop.ifPresent(stop -> stop.needsReinspection = true);
  }

  /**
   * Returns how the calls of the current stop are treated. Sleeps are not extended beside a clock
   * reader, a timer or a shortened sleep, whose deadline a longer sleep could make the command
   * miss.
   */
  public ThawPolicy planThaw() {
    return new ThawPolicy(
        policy.suspectsDescriptors(),
        currentStop.stream()
            .filter(
                _ ->
                    policy.mayPrecedeReceiver()
                        && isClockFree
                        && areOtherTimersDistant()
                        && !hasMixedSleeps)
            // A short stop shortens the sleeps of other tasks without disturbing them.
            .filter(stop -> stop.getLength().compareTo(LONG_DELAY) > 0)
            .mapToLong(stop -> stop.startNanos)
            .findAny());
  }

  /** Returns whether each timer is a sleep, or a {@code timeout} that far outlasts every sleep. */
  private boolean areOtherTimersDistant() {
    Duration longestSleep =
        sampledTimers.stream()
            .filter(Timer::isSleep)
            .map(timer -> timer.timeout().maxRemaining())
            .max(Duration::compareTo)
            .orElse(Duration.ZERO);
    long nowNanos = System.nanoTime();
    return sampledTimers.stream()
        .filter(timer -> !timer.isSleep())
        .allMatch(
            timer ->
                timer.kind() == TimerKind.EXACT
                    && Duration.ofNanos(timer.timeout().earliestExpiryNanos() - nowNanos)
                            .compareTo(longestSleep.plus(MIN_TIME_AFTER_EXTENDED_SLEEP))
                        > 0);
  }

  private boolean countsSuspicions(boolean isLongDelay) {
    return policy.countsSuspicions() && (isLongDelay || policy.countsShortStops());
  }

  /** Returns what must be inspected if the current stop is to end now. */
  public Optional<Inspection> planInspection() {
    return currentStop.flatMap(this::planInspection);
  }

  private Optional<Inspection> planInspection(Stop stop) {
    Duration length = stop.getLength();
    Duration expectedLength = Collections.max(List.of(length, MIN_EXPECTED_STOP_LENGTH));
    boolean includesTimers =
        !mayHang && unsampledStops.length.plus(expectedLength).compareTo(SAMPLING_INTERVAL) >= 0;
    boolean includesClocks =
        includesTimers
            && message.isEmpty()
            && (firstClockReader.isEmpty() || length.compareTo(LONG_DELAY) > 0);
    Optional<Inspection> inspection =
        Optional.of(
            new Inspection(
                command,
                stop.startNanos,
                stop.signaled,
                stop.confirmed,
                includesTimers,
                includesClocks,
                /* followsStall= */ false,
                policy));
    return !stop.needsReinspection && stop.findings.map(Findings::inspection).equals(inspection)
        ? Optional.empty()
        : inspection;
  }

  /** The stop in which the inspection was planned must not have ended. */
  public void recordFindings(Findings findings) {
    Stop stop = currentStop.orElseThrow();
    stop.needsReinspection = false;
    Findings merged = stop.findings.map(findings::merge).orElse(findings);
    stop.findings = Optional.of(merged);
    if (merged.inspection().includesClocks()) {
      isClockFree = merged.clockReader().isEmpty();
    }
    if (merged.inspection().includesTimers()) {
      sampledTimers = merged.timers();
    }
  }

  /**
   * Ends the current stop, if any, which must have been inspected. Reads procfs.
   *
   * @param extendedThreadIds the threads whose sleeps exclude this stop
   */
  public void endStop(Set<Integer> extendedThreadIds) {
    currentStop.ifPresent(stop -> endStop(stop, extendedThreadIds));
  }

  private void endStop(Stop stop, Set<Integer> extendedThreadIds) {
    currentStop = Optional.empty();
    Duration length = stop.getLength();
    Findings findings = stop.findings.orElseThrow().withoutSleeps(extendedThreadIds);
    hasMixedSleeps |=
        !extendedThreadIds.isEmpty() && findings.timers().stream().anyMatch(Timer::isSleep);
    allDelays.addDelay(length, /* isStop= */ true);
    findings
        .observer()
        .or(
            () ->
                Alarms.findExpiredAlarm(findings.stoppedProcesses(), stop.usesCgroup)
                    .map(alarm -> new Observer(alarm, /* mayHang= */ true)))
        .ifPresent(
            observer -> {
              mayHang |= observer.mayHang();
              recordCause(new Total().addDelay(length, /* isStop= */ true), observer.description());
            });
    if (findings.inspection().includesTimers()) {
      watchAlarmExits(findings);
      addSample(findings, length, length.compareTo(LONG_DELAY) > 0, /* isStop= */ true);
    } else {
      unsampledStops.addDelay(length, /* isStop= */ true);
    }
    checkTimerExpiry();
  }

  private void watchAlarmExits(Findings findings) {
    // This also frees the PIDs of the processes that have ended.
    checkAlarmExits();
    try {
      alarmExits.watchProcesses(findings.stoppedProcesses());
    } catch (ErrnoException e) {
      recordCause(allDelays, "the worker could not watch its processes: " + e.getMessage());
    }
  }

  private void checkAlarmExits() {
    alarmExits
        .pollExits()
        .ifPresent(
            cause -> {
              mayHang = true;
              recordCause(allDelays, cause);
            });
  }

  /** Returns the inspection for a delay since {@code startNanos} that has stopped no process. */
  public Inspection planRunningInspection(long startNanos) {
    return planRunningInspection(startNanos, /* followsStall= */ false);
  }

  private Inspection planRunningInspection(long startNanos, boolean followsStall) {
    return new Inspection(
        command,
        startNanos,
        /* signaled= */ false,
        /* confirmed= */ false,
        /* includesTimers= */ true,
        /* includesClocks= */ message.isEmpty(),
        followsStall,
        policy);
  }

  /**
   * Records {@code length} of a delay that has stopped no process.
   *
   * @param isLong whether the whole delay has exceeded {@link #LONG_DELAY}
   */
  public void recordRunningDelay(Findings findings, Duration length, boolean isLong) {
    allDelays.addDelay(length, /* isStop= */ false);
    pendingStallInspectionCount -= findings.inspection().followsStall() ? 1 : 0;
    findings.observer().ifPresent(observer -> recordCause(allDelays, observer.description()));
    addSample(findings, length, isLong, /* isStop= */ false);
    checkTimerExpiry();
  }

  /**
   * Records a stall of the worker that has just ended, and returns the inspection whose findings
   * belong in {@link #recordRunningDelay}.
   */
  public Inspection recordStall(Duration length, boolean wasLogFull) {
    stalledTime = stalledTime.plus(length);
    boolean exceedsTolerance = stalledTime.compareTo(TOLERANCE) > 0;
    if (exceedsTolerance && wasLogFull) {
      recordStallCause("it may have waited to write its log");
    } else if (exceedsTolerance && new ScriptText(command).mayStartTimeout()) {
      recordStallCause("its command has a timeout that may have expired");
    }
    pendingStallInspectionCount += exceedsTolerance ? 1 : 0;
    return planRunningInspection(System.nanoTime() - length.toNanos(), exceedsTolerance);
  }

  /** Returns what it means, given the stalls so far, if the command abandons a task API call. */
  public Optional<Disturbance> judgeAbandonedCall() {
    return Optional.of(describeStalls("it gave up waiting for a call of the task API"))
        .filter(_ -> stalledTime.compareTo(TOLERANCE) > 0)
        .map(text -> new Disturbance(text, /* affectsSuccess= */ true));
  }

  public void recordDisturbance(Disturbance disturbance) {
    message = message.or(() -> Optional.of(disturbance.message()));
  }

  private void recordStallCause(String cause) {
    message = message.or(() -> Optional.of(describeStalls(cause)));
  }

  private String describeStalls(String cause) {
    return new Total().addDelay(stalledTime, /* isStop= */ false).describeCause(cause);
  }

  private void addSample(Findings findings, Duration length, boolean isLong, boolean isStop) {
    var sample =
        new AdvancedTimers.Sample(
            findings.inspection().stopNanos(),
            length,
            unsampledStops.length,
            unsampledStops.stopCount,
            /* addsUpSleeps= */ countsSuspicions(isLong));
    Predicate<Timer> isLoneSleep = timer -> timer.kind() == TimerKind.LONE_SLEEP;
    // The rules for clock readers already cover their sleeps.
    boolean countsLoneSleeps =
        isStop && isLong && isClockFree && policy.mayPrecedeReceiver() && policy.countsSuspicions();
    timers.addStoppedTime(
        findings.timers().stream()
            .filter(timer -> countsLoneSleeps || !isLoneSleep.test(timer))
            .toList(),
        sample);
    loneSleeps.addStoppedTime(findings.timers().stream().filter(isLoneSleep).toList(), sample);
    firstClockReader = firstClockReader.or(findings::clockReader);
    if (isLong
        && findings.clockReader().isPresent()
        && clockReaderDelays.addDelay(length, isStop).length.compareTo(TOLERANCE) > 0) {
      recordCause(clockReaderDelays, findings.clockReader().get());
    }
    if (findings.scriptClockReader().isPresent()
        && scriptDelays
                .addTotal(unsampledStops)
                .addDelay(length, isStop)
                .length
                .compareTo(TOLERANCE)
            > 0) {
      recordCause(scriptDelays, findings.scriptClockReader().get());
    }
    unsampledStops = new Total();
  }

  /**
   * Returns when a lone sleep ends that has counted more stopped time than the tolerance. The
   * task's senders have lost that time, so a {@code receive} that times out later disturbs the
   * command.
   */
  public OptionalLong findLoneSleepExpiry() {
    return policy.countsSuspicions()
        ? loneSleeps.findEarliestExpiry(_ -> true)
        : OptionalLong.empty();
  }

  /** Records that a stop has interrupted a system call that the tracer could not complete. */
  public void recordInterruption(String description) {
    recordCause(allDelays, description);
  }

  /** Records that {@code signal} has ended the command, which the worker has not killed. */
  public void recordFatalSignal(int signal) {
    Total total =
        currentStop
            .map(stop -> allDelays.addDelay(stop.getLength(), /* isStop= */ true))
            .orElse(allDelays);
    boolean mayBeTimerSignal =
        signal == Alarms.SIGALRM
            || currentStop.flatMap(stop -> stop.findings).stream()
                .anyMatch(findings -> findings.timers().stream().anyMatch(Timer::isRearmable));
    if (mayBeTimerSignal && total.length.compareTo(SAMPLING_INTERVAL) >= 0) {
      recordCause(total, "a timer may have sent the signal " + signal + " that ended it");
    }
  }

  /**
   * Notes the advanced timers that have ended, and returns whether any is left to watch. One that
   * ends after the last call before its expiry counts as expired.
   */
  public boolean watchTimers() {
    timers.removeCancelledTimers();
    checkAlarmExits();
    if (currentStop.isEmpty()) {
      checkTimerExpiry();
    }
    return !mayHang && (timers.hasPendingTimer() || alarmExits.hasWatchedProcess());
  }

  /**
   * Returns the monotonic time from which the command is known to be disturbed, unless a timer is
   * cancelled first.
   *
   * @param onlyIfMayHang ignore a disturbance after which the command can be expected to go on
   */
  public OptionalLong findDisturbanceNanos(boolean onlyIfMayHang) {
    return (onlyIfMayHang ? mayHang : message.isPresent())
        ? OptionalLong.of(System.nanoTime())
        : timers.findEarliestExpiry(timer -> !onlyIfMayHang || timer.kind() == TimerKind.EXACT);
  }

  /** Concludes once the command has ended. A stop in which it was killed has changed nothing. */
  public Optional<Disturbance> findDisturbance() {
    checkAlarmExits();
    alarmExits.close();
    if (pendingStallInspectionCount > 0
        && policy.isObserved()
        && !StallTimeouts.isTimeoutFree(command)) {
      recordStallCause(StallTimeouts.OBSERVED_CAUSE);
    }
    if (currentStop.isEmpty()) {
      checkTimerExpiry();
    }
    return message
        .map(text -> new Disturbance(text, /* affectsSuccess= */ true))
        .or(
            () ->
                firstClockReader
                    .filter(_ -> allDelays.length.compareTo(SAMPLING_INTERVAL) >= 0)
                    .map(reader -> "failed after it was " + allDelays.describeCause(reader))
                    .map(text -> new Disturbance(text, /* affectsSuccess= */ false)));
  }

  private void checkTimerExpiry() {
    timers.findExpiredTimer().ifPresent(description -> recordCause(allDelays, description));
  }

  private void recordCause(Total delays, String cause) {
    message = message.or(() -> Optional.of(delays.describeCause(cause)));
  }
}
