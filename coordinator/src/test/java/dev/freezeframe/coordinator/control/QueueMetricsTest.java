package dev.freezeframe.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.http.metrics.QueueMetrics;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The leader has no workers, so every ready task stays queued. Runs begin at time 0. */
class QueueMetricsTest {
  private static final long SCRAPE_TIME_MS = 30_000;
  private static final Map<String, String> GPU_LABELS = Map.of("os", "linux", "gpu", "a100");

  private final SingleReplica replica =
      new SingleReplica(new CoordinatorSettings(Duration.ofHours(1)));
  private final CoordinatorService service = replica.getCoordinator().getService();

  @Test
  void sumsTheReadyTasksOfAllRunsByLabels() {
    String first =
        submitRun(
            WorkflowPlan.newBuilder()
                .addTasks(createTask("train", GPU_LABELS))
                .addTasks(createTask("compile", Map.of()))
                .addTasks(createTask("link", Map.of()).addDependencies(1)));
    String second = submitRun(WorkflowPlan.newBuilder().addTasks(createTask("test", GPU_LABELS)));

    assertThat(formatSamples(getReport(first), getReport(second)))
        .contains(
            "freezeframe_queued_tasks {gpu=a100,os=linux} matching_worker 2.0",
            "freezeframe_queued_slots {gpu=a100,os=linux} matching_worker 3.0",
            "freezeframe_queued_memory_bytes {gpu=a100,os=linux} matching_worker 200.0",
            "freezeframe_queue_wait_seconds {gpu=a100,os=linux} matching_worker 30.0",
            "freezeframe_queued_tasks {} matching_worker 1.0");
  }

  @Test
  void omitsTasksBeyondTheJobLimit() {
    WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
    plan.getSettingsBuilder().setMaxJobCount(2);
    Stream.of("a", "b", "c").forEach(name -> plan.addTasks(createTask(name, Map.of())));

    assertThat(formatSamples(getReport(submitRun(plan))))
        .contains("freezeframe_queued_tasks {} matching_worker 2.0");
  }

  @Test
  void pausedRunLeavesOnlyTheSeriesOfAnIdleCluster() {
    String run = submitRun(WorkflowPlan.newBuilder().addTasks(createTask("train", GPU_LABELS)));
    replica.getResult(
        service.commitRecord(
            LogRecord.newBuilder()
                .setRun(run)
                .setEpochCommand(
                    EpochCommand.newBuilder().setPause(PauseCommand.getDefaultInstance()))
                .build()));

    assertThat(formatSamples(getReport(run)))
        .hasSize(4)
        .allMatch(sample -> sample.endsWith(" {} free_capacity 0.0"));
  }

  @Test
  void waitBeginsWhenTheLastDependencyEnded() {
    TaskPlan.Builder compile = createTask("compile", Map.of());
    compile.getPreviousResultBuilder().setValid(true);
    RunReport report =
        getReport(
            submitRun(
                WorkflowPlan.newBuilder()
                    .addTasks(compile)
                    .addTasks(createTask("link", Map.of()).addDependencies(0))));
    RunView run = report.run();
    List<TaskState> tasks = new ArrayList<>(run.tasks());
    tasks.set(
        0,
        tasks.getFirst().toBuilder()
            .setCurrent(AttemptState.newBuilder().setEndedAtRunningTimeMs(28_000))
            .build());

    assertThat(
            formatSamples(
                new RunReport(
                    new RunView(run.header(), run.graph(), tasks, run.history()),
                    report.taskCounts(),
                    List.of(),
                    List.of(),
                    report.scheduling(),
                    report.freeze(),
                    report.resumeTimeMs())))
        .contains("freezeframe_queue_wait_seconds {} matching_worker 2.0");
  }

  @Test
  void waitOfAnAppendedTaskBeginsAtItsAppend() {
    String run =
        replica.getResult(
            service.submitRun(
                WorkflowPlan.getDefaultInstance(),
                RunCreated.newBuilder().setIdleTimeoutMs(3_600_000).build()));
    replica.advanceTime(Duration.ofSeconds(25));
    replica.getResult(
        service.appendTask(
            run, TaskAppended.newBuilder().setTask(createTask("late", Map.of())).build()));

    assertThat(formatSamples(getReport(run)))
        .contains("freezeframe_queue_wait_seconds {} matching_worker 5.0");
  }

  private static TaskPlan.Builder createTask(String name, Map<String, String> labels) {
    return TaskPlan.newBuilder()
        .setName(name)
        .setRequirements(
            Requirements.newBuilder().setMilliCpus(1_500).setMemoryBytes(100).putAllLabels(labels));
  }

  private String submitRun(WorkflowPlan.Builder plan) {
    return replica.getResult(service.submitRun(plan.build(), RunCreated.newBuilder().build()));
  }

  private RunReport getReport(String run) {
    return replica.getResult(service.getReport(run));
  }

  private static List<String> formatSamples(RunReport... reports) {
    return new QueueMetrics(List.of(reports), SCRAPE_TIME_MS)
        .createGauges().stream()
            .flatMap(
                gauge ->
                    gauge.getDataPoints().stream()
                        .map(
                            point ->
                                "%s {%s} %s %s"
                                    .formatted(
                                        gauge.getMetadata().getName(),
                                        point.getLabels().get("labels"),
                                        point.getLabels().get("waits_for"),
                                        point.getValue())))
            .toList();
  }
}
