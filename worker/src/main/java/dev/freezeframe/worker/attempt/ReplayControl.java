package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.ClockResult;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.PrefixRepeated;
import dev.freezeframe.protocol.PrefixReported;
import dev.freezeframe.protocol.Replay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt's part in replays. As a receiver, it reports what it has consumed from a sender that
 * runs again. As a replay, it follows its predecessor for as long as it is awaited, and reports
 * whether it has repeated those prefixes.
 */
final class ReplayControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayControl.class);
  private static final int HISTORY_TIMEOUT_TICKS = 5;
  private static final int SLACK_TICKS = 15;

  private enum Stage {
    AWAITING_PREFIXES,
    LOADING_HISTORY,
    FOLLOWING,
    /** The attempt is no replay, or nothing awaits it any longer. This stage is final. */
    FREE
  }

  private final AttemptId attempt;
  private final AttemptContext context;
  private final ReplayEndpoint endpoint;
  private final Supplier<Duration> elapsedTime;
  private final Executor events;
  private final Map<Integer, PrefixReported> prefixesBySender = new TreeMap<>();

  private final List<PrefixRepeated> repetitions = new ArrayList<>();
  private int reportedRepetitionCount;
  private boolean hasComparedAtSuccess;
  private Replay replay;
  private Stage stage;
  private long maxWaitMs;
  private Duration totalWait = Duration.ZERO;
  private Optional<ReplayEndpoint.DueSend> dueSend = Optional.empty();
  private Duration waitBeforeDueSend = Duration.ZERO;
  private long lastAwaitingNanos;
  private Duration catchUpDeadline = Duration.ZERO;
  private boolean isAbandoned;
  private boolean hasReportedAbandonment;

  /** A paused run refuses the reports, so each epoch gets them again. */
  private long reportedEpoch;

  /** {@code events} runs an action on the control thread, and then reconciles the attempt. */
  ReplayControl(
      Assignment assignment,
      AttemptContext context,
      TaskEndpoint taskEndpoint,
      Supplier<Duration> elapsedTime,
      Executor events) {
    this.elapsedTime = elapsedTime;
    this.attempt = assignment.getAttempt();
    this.context = context;
    this.endpoint = taskEndpoint.getReplayEndpoint();
    this.events = events;
    this.replay = assignment.getReplay();
    this.maxWaitMs = replay.getMaxWaitMs();
    this.stage = replay.getIsAwaited() ? Stage.AWAITING_PREFIXES : Stage.FREE;
    if (assignment.getRecordsHistory()) {
      endpoint.recordHistory();
    }
  }

  void updateReplay(Replay next) {
    replay = next;
    maxWaitMs = Math.max(maxWaitMs, next.getMaxWaitMs());
    if (stage != Stage.FREE && !next.getIsAwaited()) {
      stage = Stage.FREE;
      endpoint.endReplay();
    }
  }

  /** The endpoint must have the source already, so that the prefix no longer grows. */
  void onSourceUpdated(ChannelSource source) {
    int sender = source.getSender().getTask();
    PrefixReported previous = prefixesBySender.get(sender);
    if (!source.getAwaitsReplay()) {
      prefixesBySender.remove(sender);
    } else if (previous == null || !previous.getSender().equals(source.getSender())) {
      PrefixReported.Builder reported =
          PrefixReported.newBuilder().setReceiver(attempt).setSender(source.getSender());
      reported.setPrefix(
          endpoint.describePrefix(sender).toBuilder()
              .setReceiverElapsedMs(elapsedTime.get().toMillis()));
      prefixesBySender.put(sender, reported.build());
      context.getNextReport().addPrefixes(reported);
    }
  }

  /** Returns whether the command may start. Otherwise an event follows once it may. */
  boolean tryPrepareLaunch() {
    if (stage == Stage.AWAITING_PREFIXES && !replay.getAwaitsPrefixes()) {
      stage = Stage.LOADING_HISTORY;
      endpoint.prepareReplay(
          replay,
          context.getTickInterval().multipliedBy(HISTORY_TIMEOUT_TICKS),
          new EndpointListener());
    }
    return stage == Stage.FOLLOWING || stage == Stage.FREE;
  }

  /** Returns whether no time of {@code round} counts, because a replay is behind the attempt. */
  boolean awaitsCatchUp(ClockResult round) {
    Duration elapsed = elapsedTime.get();
    boolean isCatchingUp =
        stage != Stage.FREE || elapsed.toMillis() < replay.getPredecessorDurationMs();
    return round.getAwaitsReplay()
        && !isCatchingUp
        && (round.getHasSuspendedSenders() || elapsed.compareTo(catchUpDeadline) < 0);
  }

  /** The attempt is ahead of that rerun by at most its own time, and waits twice as long. */
  void onUpstreamRerun() {
    catchUpDeadline = elapsedTime.get().multipliedBy(3).plus(getSlack());
  }

  /**
   * A replay that sends less than its predecessor may wait for its receivers forever. So its waits
   * are bounded in total, and more tightly between two sends. They add up only as far as {@code
   * maxCreditNanos} of each round permit, so a fault does not end a replay.
   */
  void abandonIfOverdue(long maxCreditNanos) {
    if (stage != Stage.FOLLOWING) {
      return;
    }
    long awaitingNanos = endpoint.getAwaitingNanos();
    Duration wait = Duration.ofNanos(Math.min(awaitingNanos - lastAwaitingNanos, maxCreditNanos));
    lastAwaitingNanos = awaitingNanos;
    totalWait = totalWait.plus(wait);
    Optional<ReplayEndpoint.DueSend> due = endpoint.findDueSend();
    waitBeforeDueSend =
        due.isPresent() && due.equals(dueSend) ? waitBeforeDueSend.plus(wait) : Duration.ZERO;
    dueSend = due;
    if (totalWait.toMillis() > maxWaitMs) {
      abandonReplay("it has waited for messages for " + maxWaitMs + " ms");
    } else if (due.isPresent()
        && waitBeforeDueSend.compareTo(due.get().maxInterval().multipliedBy(2).plus(getSlack()))
            > 0) {
      abandonReplay("it waits for a message where the previous attempt has sent one");
    }
  }

  private Duration getSlack() {
    return context.getTickInterval().multipliedBy(SLACK_TICKS);
  }

  /** Thread-safe. */
  private void abandonReplay(String reason) {
    events.execute(
        () -> {
          if (!isAbandoned && stage != Stage.FREE) {
            isAbandoned = true;
            LOGGER
                .atInfo()
                .addKeyValue("attempt", Identifiers.toBundleId(attempt))
                .log("abandoning a replay: {}", reason);
          }
        });
  }

  /** Returns whether a success may be reported. Otherwise an event follows the last comparisons. */
  boolean tryCompleteComparisons() {
    if (stage != Stage.FOLLOWING || hasComparedAtSuccess) {
      return true;
    }
    endpoint.compareAtSuccess();
    events.execute(() -> hasComparedAtSuccess = true);
    return false;
  }

  /** Must be called only while the attempt may advance. */
  void reportOutcomes() {
    if (stage == Stage.FREE) {
      return;
    }
    if (reportedEpoch != context.getDirective().getEpoch()) {
      reportedEpoch = context.getDirective().getEpoch();
      hasReportedAbandonment = false;
      reportedRepetitionCount = 0;
    }
    for (; reportedRepetitionCount < repetitions.size(); reportedRepetitionCount++) {
      PrefixRepeated repeated = repetitions.get(reportedRepetitionCount);
      if (replay.containsPrefixes(repeated.getReceiver())) {
        context.getNextReport().addRepeatedPrefixes(repeated);
      }
    }
    if (isAbandoned && !hasReportedAbandonment) {
      hasReportedAbandonment = true;
      context.getNextReport().addAbandonedReplays(attempt);
    }
  }

  void repeatReports() {
    prefixesBySender.values().forEach(reported -> context.getNextReport().addPrefixes(reported));
    reportedEpoch = 0;
  }

  private final class EndpointListener implements ReplayEndpoint.Listener {
    @Override
    public void onReplayPrepared() {
      events.execute(() -> stage = stage == Stage.LOADING_HISTORY ? Stage.FOLLOWING : stage);
    }

    @Override
    public void onPrefixRepeated(int receiver) {
      events.execute(
          () ->
              repetitions.add(
                  PrefixRepeated.newBuilder().setSender(attempt).setReceiver(receiver).build()));
    }

    @Override
    public void onReplayAbandoned(String reason) {
      abandonReplay(reason);
    }
  }
}
