package dev.freezeframe.benchmarks.run;

/** Measures elapsed time on the monotonic clock. */
public record Stopwatch(long startNanos) {
  public static Stopwatch start() {
    return new Stopwatch(System.nanoTime());
  }

  public static double measureMs(Runnable action) {
    Stopwatch stopwatch = start();
    action.run();
    return stopwatch.getElapsedMs();
  }

  public double getElapsedMs() {
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
