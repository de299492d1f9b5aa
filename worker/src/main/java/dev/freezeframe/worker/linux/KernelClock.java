package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;

/** Reads the kernel's clocks. {@link #MONOTONIC} is the clock of {@link System#nanoTime}. */
public final class KernelClock {
  public static final int REALTIME = 0;
  public static final int MONOTONIC = 1;
  public static final int MONOTONIC_RAW = 4;
  public static final int REALTIME_COARSE = 5;
  public static final int MONOTONIC_COARSE = 6;

  private static final int THREAD_CPU_TIME = 3;
  private static final int AFFINITY_WORD_COUNT = 128;
  private static final ThreadLocal<MemorySegment> TIME =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

  /** Work that depends on the CPU on which it runs. */
  public interface Measurement {
    long measureValue() throws IOException;
  }

  private KernelClock() {}

  public static long readNanos(int clockId) {
    MemorySegment time = TIME.get();
    long result = SystemCall.CLOCK_GETTIME.tryInvokeFast(clockId, time.address(), 0, 0, 0);
    if (result < 0) {
      throw new IllegalArgumentException("the kernel has no clock with the ID " + clockId);
    }
    return TimeUnit.SECONDS.toNanos(time.getAtIndex(JAVA_LONG, 0)) + time.getAtIndex(JAVA_LONG, 1);
  }

  /** Runs {@code measurement} on {@code cpu}, with the thread's scheduler statistics up to date. */
  public static long measureOnCpu(int cpu, Measurement measurement) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment original = arena.allocate(JAVA_LONG, AFFINITY_WORD_COUNT);
      MemorySegment target = arena.allocate(JAVA_LONG, AFFINITY_WORD_COUNT);
      target.setAtIndex(JAVA_LONG, cpu / Long.SIZE, 1L << cpu);
      SystemCall.SCHED_GETAFFINITY.invoke(0, original.byteSize(), original.address());
      SystemCall.SCHED_SETAFFINITY.invoke(0, target.byteSize(), target.address());
      try {
        readNanos(THREAD_CPU_TIME);
        return measurement.measureValue();
      } finally {
        SystemCall.SCHED_SETAFFINITY.invoke(0, original.byteSize(), original.address());
      }
    }
  }
}
