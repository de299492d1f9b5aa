package dev.freezeframe.coordinator.control;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.coordinator.membership.SessionListener;
import dev.freezeframe.coordinator.membership.Sessions;
import dev.freezeframe.coordinator.membership.WorkerSession;
import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.ClockUpdate;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.DesiredState;
import dev.freezeframe.protocol.LeaseRequest;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells each worker what has changed for it, in one frame for all the records applied together.
 * Only committed state is ever sent.
 *
 * <p>Directives, leases and the first frame of a session leave at once, with everything else that
 * is pending for that worker. Other frames are paced. A burst of assignments therefore fills no
 * queue that a pause has to pass, and each worker gets its share of the burst in few frames. A
 * frame that only removes finished attempts goes last, since it can usually be saved.
 */
final class DesiredStatePublisher implements StateListener, SessionListener {
  private static final Duration PACING_INTERVAL = Duration.ofMillis(3);

  /** What a frame of removals takes from the budget, where any other paced frame takes 1. */
  private static final int REMOVAL_FRAME_COST = 16;

  private final class PendingFrame {
    final DesiredState.Builder desired = DesiredState.newBuilder();
    final Map<Run, RunChanges> runs = new LinkedHashMap<>();

    RunChanges getChanges(Run run) {
      return runs.computeIfAbsent(run, _ -> new RunChanges(run, assignmentCompleter));
    }
  }

  private final ClusterState cluster;
  private final Sessions sessions;
  private final Consumer<Assignment.Builder> assignmentCompleter;
  private final CoalescedAction flush;
  private final CoalescedAction directiveFlush;
  private final CoalescedAction budgetRefill;
  private final SequencedMap<WorkerSession, PendingFrame> pendingFrames = new LinkedHashMap<>();

  /** The sessions whose pending frames have more than removals. */
  private final SequencedSet<WorkerSession> updatedSessions = new LinkedHashSet<>();

  private final Set<WorkerSession> urgentSessions = new LinkedHashSet<>();

  /** How many more paced frames the current interval permits. */
  private int frameBudget;

  DesiredStatePublisher(
      ClusterState cluster,
      Sessions sessions,
      ControlThread thread,
      int pacedFramesPerInterval,
      Consumer<Assignment.Builder> assignmentCompleter) {
    this.assignmentCompleter = assignmentCompleter;
    this.cluster = cluster;
    this.sessions = sessions;
    this.frameBudget = pacedFramesPerInterval;
    this.flush = new CoalescedAction(thread, this::sendPendingFrames);
    this.directiveFlush = new CoalescedAction(thread::executeUrgently, this::sendUrgentFrames);
    this.budgetRefill =
        new CoalescedAction(
            thread,
            PACING_INTERVAL,
            () -> {
              frameBudget = pacedFramesPerInterval;
              flush.request();
            });
  }

  @Override
  public void onSessionEstablished(WorkerSession session) {
    // The first frame states everything, so it is sent even if that is nothing.
    getUrgentFrame(session);
    for (Run run : cluster.getActiveRuns()) {
      // Channel sources are most of the bytes that a new leader sends before a freeze can complete.
      boolean needsSources = run.mayHaveTaskChangesAfter(session.getInitialAppliedBatch());
      run.getPlacements(session.getWorker())
          .forEach(
              (task, placement) -> {
                RunChanges changes = getChanges(session, run);
                changes.addAttempt(task, placement);
                if (needsSources) {
                  changes.addInboundChannels(task);
                  changes.addRestartedReceivers(task);
                }
              });
    }
  }

