package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.applier.RecordCosts;
import dev.freezeframe.coordinator.applier.StateMachine;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunFork;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Applies committed records, so that an expensive one delays only its own run on the leader.
 *
 * <p>The records of different runs commute, since each reads only its run and the workers. An
 * expensive record is therefore applied to a {@link RunFork} on another thread. Meanwhile the run
 * keeps its earlier state, its later records and reads wait in a backlog, and the records of other
 * runs overtake them. Whatever concerns every run, such as a worker's fence or a snapshot, first
 * applies all backlogs on the control thread. The result always equals that of the log's order, in
 * which followers apply it.
 *
 * <p>The end of a run with many live attempts needs no fork. Its header changes at once, and the
 * supersession of each attempt becomes a step of the backlog.
 */
final class RecordQueue {
  private sealed interface Step {}

  private record Write(LogRecord record, RecordBatch batch, CompletableFuture<Long> result)
      implements Step {}

  private record Continuation(Runnable action) implements Step {}

  private record Read(CompletableFuture<Boolean> turn) implements Step {}

  /** The steps of one run, of which the first may be in progress on a fork. */
  private static final class Backlog {
    final Deque<Step> steps = new ArrayDeque<>();
  }

  private final ClusterState cluster;
  private final StateMachine stateMachine;
  private final ControlThread thread;
  private final Executor background;
  private final int maxTasksPerStep;
  private final Map<String, Backlog> backlogsByRun = new LinkedHashMap<>();

  /** The last batch that has arrived, until it and all earlier ones are wholly applied. */
  private Optional<RecordBatch> unfinishedBatch = Optional.empty();

  RecordQueue(
      ClusterState cluster, ControlThread thread, Executor background, int maxTasksPerStep) {
    this.cluster = cluster;
    this.stateMachine = new StateMachine(cluster);
    this.thread = thread;
    this.background = background;
    this.maxTasksPerStep = maxTasksPerStep;
  }

  /** Applies a batch on a follower, which has no backlog. */
  void applyBatch(RecordBatch batch) {
    for (LogRecord record : batch.getRecordsList()) {
      applyWrite(stateMachine, new Write(record, batch, new CompletableFuture<>()));
    }
    cluster.finishBatch(batch);
  }

  /** Takes a batch on the leader, with one of {@code results} for each record. */
  void addBatch(RecordBatch batch, List<CompletableFuture<Long>> results) {
    // An earlier batch must not be finished between two records of this one, and claim their
    // changes.
    unfinishedBatch = Optional.empty();
    Iterator<CompletableFuture<Long>> remainingResults = results.iterator();
    for (LogRecord record : batch.getRecordsList()) {
      addWrite(new Write(record, batch, remainingResults.next()));
    }
    unfinishedBatch = Optional.of(batch);
    finishBatchIfApplied();
  }

  /** Completes once the records of {@code run} that have arrived so far are applied. */
  CompletableFuture<Boolean> awaitRun(String run) {
    Backlog backlog = backlogsByRun.get(run);
    if (backlog == null) {
      return CompletableFuture.completedFuture(true);
    }
    Read read = new Read(new CompletableFuture<>());
    backlog.steps.add(read);
    // The reader must not run between two records of a batch.
    return read.turn().thenApplyAsync(turn -> turn, thread);
  }

  /** Applies every waiting record now. The result of a fork that is in progress is discarded. */
  void applyBacklogs() {
    List<Backlog> backlogs = List.copyOf(backlogsByRun.values());
    backlogsByRun.clear();
    backlogs.forEach(backlog -> backlog.steps.forEach(this::executeStep));
    finishBatchIfApplied();
  }

  private void addWrite(Write write) {
    if (!backlogsByRun.isEmpty() && mustFollowBacklogs(write.record())) {
      applyBacklogs();
    }
    String run = write.record().getRun();
    Backlog backlog = backlogsByRun.get(run);
    if (backlog != null) {
      backlog.steps.add(write);
    } else if (isExpensive(write)) {
      backlog = new Backlog();
      backlog.steps.add(write);
      backlogsByRun.put(run, backlog);
      startFork(run, backlog, write);
    } else if (mayEndRunInSteps(write)) {
      applyWrite(new StateMachine(cluster, action -> addContinuation(run, action)), write);
    } else {
      applyWrite(stateMachine, write);
    }
  }

