package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Proposals;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.TaskAbandoned;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjIntConsumer;

/** Proposes the scheduler's records, and bounds the assignments that await their commit. */
final class AssignmentProposer {
  /**
   * Each assignment causes frames, reports and a completion. Bounding those that await their commit
   * keeps the control thread's queue short, which a pause has to pass about ten times.
   */
  private static final int MAX_UNCOMMITTED_ASSIGNMENTS = 512;

  /**
   * No task is assigned while more frames of workers than this are unprocessed, since each
   * assignment causes further ones. The backlog is then worth less than 100 ms.
   */
  private static final int MAX_FRAME_BACKLOG = 1024;

  private final ClusterState cluster;
  private final Proposals proposals;
  private final WorkerPool workers;
  private final WorkerClaims claims;
  private final ObjIntConsumer<Run> endListener;

  /** Placements beyond the limit, since a cycle of channels is placed as a whole. */
  private final Queue<Runnable> deferredProposals = new ArrayDeque<>();

  /** Includes the deferred proposals. */
  private int uncommittedCount;

  private boolean hasFrameBacklog;

  /** {@code endListener} gets the task of each record that has been applied or refused. */
  AssignmentProposer(
      ClusterState cluster,
      Proposals proposals,
      WorkerPool workers,
      WorkerClaims claims,
      ObjIntConsumer<Run> endListener) {
    this.cluster = cluster;
    this.proposals = proposals;
    this.workers = workers;
    this.claims = claims;
    this.endListener = endListener;
  }

  /** Returns whether the backlog has just fallen to {@link #MAX_FRAME_BACKLOG}. */
  boolean setFrameBacklog(int frameCount) {
    boolean hadFrameBacklog = hasFrameBacklog;
    hasFrameBacklog = frameCount > MAX_FRAME_BACKLOG;
    return hadFrameBacklog && !hasFrameBacklog;
  }

  boolean isThrottled() {
    return hasFrameBacklog || uncommittedCount >= MAX_UNCOMMITTED_ASSIGNMENTS;
  }

  void proposeAbandonment(RunSchedule schedule, TaskAbandoned abandoned) {
    proposeTaskRecord(
        schedule,
        abandoned.getAttempt().getTask(),
        LogRecord.newBuilder().setRun(schedule.getRun().getId()).setTaskAbandoned(abandoned));
  }

  void proposeTaskRecord(RunSchedule schedule, int task, LogRecord.Builder record) {
    schedule.beginProposal(task);
    proposals.propose(record, () -> endListener.accept(schedule.getRun(), task));
  }

  /** The worker does not need the attempt yet, so its assignment may share a later commit. */
  void queueTask(RunSchedule schedule, int task, WorkerId worker) {
    schedule.reserveCapacity(task, worker);
    long milliCpus = schedule.reservations.getUsage(task, worker).milliCpus();
    workers.changeUncommittedQueue(worker, milliCpus);
    uncommittedCount++;
    proposals.deferRecord(
        beginAssignment(schedule, task, worker),
        () -> {
          workers.changeUncommittedQueue(worker, -milliCpus);
          endProposal(schedule.getRun(), task);
        });
  }

  private LogRecord.Builder beginAssignment(RunSchedule schedule, int task, WorkerId worker) {
    Run run = schedule.getRun();
    schedule.beginProposal(task);
    return LogRecord.newBuilder()
        .setRun(run.getId())
        .setAttemptAssigned(
            AttemptAssigned.newBuilder()
                .setAttempt(run.getCurrentAttempt(task))
                .addAllUncommittedInputs(schedule.earlyStarts.listInputs(task, worker))
                .setWorker(cluster.getRegistration(worker).getIncarnation()));
  }

  void proposeAssignment(RunSchedule schedule, int task, WorkerId worker) {
    schedule.findQueue(task).ifPresent(queue -> claims.recordPlacement(queue, worker));
    LogRecord.Builder record = beginAssignment(schedule, task, worker);
    Runnable proposal = () -> proposals.propose(record, () -> endProposal(schedule.getRun(), task));
    if (++uncommittedCount <= MAX_UNCOMMITTED_ASSIGNMENTS) {
      proposal.run();
    } else {
      deferredProposals.add(proposal);
    }
  }

  private void endProposal(Run run, int task) {
    uncommittedCount--;
    if (!deferredProposals.isEmpty()) {
      deferredProposals.remove().run();
    }
    endListener.accept(run, task);
  }
}
