package dev.freezeframe.benchmarks;

import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.workload.NightlyWorkloadGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Submits the graph of nightly with trivial tasks, and cancels it once its first tasks are done.
 */
@Command(
    name = "submit",
    description = "Time from submitting 30,000 tasks until the first one starts.")
final class SubmitBenchmark extends Benchmark {
  private static final double MEAN_OUTPUT_BYTES = 100;
  private static final int MAX_AWAITED_TASK_COUNT = 200;

  @Option(names = "--submissions", description = "The number of submissions.")
  private int submissionCount = 5;

  @Override
  void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException {
    int taskCount = options.scaleCount(NightlyWorkloadGenerator.FULL_TASK_COUNT);
    int awaitedTaskCount = Math.min(MAX_AWAITED_TASK_COUNT, taskCount / 10);
    NightlyWorkloadGenerator generator =
        new NightlyWorkloadGenerator(
            taskCount, MEAN_OUTPUT_BYTES, /* timeScale= */ 0, options.getHeartbeatInterval());
    List<Long> delaysMs = new ArrayList<>();
    while (delaysMs.size() < submissionCount) {
      BenchmarkRun run =
          context.submitWorkload(generator.generateWorkload(options.seed + delaysMs.size()));
      run.waitForCondition(
          awaitedTaskCount + " tasks have succeeded",
          () -> run.getStatus().countTasks(TaskStatus.SUCCEEDED) >= awaitedTaskCount);
      run.cancelIfUnfinished();
      delaysMs.add(context.verifyRun(run).getFirstStartTimeMs() - run.getSubmitTimeMs());
    }
    figures.getSection("load").putCount("tasks", taskCount);
    figures.putDistribution("submit_to_first_start_ms", delaysMs, Long::doubleValue);
  }
}
