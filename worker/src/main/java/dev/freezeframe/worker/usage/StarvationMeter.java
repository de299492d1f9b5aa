package dev.freezeframe.worker.usage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Notices that the tasks want a CPU and get almost none. They have the idle priority, so any busy
 * program on their cores does that, while the worker runs normally. Not thread-safe.
 *
 * <p>It follows the threads that are runnable at one moment, for as long as they stay so.
 */
final class StarvationMeter {
  static final int WINDOW_SAMPLE_COUNT = 15;
  static final int SCAN_INTERVAL_SAMPLE_COUNT = 5;

  /** An avoided machine may get no task, so it could never show that it has recovered. */
  static final int FINDING_SAMPLE_COUNT = 300;

  /** Of a core. The worker's own transfers leave a task far more than this. */
  private static final double MAX_THREAD_SHARE = 0.02;

  /** Of all cores. Threads that together get more only compete with each other. */
  private static final double MAX_TOTAL_SHARE = 0.1;

  /** A thread's state, and the CPU time that it has had. */
  record ThreadSample(State state, long cpuNanos) {}

  enum State {
    RUNNABLE,
    STOPPED,
    SLEEPING
  }

  /** The threads of the worker's tasks. */
  interface Threads {
    List<Integer> listThreadIds();

    /** Returns nothing if the thread is gone. */
    Optional<ThreadSample> readThread(int threadId);
  }

  private final Threads threads;
  private final int coreCount;

  /** The CPU time of each followed thread at the start of the window. */
  private final Map<Integer, Long> startCpuNanos = new HashMap<>();

  private long sampleCount;
  private int windowSampleCount;
  private long findingEndSampleCount;
  private int withheldPercent;

  StarvationMeter(Threads threads, int coreCount) {
    this.threads = threads;
    this.coreCount = coreCount;
  }

  /** Must be called once per second. Returns the percentage of the tasks' withheld CPU time. */
  int takeSample() {
    sampleCount++;
    if (!startCpuNanos.isEmpty()) {
      followThreads();
    } else if (sampleCount % SCAN_INTERVAL_SAMPLE_COUNT == 0) {
      beginWindow();
    }
    return sampleCount < findingEndSampleCount ? withheldPercent : 0;
  }

  private void beginWindow() {
    windowSampleCount = 0;
    for (int threadId : threads.listThreadIds()) {
      threads
          .readThread(threadId)
          .filter(sample -> sample.state() == State.RUNNABLE)
          .ifPresent(sample -> startCpuNanos.put(threadId, sample.cpuNanos()));
    }
  }

  private void followThreads() {
    long cpuNanos = 0;
    boolean isPaused = false;
    for (var entry : Map.copyOf(startCpuNanos).entrySet()) {
      Optional<ThreadSample> sample =
          threads.readThread(entry.getKey()).filter(found -> found.state() != State.SLEEPING);
      if (sample.isEmpty()) {
        startCpuNanos.remove(entry.getKey());
      } else {
        cpuNanos += sample.get().cpuNanos() - entry.getValue();
        isPaused |= sample.get().state() == State.STOPPED;
      }
    }
    if (startCpuNanos.isEmpty() || isPaused) {
      return;
    }
    double usedCores = (double) cpuNanos / (double) TimeUnit.SECONDS.toNanos(WINDOW_SAMPLE_COUNT);
    double threadShare = usedCores / startCpuNanos.size();
    if (threadShare > MAX_THREAD_SHARE || usedCores > MAX_TOTAL_SHARE * coreCount) {
      withheldPercent = 0;
      startCpuNanos.clear();
    } else if (++windowSampleCount == WINDOW_SAMPLE_COUNT) {
      withheldPercent = (int) (100 * (1 - threadShare));
      findingEndSampleCount = sampleCount + FINDING_SAMPLE_COUNT;
      startCpuNanos.clear();
    }
  }
}
