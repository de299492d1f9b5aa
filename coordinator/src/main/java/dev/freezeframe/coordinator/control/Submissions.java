package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.applier.RunManager;
import dev.freezeframe.coordinator.scheduler.CycleDemand;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PlanRevised;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TasksStaged;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Admits plans and commits them in chunks, between which the records of other runs are committed.
 */
final class Submissions {
  private final ClusterState cluster;
  private final ChunkWindow window;
  private final long maxUnfinishedPlanBytes;

  /** Unique among the staged plans, since each term begins by discarding those of earlier ones. */
  private long lastSubmissionId;

  /** The size of the admitted plans whose runs do not exist yet. */
  private long admittedBytes;

  private long admittedTaskCount;

  private SubmissionRefusals refusals = SubmissionRefusals.NONE;

  Submissions(ClusterState cluster, Proposals proposals, long maxUnfinishedPlanBytes) {
    this.cluster = cluster;
    this.window = new ChunkWindow(proposals);
    this.maxUnfinishedPlanBytes = maxUnfinishedPlanBytes;
  }

  /**
   * A plan in chunks of about one log entry, with its size as in {@link TaskGraph#getPlanBytes}.
   */
  record ChunkedPlan(
      List<List<TaskPlan>> chunks, long sizeBytes, List<CycleDemand> cycles, int maxChunkBytes) {
    int getTaskCount() {
      return chunks.stream().mapToInt(List::size).sum();
    }
  }

  /** Visits every task, so the control thread does not call it. */
  static ChunkedPlan splitPlan(WorkflowPlan plan) {
    List<List<TaskPlan>> chunks = new ArrayList<>();
    long sizeBytes = plan.getSettings().getSerializedSize();
    int chunkBytes = 0;
    int maxChunkBytes = 0;
    for (TaskPlan task : plan.getTasksList()) {
      if (chunks.isEmpty() || chunkBytes >= Proposals.TARGET_BATCH_BYTES) {
        chunks.add(new ArrayList<>());
        chunkBytes = 0;
      }
      chunks.getLast().add(task);
      chunkBytes += task.getSerializedSize();
      sizeBytes += task.getSerializedSize();
      maxChunkBytes = Math.max(maxChunkBytes, chunkBytes);
    }
    return new ChunkedPlan(chunks, sizeBytes, CycleDemand.listDemands(plan), maxChunkBytes);
  }

  /** Returns the refusals that {@code next} replaces. */
  SubmissionRefusals replaceRefusals(SubmissionRefusals next) {
    SubmissionRefusals previous = refusals;
    refusals = next;
    return previous;
  }

  /** Returns the ID of the run. */
  CompletableFuture<String> submitRun(ChunkedPlan plan, RunCreated created) {
    if (RunManager.findEarlierSubmission(cluster, created).isEmpty()) {
      checkRetentionLimits(created.getUser());
      checkCapacity(plan.sizeBytes());
      RunManager.checkCapacity(cluster, admittedTaskCount + plan.getTaskCount());
      CycleDemand.checkMemory(plan.cycles(), cluster);
    }
    return stagePlan(
            plan,
            id ->
                LogRecord.newBuilder()
                    .setRunCreated(created.toBuilder().setSubmissionId(id).setReplaysSenders(true)))
        .thenApply(RunManager::formatRunId);
  }

  CompletableFuture<String> revisePlan(String run, ChunkedPlan plan, PlanRevised revised) {
    checkCapacity(plan.sizeBytes() - cluster.getRun(run).getGraph().getPlanBytes());
    return stagePlan(
            plan,
            id ->
                LogRecord.newBuilder()
                    .setRun(run)
                    .setPlanRevised(revised.toBuilder().setSubmissionId(id)))
        .thenApply(_ -> run);
  }

  /** Returns the index of the task. A repetition is never refused for a lack of capacity. */
  CompletableFuture<Long> appendTask(String runId, TaskAppended appended) {
    Run run = cluster.getRun(runId);
    long sizeBytes = appended.getTask().getSerializedSize();
    if (!run.getGraph().hasTask(appended.getTask().getName())) {
      checkRetentionLimits(run.getHeader().getSubmittedBy());
      checkCapacity(sizeBytes);
      RunManager.checkCapacity(cluster, admittedTaskCount + 1);
    }
    return reserveCapacity(
        sizeBytes,
        1,
        window.commitRecord(
            LogRecord.newBuilder().setRun(runId).setTaskAppended(appended).build()));
  }

  private void checkRetentionLimits(String user) {
    Optional<String> reason = refusals.findReason(user);
    if (reason.isPresent()) {
      throw new RefusalException(RefusalException.Code.INVALID_STATE, reason.get());
    }
  }

  private CompletableFuture<Long> reserveCapacity(
      long sizeBytes, int taskCount, CompletableFuture<Long> commit) {
    admittedBytes += sizeBytes;
    admittedTaskCount += taskCount;
    return commit.whenComplete(
        (_, _) -> {
          admittedBytes -= sizeBytes;
          admittedTaskCount -= taskCount;
        });
  }

  /** {@code createLastRecord} takes the submission ID. */
  private CompletableFuture<Long> stagePlan(
      ChunkedPlan plan, Function<String, LogRecord.Builder> createLastRecord) {
    String submissionId = Long.toString(++lastSubmissionId);
    List<Supplier<LogRecord>> records = new ArrayList<>();
    for (List<TaskPlan> chunk : plan.chunks()) {
      records.add(
          () ->
              LogRecord.newBuilder()
                  .setTasksStaged(
                      TasksStaged.newBuilder().setSubmissionId(submissionId).addAllTasks(chunk))
                  .build());
    }
    records.add(() -> createLastRecord.apply(submissionId).build());
    int maxQueuedCount =
        plan.maxChunkBytes() > Proposals.MAX_UNSPLIT_RECORD_BYTES
            ? 1
            : ChunkWindow.MAX_UNCOMMITTED_CHUNKS;
    return reserveCapacity(
        plan.sizeBytes(), plan.getTaskCount(), commitInOrder(records, maxQueuedCount));
  }

  /** Only the leader checks this limit, since it depends on the replica's heap size. */
  private void checkCapacity(long planBytes) {
    long usedBytes =
        admittedBytes
            + cluster.getActiveRuns().stream()
                .filter(run -> !RunStates.isFinished(run.getHeader()))
                .mapToLong(run -> run.getGraph().getPlanBytes())
                .sum();
    if (usedBytes + planBytes > maxUnfinishedPlanBytes) {
      throw new RefusalException(
          RefusalException.Code.INVALID_STATE,
          "the plans of unfinished runs have %d bytes, and %d more would exceed the limit of %d"
              .formatted(usedBytes, planBytes, maxUnfinishedPlanBytes));
    }
  }

  void abandonAll() {
    window.abandonAll();
  }

  /**
   * Returns the result of the last record. Only a few records are in the window's queue, so a small
   * plan does not wait for the whole of a large one.
   */
  private CompletableFuture<Long> commitInOrder(
      List<Supplier<LogRecord>> records, int maxQueuedCount) {
    List<CompletableFuture<Long>> results = new ArrayList<>();
    for (Supplier<LogRecord> record : records) {
      int awaitedIndex = results.size() - maxQueuedCount;
      results.add(
          awaitedIndex < 0
              ? window.commitRecord(record.get())
              : results.get(awaitedIndex).thenCompose(_ -> window.commitRecord(record.get())));
    }
    return results.getLast();
  }
}
