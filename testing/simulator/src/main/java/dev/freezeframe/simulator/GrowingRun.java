package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunClosed;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskAppended;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * A client that submits the first tasks of a workload as an open run, appends the others one by
 * one, some with an upload of their own, and then closes the run or abandons it.
 */
final class GrowingRun {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);
  private static final int MAX_APPEND_INTERVAL_MS = 800;

  private final Simulation simulation;
  private final EventQueue events;
  private final List<TaskPlan> tasks;
  private final PendingReply<String> submission;
  private final boolean isAbandoned;
  private int acknowledgedTaskCount;

  /** The first {@code submittedCount} tasks must include all that have channels. */
  GrowingRun(Simulation simulation, Workload workload, int submittedCount) {
    this.simulation = simulation;
    events = simulation.events;
    tasks = workload.createPlan().getTasksList();
    isAbandoned = events.drawBoolean(0.15);
    acknowledgedTaskCount = submittedCount;
    submission =
        simulation.client.submitRun(
            new Workload(
                workload.tasks().subList(0, submittedCount),
                workload.poolDepths(),
                workload.options().toBuilder()
                    .setIdleTimeoutMs(events.drawElement(List.of(500, 20_000, 20_000)))
                    .build(),
                workload.scripts()));
    awaitReply(submission, _ -> sendNextRequest(), () -> {});
  }

  PendingReply<String> getSubmission() {
    return submission;
  }

  private void sendNextRequest() {
    String run = submission.getResult();
    if (simulation.state.isDeleted(run)
        || simulation.state.getRun(run).getHeader().getState() == RunHeader.State.CANCELLED) {
      return;
    }
    if (acknowledgedTaskCount < tasks.size()) {
      appendNextTask();
    } else if (!isAbandoned) {
      simulation.client.commitRecord(
          LogRecord.newBuilder()
              .setRun(run)
              .setRunClosed(RunClosed.newBuilder().setExpectedTaskCount(tasks.size())));
    }
  }

  private void appendNextTask() {
    // Every simulated task has an output at the same path, which only one may declare.
    TaskPlan.Builder task = tasks.get(acknowledgedTaskCount).toBuilder().clearOutputs();
    if (task.getSourcesCount() == 0) {
      sendAppend(TaskAppended.newBuilder().setTask(task).build());
    } else if (!simulation.sources.uploadSource(
        "manifest", saved -> sendWithSources(task, saved))) {
      events.schedule(RETRY_DELAY, this::sendNextRequest);
    }
  }

  private PendingReply<Long> sendWithSources(TaskPlan.Builder task, SavedBundle saved) {
    long version = saved.getBundle().getEntries(0).getFile().getSizeBytes();
    task.getSourcesBuilderList().forEach(source -> source.getFileBuilder().setSizeBytes(version));
    return sendAppend(TaskAppended.newBuilder().setTask(task).setSources(saved).build());
  }

  private PendingReply<Long> sendAppend(TaskAppended appended) {
    String run = submission.getResult();
    PendingReply<Long> reply = simulation.client.appendTask(run, appended);
    awaitReply(
        reply,
        index -> {
          checkIndex(appended, index);
          acknowledgedTaskCount++;
          events.schedule(events.drawDuration(MAX_APPEND_INTERVAL_MS), this::sendNextRequest);
          if (events.drawBoolean(0.2)) {
            events.schedule(
                events.drawDuration(Simulation.MAX_FAULT_MS), () -> repeatAppend(appended));
          }
        },
        // A failed run refuses appends until a restart.
        () -> events.schedule(RETRY_DELAY, this::sendNextRequest));
    return reply;
  }

  private void repeatAppend(TaskAppended appended) {
    String run = submission.getResult();
    awaitReply(
        simulation.client.appendTask(run, appended),
        index -> {
          simulation.countEvent("appends repeated");
          checkIndex(appended, index);
        },
        () ->
            Property.APPENDS_TAKE_EFFECT_ONCE.check(
                simulation.state.isDeleted(run), () -> "a repeated append was refused"));
  }

  private static void checkIndex(TaskAppended appended, long index) {
    String name = appended.getTask().getName();
    Property.APPENDS_TAKE_EFFECT_ONCE.check(
        index == Workload.getTaskIndex(name), () -> name + " was given index " + index);
  }

  /** Checks the run's final state. */
  void checkRun() {
    if (!submission.hasResult()) {
      return;
    }
    RunSnapshot run = simulation.state.getRun(submission.getResult());
    RunHeader header = run.getHeader();
    Property.APPENDS_TAKE_EFFECT_ONCE.check(
        RunStates.isFinished(header) && run.getTasksCount() >= acknowledgedTaskCount,
        () -> header.getId() + " is unfinished or has lost an acknowledged task");
    if (header.getState() == RunHeader.State.SUCCEEDED) {
      simulation.countEvent("open runs succeeded");
      Property.APPENDS_TAKE_EFFECT_ONCE.check(
          !isAbandoned
              && run.getTasksCount() == tasks.size()
              && run.getTasksList().stream()
                  .allMatch(task -> task.getPhase() == TaskState.Phase.SUCCEEDED),
          () -> header.getId() + " has succeeded without being closed with all of its tasks");
    } else if (run.getHistoryList().getLast().getUser().equals("(idle timeout)")) {
      simulation.countEvent("open runs cancelled as idle");
    }
  }

  private <T> void awaitReply(PendingReply<T> reply, Consumer<T> onResult, Runnable onRefusal) {
    if (reply.hasResult()) {
      onResult.accept(reply.getResult());
    } else if (reply.isDone()) {
      onRefusal.run();
    } else {
      events.schedule(POLL_INTERVAL, () -> awaitReply(reply, onResult, onRefusal));
    }
  }
}
