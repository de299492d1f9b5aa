package dev.freezeframe.benchmarks.report;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.VerifiedRun;
import dev.freezeframe.benchmarks.verification.TaskReport;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.TaskOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Writes when and where each task of a finished run executed, which shows where its time went. */
public final class Timeline {
  private static final String HEADER =
      "task,worker,start_ms,finish_ms,cpu_ms,input_bytes,output_bytes,last_producer";

  private Timeline() {}

  /** Writes one CSV row per task. Times count from the submission. */
  public static void writeFile(Path file, BenchmarkRun run, VerifiedRun verified)
      throws IOException {
    Map<String, String> workerByTask =
        run.listTasks("*/*").stream()
            .collect(Collectors.toMap(TaskInfo::task, task -> requireNonNull(task.worker())));
    List<String> rows = new ArrayList<>(List.of(HEADER));
    for (GeneratedTask task : run.getWorkload().getTasks()) {
      TaskReport report = verified.getReport(task);
      rows.add(
          "%s,%s,%d,%d,%d,%d,%d,%s"
              .formatted(
                  task.getId(),
                  workerByTask.get(task.getId()),
                  report.getStartTimeMs() - run.getSubmitTimeMs(),
                  report.getFinishTimeMs() - run.getSubmitTimeMs(),
                  report.cpuTimeMs(),
                  task.sumInputBytes(),
                  task.getOption(TaskOption.OUTPUT_BYTES),
                  findLastProducer(task, verified)));
    }
    Files.write(file, rows);
  }

  private static String findLastProducer(GeneratedTask task, VerifiedRun verified) {
    return task.getProducers().stream()
        .max(Comparator.comparingLong(producer -> verified.getReport(producer).getFinishTimeMs()))
        .map(GeneratedTask::getId)
        .orElse("");
  }
}
