package dev.freezeframe.worker.disturbance;

import dev.freezeframe.protocol.OnPause;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The delays that the worker has imposed on one command, and the verdict on its result. The first
 * disturbance of the greatest severity counts. Thread-safe.
 */
public final class DelayRecord {
  /** A saturated machine can delay a task for this long too. See journal/frozen-time.md. */
  public static final Duration TOLERANCE = Duration.ofSeconds(2);

  private OnPause policy = OnPause.ON_PAUSE_DEFAULT;
  private Optional<Disturbance> verdict = Optional.empty();
  private int stopCount;
  private long stoppedNanos;
  private OptionalLong stopStartNanos = OptionalLong.empty();
  private Duration stalledTime = Duration.ZERO;
  private OptionalLong firstStallNanos = OptionalLong.empty();

  public synchronized void setPolicy(OnPause newPolicy) {
    policy = newPolicy;
  }

  public synchronized Optional<Disturbance> findVerdict() {
    return verdict;
  }

  /** Begins a stop, or continues the current one. */
  public synchronized void beginStop() {
    if (stopStartNanos.isEmpty()) {
      stopStartNanos = OptionalLong.of(System.nanoTime());
      stopCount++;
    }
  }

  /** Ends the current stop, if any. */
  public synchronized void endStop() {
    if (stopStartNanos.isEmpty()) {
      return;
    }
    stoppedNanos += System.nanoTime() - stopStartNanos.getAsLong();
    stopStartNanos = OptionalLong.empty();
    if (policy == OnPause.ON_PAUSE_RERUN) {
      recordLeak(new Disturbance("its on_pause is rerun", /* affectsSuccess= */ true));
    }
  }

  /** Records a way in which the command can have noticed its stops. */
  public synchronized void recordLeak(Disturbance leak) {
    long nanos = stoppedNanos + (System.nanoTime() - stopStartNanos.orElseGet(System::nanoTime));
    String length = formatSeconds(Duration.ofNanos(nanos));
    recordDelay(
        stopCount <= 1
            ? "stopped for " + length
            : "stopped %d times for %s in total".formatted(stopCount, length),
        leak);
  }

  /** Records that a call has been held for {@code length} while the command had to run on. */
  public synchronized void recordHeldCall(Duration length) {
    if (length.compareTo(TOLERANCE) > 0) {
      recordDelay(
          "delayed for " + formatSeconds(length) + " by a held call",
          createHang("its clocks ran on, because another thread had yet to reach a safepoint"));
    }
  }

  /** Records that the worker has not run for {@code length}, until now. */
  public synchronized void recordStall(Duration length) {
    stalledTime = stalledTime.plus(length);
    if (firstStallNanos.isEmpty()) {
      firstStallNanos = OptionalLong.of(System.nanoTime() - length.toNanos());
    }
    recordStallEffect(new Disturbance("it may have waited for that", /* affectsSuccess= */ false));
  }

  /**
   * Records a sign that the command was blocked by the worker at {@code nanos}, and that one of its
   * timeouts can have expired. It counts only after stalls that exceed the tolerance.
   */
  public synchronized void recordBlockage(String cause, long nanos) {
    if (firstStallNanos.isPresent() && nanos - firstStallNanos.getAsLong() >= 0) {
      recordStallEffect(createHang(cause));
    }
  }

  /** Unlike the other causes, this one also applies with {@code on_pause: continue}. */
  public synchronized void recordDiscard(String cause) {
    mergeVerdict(createHang(cause));
  }

  private void recordStallEffect(Disturbance effect) {
    if (stalledTime.compareTo(TOLERANCE) > 0) {
      recordDelay("delayed for " + formatSeconds(stalledTime) + " by a stalled worker", effect);
    }
  }

  private void recordDelay(String delay, Disturbance effect) {
    if (policy != OnPause.ON_PAUSE_CONTINUE) {
      String prefix = effect.affectsSuccess() ? "" : "failed after it was ";
      mergeVerdict(
          new Disturbance(
              prefix + delay + ", and " + effect.message(),
              effect.affectsSuccess(),
              effect.mayHang()));
    }
  }

  private void mergeVerdict(Disturbance next) {
    Disturbance first =
        verdict.filter(found -> found.affectsSuccess() || !next.affectsSuccess()).orElse(next);
    verdict =
        Optional.of(
            new Disturbance(
                first.message(), first.affectsSuccess(), first.mayHang() || next.mayHang()));
  }

  private static Disturbance createHang(String cause) {
    return new Disturbance(cause, /* affectsSuccess= */ true, /* mayHang= */ true);
  }

  private static String formatSeconds(Duration length) {
    return String.format(Locale.ROOT, "%.3f s", length.toMillis() / 1000.0);
  }
}
