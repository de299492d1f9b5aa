package dev.freezeframe.benchmarks;

import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.Progress;
import dev.freezeframe.benchmarks.run.Stopwatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Pauses and resumes a small run without interruption, to show how long other work delays it. A
 * sample is the slower of the two commands, since a stall can fall into either.
 */
final class PauseProbe implements AutoCloseable {
  private static final Duration PAUSE_INTERVAL = Duration.ofMillis(10);

  private final BenchmarkRun run;
  private final Figures figures;
  private final Map<String, List<Double>> samplesMsByPhase = new LinkedHashMap<>();
  private final CompletableFuture<Void> loop;
  private volatile String phase = "idle";
  private volatile boolean closed;

  /** Starts pausing {@code run}. Closing adds one distribution per phase to {@code figures}. */
  PauseProbe(BenchmarkRun run, Figures figures) {
    this.run = run;
    this.figures = figures;
    takeSample();
    this.loop =
        CompletableFuture.runAsync(this::sampleUntilClosed, Thread.ofPlatform().daemon()::start);
  }

  void beginPhase(String name) {
    Progress.printLine("phase " + name);
    phase = name;
  }

  private void sampleUntilClosed() {
    while (!closed) {
      LockSupport.parkNanos(PAUSE_INTERVAL.toNanos());
      takeSample();
    }
  }

  private void takeSample() {
    double sampleMs = Math.max(run.pauseRun().getSampleMs(), Stopwatch.measureMs(run::resumeRun));
    samplesMsByPhase.computeIfAbsent(phase, _ -> new ArrayList<>()).add(sampleMs);
  }

  @Override
  public void close() {
    closed = true;
    loop.join();
    samplesMsByPhase.forEach(
        (name, samplesMs) -> figures.putDistribution(name, samplesMs, Double::doubleValue));
  }
}
