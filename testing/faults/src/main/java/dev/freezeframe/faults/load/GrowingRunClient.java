package dev.freezeframe.faults.load;

import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.client.OpenRunClient;
import dev.freezeframe.client.storage.UploadClient;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.AppendReply;
import dev.freezeframe.faults.history.RunKind;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Opens a run, and appends the tasks of a workload without channels in their order. */
public final class GrowingRunClient {
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

  private final Driver driver;
  private final OpenRunClient openRuns;
  private final RecordedRun run;
  private final List<String> taskNames;

  public GrowingRunClient(Driver driver, List<TaskSpec> tasks) {
    this.driver = driver;
    openRuns = new OpenRunClient(driver.getClient().getConnection());
    taskNames = tasks.stream().map(TaskSpec::name).toList();
    long startMs = ClockAnchor.readMonotonicMs();
    String id = Driver.retryRequest(this::openRun);
    run = driver.recordSubmission(id, startMs, tasks, RunKind.GROWING, driver.getTick());
  }

  /** Each call has its own idempotency key, so each needs its own name. */
  private String openRun() {
    WorkflowSettings settings =
        WorkflowSettings.newBuilder().setName("faults-" + UUID.randomUUID()).build();
    return openRuns.openRun(settings, OnFailure.STOP, IDLE_TIMEOUT).run();
  }

  public RecordedRun getRun() {
    return run;
  }

  /** Uploads the sources of {@code task} as they were at the start, and appends it. */
  public void appendTask(TaskSpec task) {
    int index = Driver.retryRequest(() -> sendTask(task));
    driver.getLog().appendEvent(new AppendReply(run.getId(), task.name(), index));
  }

  private int sendTask(TaskSpec task) throws IOException, InterruptedException {
    TaskPlan.Builder plan =
        TaskPlan.newBuilder()
            .setName(task.name())
            .setCommand(Driver.TASK_COMMAND)
            .addOutputs(FileLayout.WORKFLOW.getPath(task.name()));
    plan.getRequirementsBuilder().setMilliCpus((int) (1000 * Driver.TASK_CPU_COUNT));
    driver
        .createEnvironment(task, FileLayout.WORKFLOW, driver.getTick())
        .forEach((name, value) -> plan.putEnvironment(name, value.toString()));
    List<String> sourcePaths = new ArrayList<>(List.of("task"));
    for (String producer : task.producers()) {
      String path = FileLayout.WORKFLOW.getPath(producer);
      if (TaskSpec.isSource(producer)) {
        sourcePaths.add(path);
      } else {
        int index = taskNames.indexOf(producer);
        plan.addDependencies(index).addArtifactInputsBuilder().setProducer(index).setPath(path);
      }
    }
    Path directory = driver.resolveFile("");
    ScannedBlobs blobs = new ScannedBlobs();
    List<FileEntry> sources = new TreeScanner(blobs).scanPaths(directory, sourcePaths);
    String uploadId =
        new UploadClient(driver.getClient().getConnection())
            .uploadSources(sources, blobs, directory);
    return openRuns.appendTask(run.getId(), plan.addAllSources(sources).build(), uploadId).index();
  }

  public void closeRun() {
    Driver.retryRequest(() -> openRuns.closeRun(run.getId(), taskNames.size()));
  }
}
