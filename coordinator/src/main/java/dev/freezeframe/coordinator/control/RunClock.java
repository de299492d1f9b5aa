package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.Reachability;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.ClockAnswer;
import dev.freezeframe.protocol.ClockResult;
import dev.freezeframe.protocol.ClockUpdate;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Stopwatch;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clock on which the channel timeouts of one run are measured. It advances in <em>rounds</em>.
 *
 * <p>A round is a barrier. It ends when every worker of the run has answered, and the log has
 * committed what was proposed before it. The time since the previous round counts if both rounds
 * were prompt and no task was waiting for the end of a fault. Nothing has to detect a fault: what
 * does not answer confirms no time.
 *
 * <p>No condition depends on the progress of a task, which may itself wait for a timeout.
 */
final class RunClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunClock.class);

  /** What a clock needs from the rest of the leader. */
  interface Ports {
    boolean isLive(WorkerId worker);

    /** Drops the update if the worker has no session. */
    void sendUpdate(WorkerId worker, ClockUpdate update);

    /** Returns whether every live worker of the cluster has renewed its lease since then. */
    boolean haveAllRenewedSince(long nanos);

    /** Returns whether every record that was proposed before {@code nanos} is committed. */
    boolean isCommittedThrough(long nanos);

    /** Returns whether a fault or a restart keeps one of {@code tasks} from being assigned. */
    boolean hasDelayedTask(Run run, BitSet tasks);

    /** Returns whether {@code worker} cannot connect to another worker that has a session. */
    boolean hasUnreachablePeer(WorkerId worker);

    /** See {@link ReplayTracker#hasLaggingReplay}. */
    boolean hasLaggingReplay(Run run, long runningTimeMs);

    long getLogTimeMs();
  }

  private static final class Round {
    final ClockUpdate announcement;
    final long startNanos;
    final Set<WorkerId> unansweredWorkers = new LinkedHashSet<>();

    /** The workers that get the result at once. The others get it with the next round. */
    final Set<WorkerId> requesters = new LinkedHashSet<>();

    /** The time for which the run was running between the previous round's start and this one's. */
    long runningNanos;

    OptionalLong answeredNanos = OptionalLong.empty();

    /** Why the time before and after this round does not count, however prompt it is. */
    Optional<String> impairment = Optional.empty();

    Optional<WorkerId> lastAnsweringWorker = Optional.empty();
    boolean hasTransfer;
    boolean isLogged;

    Round(ClockUpdate announcement, long startNanos) {
      this.announcement = announcement;
      this.startNanos = startNanos;
    }
  }

  private final Run run;
  private final ControlThread thread;
  private final RoundPacer pacer;
  private final Ports ports;
  private final long intervalNanos;
  private final long minToleranceNanos;
  private final long pollNanos;

  /** The senders, and the tasks on which they depend. A graph gains none later. */
  private final BitSet upstreamTasks = new BitSet();

  private final RepeatedWork repeatedWork;
  private final Stopwatch runningTime;
  private final Set<WorkerId> nextRequesters = new LinkedHashSet<>();
  private @Nullable Round round;
  private ClockResult lastResult = ClockResult.getDefaultInstance();
  private long lastStartNanos;
  private long lastRunningNanos;
  private long lastLoggedMs;

  /** The running time that rounds have measured while the log's stood at {@link #lastLoggedMs}. */
  private long unloggedNanos;

  /** A longer round is slow. It grows under a constant overload, which must not stop the clock. */
  private long toleranceNanos;

  /** The number of successive rounds that were not slow. */
  private long promptRoundCount;

  private boolean wasImpaired;
  private boolean isClosed;
  private OptionalLong timerDueNanos = OptionalLong.empty();

  RunClock(Run run, ControlThread thread, RoundPacer pacer, Ports ports) {
    this.run = run;
    this.thread = thread;
    this.ports = ports;
    this.pacer = pacer;
    this.intervalNanos = pacer.getIntervalNanos();
    this.minToleranceNanos = intervalNanos / 4;
    this.pollNanos = intervalNanos / 50;
    this.toleranceNanos = minToleranceNanos;
    this.runningTime = new Stopwatch(thread::getNanoTime);
    this.lastStartNanos = thread.getNanoTime();
    this.repeatedWork = new RepeatedWork(run, upstreamTasks);
    TaskGraph graph = run.getGraph();
    Reachability.addReachableTasks(
        IntStream.range(0, graph.getTaskCount())
            .filter(task -> graph.getTask(task).getReceiversCount() > 0),
        task -> graph.getTask(task).getDependenciesList().stream().mapToInt(Integer::intValue),
        upstreamTasks);
    upstreamTasks.stream().forEach(repeatedWork::addIfRerun);
  }

  void describeAttempt(Assignment.Builder assignment) {
    int task = assignment.getAttempt().getTask();
    assignment.setClockIntervalNanos(intervalNanos).setPrecedesReceiver(upstreamTasks.get(task));
    if (assignment.getDisposition() == Assignment.Disposition.EXECUTE
        && run.getGraph().getSenders(task).length > 0) {
      assignment.setStartOffsetMs(repeatedWork.computeOffsetMs(task));
    }
  }

  void onHeaderChanged() {
    boolean isRunning = RunStates.isRunning(run.getHeader());
    runningTime.setRunning(isRunning);
    if (isRunning) {
      // A timer keeps the next round behind the directive.
      armTimer(pollNanos);
    }
  }

  void onRerunChanged(int task) {
    // The rerun's start is a logged time, so earlier unlogged time must not count as its progress.
    unloggedNanos = 0;
    repeatedWork.addIfRerun(task);
  }

  /** Starts the next round early, because a timeout on {@code worker} waits for it. */
  void requestRound(WorkerId worker) {
    nextRequesters.add(worker);
    reconcile();
  }

  /** Announces the current round again, since the worker's previous session may have lost it. */
  void repeatRound(WorkerId worker) {
    if (round != null && round.unansweredWorkers.contains(worker)) {
      ports.sendUpdate(worker, round.announcement);
    }
  }

  void onAnswer(WorkerId worker, ClockAnswer answer) {
    if (round != null
        && round.announcement.getRound() == answer.getRound()
        && round.unansweredWorkers.remove(worker)) {
      round.lastAnsweringWorker = Optional.of(worker);
      if (answer.getStoppedByDebugger()) {
        round.impairment = Optional.of("a debugger has stopped a task on " + worker.value());
      } else if (answer.getTransferring() && ports.hasUnreachablePeer(worker)) {
        round.impairment = Optional.of(worker.value() + " cannot connect to another worker");
      }
      round.hasTransfer |= answer.getTransferring();
      reconcile();
    }
  }

  void close() {
    isClosed = true;
  }

  private void reconcile() {
    if (round != null && !round.unansweredWorkers.isEmpty()) {
      armTimer(minToleranceNanos);
    } else if (round != null && !tryCompleteRound(round)) {
      armTimer(pollNanos);
    } else if (round != null) {
      endRound(round);
      reconcile();
    } else if (RunStates.isRunning(run.getHeader())) {
      long delayNanos = lastStartNanos + computeSpacingNanos() - thread.getNanoTime();
      if (delayNanos > 0) {
        armTimer(delayNanos);
      } else {
        beginRound();
        reconcile();
      }
    }
  }

  /** The leader does not know with which workers a transfer exchanges blobs, so it needs all. */
  private boolean tryCompleteRound(Round answered) {
    if (answered.answeredNanos.isEmpty() && ports.isCommittedThrough(answered.startNanos)) {
      answered.answeredNanos = OptionalLong.of(thread.getNanoTime());
    }
    return answered.answeredNanos.isPresent()
        && (!answered.hasTransfer || ports.haveAllRenewedSince(answered.startNanos));
  }

  private long computeSpacingNanos() {
    boolean isUrgent = !nextRequesters.isEmpty() || promptRoundCount < 2;
    return isUrgent
        ? pacer.computeSpacingNanos(run.getId(), run.getWorkers().size())
        : intervalNanos;
  }

  private void beginRound() {
    lastStartNanos = thread.getNanoTime();
    Round next =
        new Round(
            createUpdate()
                .setRound(lastResult.getRound() + 1)
                .setDirectiveVersion(run.getHeader().getDirectiveVersion())
                .build(),
            lastStartNanos);
    next.runningNanos = runningTime.getElapsedNanos() - lastRunningNanos;
    lastRunningNanos += next.runningNanos;
    if (ports.hasDelayedTask(run, upstreamTasks)) {
      next.impairment = Optional.of("a sender or its ancestor waits for a worker or for its rerun");
    }
    // A verdict reads blobs, or waits for another run's identical task.
    next.hasTransfer = run.listTasksWithDueVerdict().anyMatch(upstreamTasks::get);
    next.requesters.addAll(nextRequesters);
    nextRequesters.clear();
    run.getWorkers().stream().filter(ports::isLive).forEach(next.unansweredWorkers::add);
    next.unansweredWorkers.forEach(worker -> ports.sendUpdate(worker, next.announcement));
    round = next;
  }

  private void endRound(Round ended) {
    round = null;
    // Workers renew their leases about once per interval, and not at the request of a round.
    long endNanos = thread.getNanoTime() - intervalNanos * 3 / 2;
    long durationNanos =
        Math.max(ended.answeredNanos.orElseThrow() - ended.startNanos, endNanos - ended.startNanos);
    boolean isSlow = durationNanos > toleranceNanos;
    promptRoundCount = isSlow ? 0 : promptRoundCount + 1;
    toleranceNanos =
        Math.clamp(
            2 * Math.min(durationNanos, toleranceNanos), minToleranceNanos, 3 * intervalNanos);

    boolean wasAdvancing = lastResult.getMaxCreditNanos() > 0;
    boolean advances = promptRoundCount >= 2 && ended.impairment.isEmpty() && !wasImpaired;
    wasImpaired = ended.impairment.isPresent();
    if (wasAdvancing && !advances && !ended.isLogged) {
      logStop(ended, durationNanos);
    }
    ClockResult.Builder result = ClockResult.newBuilder().setRound(ended.announcement.getRound());
    if (advances) {
      // The margin covers the drift of a worker's clock and the jitter of the announcements.
      result.setMaxCreditNanos(ended.runningNanos + ended.runningNanos / 8 + minToleranceNanos);
    }
    long nowMs = readRunningTimeMs(ended);
    repeatedWork.findPositionMs(nowMs).ifPresent(result::setRepeatedThroughMs);
    if (ports.hasLaggingReplay(run, nowMs)) {
      result
          .setAwaitsReplay(true)
          .setHasSuspendedSenders(run.listSuspendedTasks().anyMatch(upstreamTasks::get));
    }
    lastResult = result.build();

    ClockUpdate update = createUpdate().build();
    ended.requesters.addAll(advances == wasAdvancing ? nextRequesters : run.getWorkers());
    ended.requesters.forEach(worker -> ports.sendUpdate(worker, update));
  }

  /** The run's own running time stands still while a new leader's wall clock is behind the log. */
  private long readRunningTimeMs(Round ended) {
    long loggedMs = RunStates.getRunningTimeMs(run.getHeader(), ports.getLogTimeMs());
    unloggedNanos = loggedMs == lastLoggedMs ? unloggedNanos + ended.runningNanos : 0;
    lastLoggedMs = loggedMs;
    return loggedMs + Duration.ofNanos(unloggedNanos).toMillis();
  }

  private void logIfOverdue(Round pending) {
    if (!pending.isLogged && thread.getNanoTime() - pending.startNanos > 3 * intervalNanos) {
      pending.isLogged = true;
      LOGGER.info(
          "the clock of run {} stands still: a round waits for {}",
          run.getId(),
          pending.unansweredWorkers.stream()
              .map(WorkerId::value)
              .findFirst()
              .orElse(pending.answeredNanos.isEmpty() ? "a commit" : "the lease requests"));
    }
  }

  private void logStop(Round ended, long durationNanos) {
    LOGGER.info(
        "the clock of run {} stands still: {}",
        run.getId(),
        ended.impairment.orElse(
            "a round took %d ms, and the last worker to answer was %s"
                .formatted(
                    Duration.ofNanos(durationNanos).toMillis(),
                    ended.lastAnsweringWorker.map(WorkerId::value).orElse("none"))));
  }

  private ClockUpdate.Builder createUpdate() {
    return ClockUpdate.newBuilder().setRun(run.getId()).setLastResult(lastResult);
  }

  private void armTimer(long delayNanos) {
    OptionalLong dueNanos = OptionalLong.of(thread.getNanoTime() + delayNanos);
    if (timerDueNanos.isPresent() && timerDueNanos.getAsLong() - dueNanos.getAsLong() <= 0) {
      return;
    }
    timerDueNanos = dueNanos;
    thread.schedule(
        Duration.ofNanos(delayNanos),
        () -> {
          if (!isClosed && timerDueNanos.equals(dueNanos)) {
            timerDueNanos = OptionalLong.empty();
            if (round != null) {
              round.unansweredWorkers.removeIf(
                  worker -> !ports.isLive(worker) || !run.getWorkers().contains(worker));
              logIfOverdue(round);
            }
            reconcile();
          }
        });
  }
}
