package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.PhaseTimes;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Measures the phases of an attempt before and after its command. */
final class PhaseClock {
  /** What the attempt is doing. {@code UNMEASURED} covers the command and every pause. */
  enum Phase {
    INPUT,
    SLOT_WAIT,
    SAVE,
    UNMEASURED
  }

  private final ControlThread thread;
  private final Map<Phase, Long> elapsedNanos = new EnumMap<>(Phase.class);
  private Phase phase = Phase.INPUT;
  private long phaseStartNanos;

  PhaseClock(ControlThread thread) {
    this.thread = thread;
    this.phaseStartNanos = thread.getNanoTime();
  }

  void setPhase(Phase next) {
    if (next != phase) {
      long nowNanos = thread.getNanoTime();
      elapsedNanos.merge(phase, nowNanos - phaseStartNanos, Long::sum);
      phase = next;
      phaseStartNanos = nowNanos;
    }
  }

  /** Ends the current phase. */
  PhaseTimes finishMeasurement(long receiveWaitNanos) {
    setPhase(Phase.UNMEASURED);
    return PhaseTimes.newBuilder()
        .setInputMs(getElapsedMs(Phase.INPUT))
        .setSlotWaitMs(getElapsedMs(Phase.SLOT_WAIT))
        .setSaveMs(getElapsedMs(Phase.SAVE))
        .setReceiveWaitMs(TimeUnit.NANOSECONDS.toMillis(receiveWaitNanos))
        .build();
  }

  private long getElapsedMs(Phase measured) {
    return TimeUnit.NANOSECONDS.toMillis(elapsedNanos.getOrDefault(measured, 0L));
  }
}
