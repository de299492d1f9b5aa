package dev.freezeframe.benchmarks.report;

import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.TaskOption;
import dev.freezeframe.benchmarks.workload.Workload;
import java.util.Arrays;

/** Times in seconds that no scheduler can beat on the given hardware. */
public record LowerBound(
    double criticalPathSeconds, double cpuSeconds, double diskSeconds, double networkSeconds) {
  /** The capacity of a cluster. Rates are per machine. */
  public record Hardware(
      int coreCount, int machineCount, double diskBytesPerSecond, double networkBytesPerSecond) {}

  /** Each output is written twice and sent once. Inputs are assumed to be local. */
  public static LowerBound computeBound(Workload workload, Hardware hardware) {
    double outputBytesPerMachine =
        (double) workload.sumOption(TaskOption.OUTPUT_BYTES) / hardware.machineCount();
    return new LowerBound(
        computeCriticalPathSeconds(workload, hardware),
        workload.sumOption(TaskOption.CPU_MS) / 1e3 / hardware.coreCount(),
        2 * outputBytesPerMachine / hardware.diskBytesPerSecond(),
        outputBytesPerMachine / hardware.networkBytesPerSecond());
  }

  public double getMaxSeconds() {
    return Math.max(
        Math.max(criticalPathSeconds, cpuSeconds), Math.max(diskSeconds, networkSeconds));
  }

  private static double computeCriticalPathSeconds(Workload workload, Hardware hardware) {
    double saveBytesPerSecond =
        Math.min(hardware.diskBytesPerSecond(), hardware.networkBytesPerSecond());
    double[] finishSeconds = new double[workload.getTasks().size()];
    for (GeneratedTask task : workload.getTasks()) {
      double startSeconds =
          task.getProducers().stream()
              .mapToDouble(producer -> finishSeconds[producer.getIndex()])
              .max()
              .orElse(0);
      // An ideal system saves an output while the task is still computing.
      finishSeconds[task.getIndex()] =
          startSeconds
              + Math.max(
                  task.getOption(TaskOption.CPU_MS) / 1e3,
                  task.getOption(TaskOption.OUTPUT_BYTES) / saveBytesPerSecond);
    }
    return Arrays.stream(finishSeconds).max().orElse(0);
  }
}
