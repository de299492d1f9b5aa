package dev.freezeframe.benchmarks.run;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.benchmarks.verification.DataFlowCheck;
import dev.freezeframe.benchmarks.verification.HeartbeatCheck;
import dev.freezeframe.benchmarks.verification.TaskReport;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.TaskOption;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Downloads the report of each succeeded task, and checks heartbeats, messages and artifacts. */
public final class RunVerifier {
  private static final int DOWNLOAD_THREAD_COUNT = 16;
  private static final int REPORTS_PER_DOWNLOAD = 250;
  private static final int MAX_SAMPLE_COUNT = 50;
  private static final long MAX_SAMPLE_BYTES = 512L << 20;
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration REPAIR_POLL_INTERVAL = Duration.ofSeconds(3);

  private final BenchmarkRun run;
  private final Map<String, ArtifactInfo> artifactByPath;
  private final Set<String> lostMachines;
  private final HeartbeatCheck heartbeats;
  private final Map<GeneratedTask, TaskReport> reports = new HashMap<>();
  private final List<String> violations = Collections.synchronizedList(new ArrayList<>());

  private RunVerifier(BenchmarkRun run, Duration clockTolerance) {
    this.run = run;
    this.artifactByPath =
        run.listArtifacts().stream()
            .collect(Collectors.toMap(ArtifactInfo::path, artifact -> artifact));
    this.lostMachines = run.listLostMachines();
    this.heartbeats = new HeartbeatCheck(run.getFreezeWindows(), clockTolerance);
  }

  /** Checks a run that has finished. If it has succeeded, every task must have a report. */
  public static VerifiedRun verifyRun(BenchmarkRun run, Duration clockTolerance)
      throws IOException, InterruptedException {
    return new RunVerifier(run, clockTolerance).runChecks();
  }

  /** Waits until every artifact has two copies outside the lost machines, or for a timeout. */
  public static void waitForRepair(BenchmarkRun run) throws InterruptedException {
    Instant deadline = Instant.now().plus(REPAIR_TIMEOUT);
    while (Instant.now().isBefore(deadline)) {
      Set<String> lostMachines = run.listLostMachines();
      long artifactCount =
          run.listArtifacts().stream()
              .filter(artifact -> lacksCopy(artifact, lostMachines))
              .count();
      if (artifactCount == 0) {
        return;
      }
      Progress.printLine(run.getId() + ": " + artifactCount + " artifacts await their repair");
      Thread.sleep(REPAIR_POLL_INTERVAL);
    }
  }

  private static boolean lacksCopy(ArtifactInfo artifact, Set<String> lostMachines) {
    return artifact.machines().stream().filter(not(lostMachines::contains)).distinct().count() < 2;
  }

  private VerifiedRun runChecks() throws IOException, InterruptedException {
    RunStatus status = run.getStatus();
    status
        .extraRetries()
        .forEach(retry -> violations.add(retry.task() + " ran again: " + retry.reason()));
    List<GeneratedTask> tasks =
        run.getWorkload().getTasks().stream()
            .filter(
                task ->
                    status.state() == RunState.SUCCEEDED
                        || artifactByPath.containsKey(task.getReportPath()))
            .toList();
    List<List<GeneratedTask>> batches =
        tasks.stream().gather(Gatherers.windowFixed(REPORTS_PER_DOWNLOAD)).toList();
    ParallelCalls.mapAll(batches, DOWNLOAD_THREAD_COUNT, this::checkTasks).forEach(reports::putAll);
    violations.addAll(DataFlowCheck.findViolations(run.getWorkload(), reports));
    checkSampleOfUnconsumedData(tasks);
    return new VerifiedRun(reports, heartbeats, List.copyOf(violations));
  }

  private Map<GeneratedTask, TaskReport> checkTasks(List<GeneratedTask> tasks) throws IOException {
    Iterator<byte[]> contents =
        run.readArtifacts(tasks.stream().map(GeneratedTask::getReportPath).toList()).iterator();
    Map<GeneratedTask, TaskReport> batchReports = new HashMap<>();
    for (GeneratedTask task : tasks) {
      TaskReport report = TaskReport.parse(contents.next());
      checkTask(task, report);
      batchReports.put(task, report.dropInnerHeartbeats());
    }
    return batchReports;
  }

  private void checkTask(GeneratedTask task, TaskReport report) {
    heartbeats.findViolations(task.getId(), report.heartbeatTimesMs()).stream()
        .findFirst()
        .ifPresent(violations::add);
    long expectedBytes = task.getOption(TaskOption.OUTPUT_BYTES);
    if (expectedBytes > 0 && getArtifact(task.getDataPath()).size() != expectedBytes) {
      violations.add(task.getDataPath() + " does not have " + expectedBytes + " bytes");
    }
    ArtifactInfo output =
        getArtifact(expectedBytes > 0 ? task.getDataPath() : task.getReportPath());
    if (lacksCopy(output, lostMachines)) {
      violations.add(
          "the output of %s lacks two available machines among %s"
              .formatted(task.getId(), output.machines()));
    }
  }

  private ArtifactInfo getArtifact(String path) {
    return requireNonNull(artifactByPath.get(path), () -> "no artifact " + path);
  }

  /** No task has computed the checksums of these outputs, so the client does it for some. */
  private void checkSampleOfUnconsumedData(List<GeneratedTask> tasks) throws IOException {
    Set<GeneratedTask> unconsumed = new LinkedHashSet<>(tasks);
    tasks.forEach(task -> task.getProducers().forEach(unconsumed::remove));
    long remainingBytes = MAX_SAMPLE_BYTES;
    int remainingCount = MAX_SAMPLE_COUNT;
    for (GeneratedTask task : unconsumed) {
      long byteCount = task.getOption(TaskOption.OUTPUT_BYTES);
      if (byteCount == 0 || byteCount > remainingBytes || remainingCount == 0) {
        continue;
      }
      remainingBytes -= byteCount;
      remainingCount--;
      byte[] data = run.readArtifacts(List.of(task.getDataPath())).getFirst();
      if (DataFlowCheck.computeChecksum(run.getWorkload().getProgram(), data)
          != requireNonNull(reports.get(task)).outputChecksum()) {
        violations.add(task.getDataPath() + " differs from what " + task.getId() + " wrote");
      }
    }
  }
}