  private boolean mayEndRunInSteps(Write write) {
    return cluster
        .findRun(write.record().getRun())
        .filter(run -> RecordCosts.mayEndRunInSteps(run, write.record(), maxTasksPerStep))
        .isPresent();
  }

  private void addContinuation(String run, Runnable action) {
    backlogsByRun.computeIfAbsent(run, this::startBacklog).steps.add(new Continuation(action));
  }

  private Backlog startBacklog(String run) {
    Backlog backlog = new Backlog();
    thread.execute(() -> executeSlice(run, backlog));
    return backlog;
  }

  private boolean mustFollowBacklogs(LogRecord record) {
    return hasClockChange(record)
        || switch (record.getKindCase()) {
          case TASKS_STAGED, RUN_CREATED, USER_SAVED -> false;
          // A later submission depends on these, through its idempotency key or the staged plans.
          case RUN_DELETED, PLAN_REVISED -> backlogsByRun.containsKey(record.getRun());
          default -> record.getRun().isEmpty();
        };
  }

  private static boolean hasClockChange(LogRecord record) {
    return record.getClockStepMs() != 0 || record.getUnmeasuredTimeMs() != 0;
  }

  private boolean isExpensive(Write write) {
    return !hasClockChange(write.record())
        && cluster
            .findRun(write.record().getRun())
            .filter(run -> RecordCosts.isExpensive(run, write.record(), maxTasksPerStep))
            .isPresent();
  }

  private void startFork(String run, Backlog backlog, Write write) {
    Supplier<RunFork> createFork = cluster.forkRun(cluster.getRun(run));
    background.execute(
        () -> {
          RunFork fork = createFork.get();
          Write copy = new Write(write.record(), write.batch(), new CompletableFuture<>());
          applyWrite(new StateMachine(fork.getCluster()), copy);
          thread.execute(() -> adoptFork(run, backlog, fork, copy.result()));
        });
  }

  private void adoptFork(
      String runId, Backlog backlog, RunFork fork, CompletableFuture<Long> result) {
    if (!isCurrent(runId, backlog)) {
      return;
    }
    Write write = (Write) backlog.steps.remove();
    Run run = cluster.activateRun(runId);
    run.adoptFork(fork);
    if (result.isCompletedExceptionally()) {
      write.result().completeExceptionally(result.exceptionNow());
    } else {
      write.result().complete(result.resultNow());
    }
    thread.execute(() -> executeSlice(runId, backlog));
  }

  private void executeSlice(String run, Backlog backlog) {
    if (!isCurrent(run, backlog)) {
      return;
    }
    for (int count = 0; count < maxTasksPerStep && !backlog.steps.isEmpty(); count++) {
      if (backlog.steps.element() instanceof Write write && isExpensive(write)) {
        startFork(run, backlog, write);
        return;
      }
      executeStep(backlog.steps.remove());
    }
    if (backlog.steps.isEmpty()) {
      backlogsByRun.remove(run);
      finishBatchIfApplied();
    } else {
      thread.execute(() -> executeSlice(run, backlog));
    }
  }

  private boolean isCurrent(String run, Backlog backlog) {
    return backlog.equals(backlogsByRun.get(run));
  }

  private void executeStep(Step step) {
    switch (step) {
      case Write write -> applyWrite(stateMachine, write);
      case Continuation continuation -> continuation.action().run();
      case Read read -> read.turn().complete(true);
    }
  }

  private static void applyWrite(StateMachine machine, Write write) {
    try {
      write.result().complete(machine.applyRecord(write.record(), write.batch()));
    } catch (RefusalException refusal) {
      write.result().completeExceptionally(refusal);
    }
  }

  /** A worker is told that it has the effect of a batch only if no earlier record is waiting. */
  private void finishBatchIfApplied() {
    if (backlogsByRun.isEmpty()) {
      unfinishedBatch.ifPresent(cluster::finishBatch);
      unfinishedBatch = Optional.empty();
    }
  }
}
