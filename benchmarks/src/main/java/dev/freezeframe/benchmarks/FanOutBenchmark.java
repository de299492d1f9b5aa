package dev.freezeframe.benchmarks;

import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.VerifiedRun;
import dev.freezeframe.benchmarks.workload.FanOutWorkloadGenerator;
import dev.freezeframe.benchmarks.workload.Workload;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Distributes one large artifact. A consumer starts once its worker has the whole artifact. */
@Command(name = "fan-out", description = "Time to bring one large artifact to 2,000 consumers.")
final class FanOutBenchmark extends Benchmark {
  @Option(names = "--size-mb", description = "The size of the artifact.")
  private long sizeMegabytes = 100;

  @Mixin private final HardwareOptions hardware = new HardwareOptions();

  @Override
  void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException {
    int consumerCount = options.scaleCount(FanOutWorkloadGenerator.FULL_CONSUMER_COUNT);
    long artifactBytes = sizeMegabytes * 1_000_000;
    ClusterSize size = context.getClusterSize();
    // Over half a worker each, or all would be placed where the artifact already is.
    double consumerCpuCount = Math.ceilDiv(size.slotCount(), size.workerCount()) * 0.75;
    Workload workload =
        new FanOutWorkloadGenerator(
                consumerCount, consumerCpuCount, artifactBytes, options.getHeartbeatInterval())
            .generateWorkload("fan-out");
    BenchmarkRun run = context.submitWorkload(workload);
    run.waitForLiveTasks();
    VerifiedRun verified = context.completeMainRun(run, figures);

    long exitTimeMs = verified.getReport(workload.getTasks().getFirst()).getFinishTimeMs();
    List<Long> delaysMs =
        workload.getLiveTasks().stream()
            .map(consumer -> verified.getReport(consumer).getStartTimeMs() - exitTimeMs)
            .toList();
    double transferMs = 1e3 * artifactBytes / hardware.getHardware(size).networkBytesPerSecond();
    Figures section = figures.getSection("fan_out");
    section.putCount(
        "consumer_workers",
        run.listTasks("live/*").stream().map(TaskInfo::worker).distinct().count());
    section.putDistribution("producer_exit_to_start_ms", delaysMs, Long::doubleValue);
    section.putCount("first_consumer_ms", Collections.min(delaysMs));
    section.putValue("point_to_point_ms", transferMs);
    section.putValue("last_over_point_to_point", Collections.max(delaysMs) / transferMs);
  }
}