  @Override
  public void onTaskChanged(Run run, int task, TaskState previous) {
    TaskState state = run.getTask(task);

    Placement.listPlacements(previous)
        .forEach(
            former ->
                sessions
                    .findEstablished(former.worker())
                    .ifPresent(
                        session ->
                            getPendingFrame(session).getChanges(run).addAttempt(task, former)));
    sendAssignment(run, task);
    // The end of a run supersedes every receiver, so none needs to learn about its senders.
    boolean hasOtherSource =
        previous.getPhase() != state.getPhase()
            || TaskStates.isSuspended(previous) != TaskStates.isSuspended(state);
    if (hasOtherSource && !RunStates.isFinished(run.getHeader())) {
      changeAssignedWorker(run, task, changes -> changes.addInboundChannels(task));
      for (int receiver : run.getGraph().getTask(task).getReceiversList()) {
        changeAssignedWorker(run, receiver, changes -> changes.addChannel(task, receiver));
      }
    }
    if (previous.getCurrent().getAwaitedReplaysCount() > 0) {
      changeAssignedWorker(run, task, changes -> changes.addRepeatedChannels(task, previous));
    }
    if (previous.getCurrent().getNumber() != state.getCurrent().getNumber()
        && !RunStates.isFinished(run.getHeader())) {
      for (int sender : run.getGraph().getSenders(task)) {
        changeAssignedWorker(run, sender, changes -> changes.addRestartedReceiver(sender, task));
      }
    }
  }

  /** Sends the task's assignments again. */
  void sendAssignment(Run run, int task) {
    Placement.listPlacements(run.getTask(task))
        .forEach(
            current ->
                changeWorker(current.worker(), run, changes -> changes.addAttempt(task, current)));
  }

  private void changeAssignedWorker(Run run, int task, Consumer<RunChanges> change) {
    TaskState state = run.getTask(task);
    if (state.getPhase() == TaskState.Phase.ASSIGNED) {
      changeWorker(WorkerId.of(state.getCurrent().getWorker()), run, change);
    }
  }

  private void changeWorker(WorkerId worker, Run run, Consumer<RunChanges> change) {
    sessions.findEstablished(worker).ifPresent(session -> change.accept(getChanges(session, run)));
  }

  void sendDirective(WorkerSession session, Run run) {
    getChanges(session, run);
    // No request waits for the last directive, which comes with the reaping of every live attempt.
    if (!RunStates.isFinished(run.getHeader())) {
      urgentSessions.add(session);
      directiveFlush.request();
    }
  }

  /** Returns whether changes to the run have yet to be sent. They will carry its directive. */
  boolean hasPendingChanges(WorkerSession session, Run run) {
    PendingFrame frame = pendingFrames.get(session);
    return frame != null && frame.runs.containsKey(run);
  }

  /** The grant shares the session's sequence, so a worker that holds it has reconciled. */
  void sendLease(WorkerSession session, LeaseRequest request) {
    getUrgentFrame(session).desired.setLeaseStartNanos(request.getSentNanos());
  }

  void sendTopology(WorkerSession session, Topology topology) {
    updatedSessions.add(session);
    getPendingFrame(session).desired.setTopology(topology);
  }

  void sendClockUpdate(WorkerSession session, ClockUpdate update) {
    updatedSessions.add(session);
    getPendingFrame(session).desired.addClocks(update);
  }

  private RunChanges getChanges(WorkerSession session, Run run) {
    updatedSessions.add(session);
    return getPendingFrame(session).getChanges(run);
  }

  private PendingFrame getPendingFrame(WorkerSession session) {
    flush.request();
    return pendingFrames.computeIfAbsent(session, _ -> new PendingFrame());
  }

  private PendingFrame getUrgentFrame(WorkerSession session) {
    urgentSessions.add(session);
    return getPendingFrame(session);
  }

  private void sendUrgentFrames() {
    urgentSessions.forEach(this::sendFrame);
    urgentSessions.clear();
  }

  private void sendPendingFrames() {
    sendUrgentFrames();
    while (frameBudget > 0 && !pendingFrames.isEmpty()) {
      budgetRefill.request();
      if (updatedSessions.isEmpty()) {
        frameBudget -= REMOVAL_FRAME_COST;
        sendFrame(pendingFrames.firstEntry().getKey());
      } else {
        frameBudget--;
        sendFrame(updatedSessions.getFirst());
      }
    }
  }

  private void sendFrame(WorkerSession session) {
    PendingFrame frame = requireNonNull(pendingFrames.remove(session));
    updatedSessions.remove(session);
    if (session.isEstablished()) {
      for (RunChanges changes : frame.runs.values()) {
        frame.desired.addRuns(changes.createUpdate(session.getIncarnation(), cluster));
      }
      sessions.sendDesiredState(session, frame.desired.setAppliedBatch(cluster.getAppliedBatch()));
    }
  }
}
