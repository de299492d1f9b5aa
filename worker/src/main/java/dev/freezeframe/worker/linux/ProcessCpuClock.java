package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** Reads the CPU time of another process, which includes that of its ended threads. */
public final class ProcessCpuClock {
  private static final int CPUCLOCK_SCHED = 2;

  private ProcessCpuClock() {}

  /** Returns nothing if the process {@code pid} is gone. */
  public static OptionalLong readNanos(int pid) {
    // As in clock_getcpuclockid(3).
    int clockId = (~pid << 3) | CPUCLOCK_SCHED;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment time = arena.allocate(JAVA_LONG, 2);
      return SystemCall.CLOCK_GETTIME.tryInvoke(clockId, time.address()) == 0
          ? OptionalLong.of(
              TimeUnit.SECONDS.toNanos(time.getAtIndex(JAVA_LONG, 0))
                  + time.getAtIndex(JAVA_LONG, 1))
          : OptionalLong.empty();
    }
  }
}
