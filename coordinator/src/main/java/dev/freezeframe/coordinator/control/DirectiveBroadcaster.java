package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.epoch.DirectiveTracker;
import dev.freezeframe.coordinator.membership.Sessions;
import dev.freezeframe.coordinator.membership.TopologyPlanner;
import dev.freezeframe.coordinator.membership.WorkerSession;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.StateListener;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.RelayedDirective;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Sends a run's new directive to all of its workers, flat or through relays.
 *
 * <p>Relays only save time. Whichever worker is late in answering through one is sent the directive
 * again directly, and then answers directly.
 */
final class DirectiveBroadcaster implements StateListener {
  private static final Duration RETRANSMISSION_CHECK_INTERVAL = Duration.ofMillis(20);

  /** Until then, many missing answers mean that the broadcast is still under way. */
  private static final int MAX_CHECK_COUNT = 10;

  private static final double MAX_STRAGGLER_FRACTION = 0.05;

  private final Sessions sessions;
  private final DesiredStatePublisher publisher;
  private final TopologyPlanner topology;
  private final ControlThread thread;
  private final int minRelayedWorkerCount;
  private final BiPredicate<Run, WorkerId> isAnswerMissing;
  private final CoalescedAction flush;
  private final Set<Run> changedRuns = new LinkedHashSet<>();

  DirectiveBroadcaster(
      Sessions sessions,
      DesiredStatePublisher publisher,
      TopologyPlanner topology,
      ControlThread thread,
      int minRelayedWorkerCount,
      BiPredicate<Run, WorkerId> isAnswerMissing) {
    this.sessions = sessions;
    this.publisher = publisher;
    this.topology = topology;
    this.thread = thread;
    this.minRelayedWorkerCount = minRelayedWorkerCount;
    this.isAnswerMissing = isAnswerMissing;
    this.flush =
        new CoalescedAction(
            thread::executeUrgently,
            () -> {
              changedRuns.forEach(this::broadcastDirective);
              changedRuns.clear();
            });
  }

  @Override
  public void onHeaderChanged(Run run, RunHeader previous) {
    if (previous.getDirectiveVersion() != run.getHeader().getDirectiveVersion()) {
      changedRuns.add(run);
      flush.request();
    }
  }

  private void broadcastDirective(Run run) {
    RunDirective directive = DirectiveTracker.createDirective(run);
    // The last directive is not urgent, and shares a frame with the reaping of the attempts.
    boolean useRelays =
        run.getWorkers().size() >= minRelayedWorkerCount && !RunStates.isFinished(run.getHeader());
    Map<WorkerId, RelayedDirective.Builder> framesByRelay = new LinkedHashMap<>();
    Deque<WorkerSession> relayed = new ArrayDeque<>();
    for (WorkerId worker : run.getWorkers()) {
      sessions
          .findEstablished(worker)
          .ifPresent(
              session -> {
                Optional<WorkerId> relay =
                    useRelays && !publisher.hasPendingChanges(session, run)
                        ? topology.findRelay(session)
                        : Optional.empty();
                if (relay.isPresent()) {
                  framesByRelay
                      .computeIfAbsent(
                          relay.get(), _ -> RelayedDirective.newBuilder().setDirective(directive))
                      .addTargets(session.createRelayTarget());
                  relayed.add(session);
                } else {
                  publisher.sendDirective(session, run);
                }
              });
    }
    framesByRelay.forEach(sessions::sendToRelay);
    if (!relayed.isEmpty()) {
      // One dead relay makes its whole group late.
      int maxStragglerCount =
          framesByRelay.values().stream()
              .mapToInt(RelayedDirective.Builder::getTargetsCount)
              .reduce((int) (relayed.size() * MAX_STRAGGLER_FRACTION), Math::max);
      scheduleRetransmission(run, directive.getVersion(), relayed, maxStragglerCount, 1);
    }
  }

  private void scheduleRetransmission(
      Run run,
      long version,
      Deque<WorkerSession> unanswered,
      int maxStragglerCount,
      int checkCount) {
    thread.schedule(
        RETRANSMISSION_CHECK_INTERVAL,
        () -> {
          if (run.getHeader().getDirectiveVersion() != version) {
            return;
          }
          int maxLateCount = checkCount < MAX_CHECK_COUNT ? maxStragglerCount : unanswered.size();
          removeAnswered(run, unanswered, maxLateCount);
          if (unanswered.size() > maxLateCount) {
            scheduleRetransmission(run, version, unanswered, maxStragglerCount, checkCount + 1);
          } else {
            unanswered.forEach(session -> publisher.sendDirective(session, run));
          }
        });
  }

  /** Stops at more than {@code maxLateCount} late workers, so as not to delay their answers. */
  private void removeAnswered(Run run, Deque<WorkerSession> unanswered, int maxLateCount) {
    int lateCount = 0;
    while (lateCount < unanswered.size() && lateCount <= maxLateCount) {
      WorkerSession session = unanswered.removeFirst();
      // A run that has since been deleted has no workers, and its answers are no longer tracked.
      if (run.getWorkers().contains(session.getWorker())
          && isAnswerMissing.test(run, session.getWorker())) {
        unanswered.addLast(session);
        lateCount++;
      }
    }
  }
}
