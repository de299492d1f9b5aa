package dev.freezeframe.worker.disturbance;

import dev.freezeframe.worker.disturbance.StopObservers.Observer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Follows the stops of one command, says when they need an {@link Inspection}, and draws the
 * conclusion. Not thread-safe. The command is disturbed if:
 *
 * <ul>
 *   <li>a process has noticed a stop of any length ({@link StopObservers});
 *   <li>a stop can have changed the result of a system call ({@link #recordInterruption});
 *   <li>one stop exceeded the tolerance, and a process can read a clock ({@link ClockReaders});
 *   <li>a kernel timer has counted stopped time and then expired ({@link AdvancedTimers});
 *   <li>it fails, and a process that can read a clock was found during a shorter stop.
 * </ul>
 */
public final class DisturbanceDetector {
  /** A saturated machine can delay a task for this long. See journal/frozen-time.md. */
  public static final Duration TOLERANCE = Duration.ofSeconds(2);

  /** Clocks and timers are inspected each time that this much stopped time has added up. */
  public static final Duration SAMPLING_INTERVAL = Duration.ofMillis(500);

  /** A sample that would fall due within this time is taken early, so that no thaw waits for it. */
  private static final Duration MIN_EXPECTED_STOP_LENGTH = Duration.ofMillis(250);

  /** A stop that has not ended. Its processes do not change, so its findings stay valid. */
  private static final class Stop {
    final long startNanos = System.nanoTime();
    boolean signaled;
    boolean confirmed;
    Optional<Findings> findings = Optional.empty();

    Duration getLength() {
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  private final String command;
  private final AdvancedTimers timers = new AdvancedTimers();
  private Optional<Stop> currentStop = Optional.empty();
  private int stopCount;
  private Duration stoppedTime = Duration.ZERO;
  private Duration unsampledTime = Duration.ZERO;
  private Optional<String> firstClockReader = Optional.empty();
  private Optional<String> message = Optional.empty();

  public DisturbanceDetector(String command) {
    this.command = command;
  }

  /** Begins a stop, or continues the current one, which is {@code signaled} if it uses SIGSTOP. */
  public void beginStop(boolean signaled) {
    if (currentStop.isEmpty()) {
      checkTimerExpiry();
      currentStop = Optional.of(new Stop());
    }
    currentStop.get().signaled |= signaled;
  }

  /** Records that the current stop, if any, uses SIGSTOP after all. */
  public void recordSignal() {
    currentStop.ifPresent(stop -> stop.signaled = true);
  }

  /** Does nothing before the command has started, when there is no stop to follow. */
  public void confirmStop() {
    currentStop.ifPresent(stop -> stop.confirmed = true);
  }

  /**
   * Something else has continued a process, so an inspection may have read processes that were
   * changing. An observer has noticed the stop all the same.
   */
  public void discardFindings() {
    currentStop.ifPresent(
        stop -> stop.findings = stop.findings.filter(findings -> findings.observer().isPresent()));
  }

  /** Returns what must be inspected if the current stop is to end now. */
  public Optional<Inspection> planInspection() {
    return currentStop.flatMap(this::planInspection);
  }

  private Optional<Inspection> planInspection(Stop stop) {
    Duration length = stop.getLength();
    Duration expectedLength = Collections.max(List.of(length, MIN_EXPECTED_STOP_LENGTH));
    boolean includesTimers =
        message.isEmpty() && unsampledTime.plus(expectedLength).compareTo(SAMPLING_INTERVAL) >= 0;
    boolean includesClocks =
        includesTimers && (firstClockReader.isEmpty() || length.compareTo(TOLERANCE) > 0);
    Optional<Inspection> inspection =
        Optional.of(
            new Inspection(
                command,
                stop.startNanos,
                stop.signaled,
                stop.confirmed,
                includesTimers,
                includesClocks));
    return stop.findings.map(Findings::inspection).equals(inspection)
        ? Optional.empty()
        : inspection;
  }

  /** The stop in which the inspection was planned must not have ended. */
  public void recordFindings(Findings findings) {
    currentStop.orElseThrow().findings = Optional.of(findings);
  }

  /**
   * Ends the current stop, if any, which must have been inspected. Returns false if the command has
   * to be killed instead of continued, because it might never end.
   */
  public boolean endStop() {
    return currentStop.map(this::endStop).orElse(true);
  }

  private boolean endStop(Stop stop) {
    currentStop = Optional.empty();
    Duration length = stop.getLength();
    Findings findings = stop.findings.orElseThrow();
    stopCount++;
    stoppedTime = stoppedTime.plus(length);
    if (findings.inspection().includesTimers()) {
      timers.addStoppedTime(findings.timers(), stop.startNanos, length, unsampledTime);
      unsampledTime = Duration.ZERO;
      firstClockReader = firstClockReader.or(findings::clockReader);
    } else {
      unsampledTime = unsampledTime.plus(length);
    }
    Optional<String> cause =
        findings
            .observer()
            .map(Observer::description)
            .or(() -> findings.clockReader().filter(_ -> length.compareTo(TOLERANCE) > 0));
    message = message.or(() -> cause.map(text -> describeStops(1, length, text)));
    checkTimerExpiry();
    return findings.observer().filter(Observer::mayHang).isEmpty();
  }

  /** Records that a stop has interrupted a system call that the tracer could not complete. */
  public void recordInterruption(String description) {
    message = message.or(() -> Optional.of(describeAllStops(description)));
  }

  /**
   * Notes the advanced timers that have ended without expiring, and returns whether any is left to
   * watch. One that ends after the last call before its expiry counts as expired.
   */
  public boolean watchTimers() {
    timers.removeCancelledTimers();
    return message.isEmpty() && timers.hasAdvancedTimer();
  }

  /** Concludes once the command has ended. A stop in which it was killed has changed nothing. */
  public Optional<Disturbance> findDisturbance() {
    if (currentStop.isEmpty()) {
      checkTimerExpiry();
    }
    return message
        .map(text -> new Disturbance(text, /* affectsSuccess= */ true))
        .or(
            () ->
                firstClockReader
                    .filter(_ -> stoppedTime.compareTo(SAMPLING_INTERVAL) >= 0)
                    .map(reader -> "failed after it was " + describeAllStops(reader))
                    .map(text -> new Disturbance(text, /* affectsSuccess= */ false)));
  }

  private void checkTimerExpiry() {
    if (message.isEmpty()) {
      message = timers.findExpiredTimer().map(this::describeAllStops);
    }
  }

  private String describeAllStops(String cause) {
    return describeStops(stopCount, stoppedTime, cause);
  }

  private static String describeStops(int count, Duration length, String cause) {
    String seconds = String.format(Locale.ROOT, "%.3f s", length.toMillis() / 1000.0);
    return count <= 1
        ? "stopped for %s, and %s".formatted(seconds, cause)
        : "stopped %d times for %s in total, and %s".formatted(count, seconds, cause);
  }
}
