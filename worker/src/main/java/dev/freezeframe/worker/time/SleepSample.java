package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.BlockingCall;
import dev.freezeframe.worker.linux.KernelClock;
import dev.freezeframe.worker.linux.Registers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When a thread in a relative wait last ran. The kernel shows the remainder of few waits, so the
 * start of the others comes from the scheduler, before the interrupt overwrites it.
 *
 * @param call what the thread waits in, also if it does so through {@code restart_syscall}
 * @param lastRunNanos on the scheduler's clock for {@code cpu}
 */
record SleepSample(
    BlockingCall call,
    CallLine line,
    long sampleNanos,
    int cpu,
    long lastRunNanos,
    long switchCount) {
  /** The index of {@code processor} among the fields that follow the name in {@code stat}. */
  private static final int CPU_FIELD_INDEX = 36;

  /** NTP changes the rate of {@code CLOCK_MONOTONIC} by at most one part in this many. */
  private static final int MAX_SLEW_DIVISOR = 2000;

  /** By how much {@code CLOCK_MONOTONIC} was ahead of a CPU's scheduler clock. */
  private record Skew(long measurementNanos, long nanos) {}

  private static final Map<Integer, Skew> SKEWS_BY_CPU = new ConcurrentHashMap<>();

  /** Returns nothing unless the thread may be in a relative wait. */
  static Optional<SleepSample> takeSample(int threadId, Optional<CallLine> line)
      throws IOException {
    Optional<BlockingCall> call = line.flatMap(found -> BlockingCall.findCall(found.number()));
    if (line.isEmpty() || call.isEmpty()) {
      return Optional.empty();
    }
    if (call.get() == BlockingCall.RESTART_SYSCALL) {
      call = findRestartedCall(threadId, line.get());
    } else if (!needsStartTime(call.get(), line.get())) {
      return Optional.empty();
    }
    String statistics = TaskAccess.readText(threadId, "sched");
    String status = TaskAccess.readText(threadId, "task/" + threadId + "/stat");
    int fieldStart = status.lastIndexOf(')') + 2;
    if (call.isEmpty() || !status.startsWith("S ", fieldStart)) {
      return Optional.empty();
    }
    for (int index = 0; index < CPU_FIELD_INDEX; index++) {
      fieldStart = status.indexOf(' ', fieldStart) + 1;
    }
    return Optional.of(
        new SleepSample(
            call.get(),
            line.get(),
            System.nanoTime(),
            Integer.parseInt(status, fieldStart, status.indexOf(' ', fieldStart), 10),
            parseLastRunNanos(statistics),
            parseSwitchCount(statistics)));
  }

  /**
   * Returns a real time that does not precede the start of the wait in which the thread has been
   * stopped, or nothing if that wait has begun after this sample.
   */
  OptionalLong findStartNanos(int threadId, Registers registers) throws IOException {
    if (!line.hasArgumentsOf(registers)
        || parseSwitchCount(TaskAccess.readText(threadId, "sched")) != switchCount + 1) {
      return OptionalLong.empty();
    }
    long elapsedNanos = Math.max(sampleNanos - (lastRunNanos + measureSkew()), 0);
    return OptionalLong.of(sampleNanos - elapsedNanos + elapsedNanos / MAX_SLEW_DIVISOR);
  }

  /** The scheduler's clock omits stolen time, so only a later measurement errs on the late side. */
  private long measureSkew() throws IOException {
    Skew skew = SKEWS_BY_CPU.get(cpu);
    if (skew == null || skew.measurementNanos() < sampleNanos) {
      long measurementNanos = System.nanoTime();
      skew =
          new Skew(
              measurementNanos,
              KernelClock.measureOnCpu(
                  cpu,
                  () -> {
                    String statistics = Files.readString(Path.of("/proc/thread-self/sched"));
                    return System.nanoTime() - parseLastRunNanos(statistics);
                  }));
      SKEWS_BY_CPU.put(cpu, skew);
    }
    return skew.nanos();
  }

  private static boolean needsStartTime(BlockingCall call, CallLine line) {
    return RelativeWait.getRemainderAddress(call, line::getArgument) == 0
        && RelativeWait.describeCall(call, line::getArgument)
            .filter(wait -> wait.source() != RelativeWait.Source.NONE)
            .isPresent();
  }

  /** Only the kernel function in which the thread sleeps tells which call it continues. */
  private static Optional<BlockingCall> findRestartedCall(int threadId, CallLine line)
      throws IOException {
    String function = TaskAccess.readText(threadId, "wchan");
    if (function.contains("nanosleep")) {
      return Optional.of(
          line.getArgument(0) >>> Byte.SIZE == 0
              ? BlockingCall.CLOCK_NANOSLEEP
              : BlockingCall.NANOSLEEP);
    }
    return function.contains("futex")
        ? Optional.of(BlockingCall.FUTEX)
        : Optional.of(BlockingCall.POLL).filter(_ -> function.contains("poll"));
  }

  /** The field is in milliseconds, with six decimals. */
  private static long parseLastRunNanos(String statistics) throws IOException {
    return Long.parseLong(TaskAccess.findField(statistics, "\nse.exec_start").replace(".", ""));
  }

  private static long parseSwitchCount(String statistics) throws IOException {
    return Long.parseLong(TaskAccess.findField(statistics, "\nnr_voluntary_switches"));
  }
}
