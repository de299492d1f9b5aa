package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.time.CallInjector.BUFFER;
import static dev.freezeframe.worker.time.TimeCall.ITIMER_REAL;
import static dev.freezeframe.worker.time.Timespec.MICROSECONDS;
import static dev.freezeframe.worker.time.Timespec.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import dev.freezeframe.worker.linux.KernelClock;
import dev.freezeframe.worker.linux.SeizedThread;
import dev.freezeframe.worker.linux.SeizedThread.PendingSignal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The alarm and the POSIX timers of one process, which only its own threads can set. */
final class ProcessTimers {
  private static final int SETITIMER = TimeCall.SETITIMER.getNumber();
  private static final int TIMER_SETTIME = TimeCall.TIMER_SETTIME.getNumber();
  private static final int TIMER_GETTIME = 224;
  private static final int SIGALRM = 14;
  private static final int SI_TIMER = -2;

  /** Stands for {@code ITIMER_REAL}, which {@code alarm} sets too. */
  private static final PosixTimer ALARM = new PosixTimer(-1, KernelClock.MONOTONIC);

  /** The timers that the last suspension has disarmed. */
  private Map<PosixTimer, TimerSetting> settings = Map.of();

  private boolean hasPosixTimer;

  /**
   * Disarms the timers, and returns whether one may have expired since the stop.
   *
   * @param offsetNanos the clock offset with which they were armed
   */
  boolean suspendTimers(CallInjector injector, List<Integer> heldThreadIds, long offsetNanos)
      throws IOException {
    int threadId = heldThreadIds.getFirst();
    Map<PosixTimer, TimerSetting> previousSettings = settings;
    settings = new HashMap<>();
    List<PosixTimer> timers = PosixTimer.listTimers(threadId);
    hasPosixTimer = !timers.isEmpty();
    for (PosixTimer timer : timers) {
      long startNanos = System.nanoTime();
      long[] words = injector.injectWithBuffer(TIMER_GETTIME, new long[4], timer.id(), BUFFER);
      // timer_settime would discard the pending signal of a timer that has expired.
      if (TimerSetting.isArmed(words)) {
        settings.put(
            timer, TimerSetting.decodeSetting(words, NANOSECONDS, startNanos, offsetNanos));
      }
    }
    Set<Integer> pendingTimerIds = timers.isEmpty() ? Set.of() : listPendingTimerIds(heldThreadIds);
    for (PosixTimer timer : settings.keySet()) {
      injector.injectWithBuffer(TIMER_SETTIME, new long[4], timer.id(), 0, BUFFER, 0);
    }
    settings.replaceAll(
        (timer, setting) -> setting.rewindPeriods(pendingTimerIds.contains(timer.id()) ? 1 : 0));
    suspendAlarm(injector, offsetNanos);
    settings.replaceAll(
        (timer, setting) ->
            previousSettings.containsKey(timer)
                ? setting.alignWith(previousSettings.get(timer))
                : setting);
    return TaskAccess.readStatus(threadId).hasSignal("ShdPnd", SIGALRM)
        || timers.stream().anyMatch(timer -> pendingTimerIds.contains(timer.id()));
  }

  /** Includes the disarmed ones. */
  boolean hasAnyTimer() {
    return hasPosixTimer || hasSuspendedTimer();
  }

  boolean hasSuspendedTimer() {
    return !settings.isEmpty();
  }

  void resumeTimers(CallInjector injector, long offsetNanos) throws IOException {
    for (Map.Entry<PosixTimer, TimerSetting> entry : settings.entrySet()) {
      PosixTimer timer = entry.getKey();
      TimerSetting setting = entry.getValue();
      if (timer.equals(ALARM)) {
        long startNanos = System.nanoTime();
        injector.injectWithBuffer(
            SETITIMER, setting.encodeRelative(offsetNanos), ITIMER_REAL, BUFFER, 0);
        entry.setValue(setting.withError(System.nanoTime() - startNanos + MICROSECONDS));
      } else {
        long[] words = setting.encodeAbsolute(timer.clockId(), offsetNanos);
        injector.injectWithBuffer(
            TIMER_SETTIME, words, timer.id(), TimeCall.TIMER_ABSTIME, BUFFER, 0);
        entry.setValue(setting.withError(0));
      }
    }
  }

  private void suspendAlarm(CallInjector injector, long offsetNanos) throws IOException {
    long startNanos = System.nanoTime();
    long[] words = injector.injectWithBuffer(SETITIMER, new long[4], ITIMER_REAL, BUFFER, BUFFER);
    TimerSetting setting = TimerSetting.decodeSetting(words, MICROSECONDS, startNanos, offsetNanos);
    if (TimerSetting.isArmed(words)) {
      settings.put(ALARM, setting);
    } else if (setting.intervalNanos() > 0) {
      // The kernel starts the next period only at the delivery of the pending signal.
      settings.put(ALARM, setting.rewindPeriods(-1).withError(setting.intervalNanos()));
    }
  }

  /** Timers can share a signal, as all those of {@code SIGEV_THREAD} do. */
  private static Set<Integer> listPendingTimerIds(List<Integer> threadIds) throws IOException {
    List<PendingSignal> signals =
        new ArrayList<>(
            SeizedThread.borrowThread(threadIds.getFirst(), false)
                .listPendingSignals(/* isShared= */ true));
    for (int threadId : threadIds) {
      signals.addAll(
          SeizedThread.borrowThread(threadId, false).listPendingSignals(/* isShared= */ false));
    }
    return signals.stream()
        .filter(signal -> signal.code() == SI_TIMER)
        .map(PendingSignal::timerId)
        .collect(toSet());
  }
}
