package dev.freezeframe.benchmarks;

import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.report.RunFigures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.DebugCycle;
import dev.freezeframe.benchmarks.workload.FanOutWorkloadGenerator;
import dev.freezeframe.benchmarks.workload.Workload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Restarts a producer while all of its consumers execute. */
@Command(
    name = "restart",
    description = "Time until a restart with 2,000 live consumers is acknowledged.")
final class RestartBenchmark extends Benchmark {
  private static final long ARTIFACT_BYTES = 4_096;

  @Option(names = "--restarts", description = "The number of restarts.")
  private int restartCount = 20;

  /** Returns a workload whose first task is the producer. */
  static Workload generateWorkload(CommonOptions options) {
    int consumerCount = options.scaleCount(FanOutWorkloadGenerator.FULL_CONSUMER_COUNT);
    return new FanOutWorkloadGenerator(
            consumerCount, Workload.IDLE_CPU_COUNT, ARTIFACT_BYTES, options.getHeartbeatInterval())
        .generateWorkload("restart");
  }

  @Override
  void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException {
    Workload workload = generateWorkload(options);
    BenchmarkRun run = context.submitWorkload(workload);
    List<DebugCycle> cycles = new ArrayList<>();
    while (cycles.size() < restartCount) {
      run.waitForLiveTasks();
      cycles.add(
          DebugCycle.completeCycle(run, run.pauseRun(), workload.getTasks().getFirst().getId()));
    }
    RunFigures.putCycleSteps(figures.getSection("restart"), cycles);
    context.completeMainRun(run, figures);
  }
}
