package dev.freezeframe.worker.control;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ClockUpdate;
import dev.freezeframe.protocol.CoalescedAction;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.RestartedReceiver;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.RunUpdate;
import dev.freezeframe.protocol.WorkerReport;
import dev.freezeframe.worker.attempt.Attempt;
import dev.freezeframe.worker.attempt.AttemptContext;
import dev.freezeframe.worker.attempt.CopyBudget;
import dev.freezeframe.worker.attempt.SlotQueue;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** One run's attempts on this worker, its newest directive, and the answer to that directive. */
final class WorkerRun implements AttemptContext {
  /** How long one slow attempt may hold back the acknowledgements of the others. */
  private static final Duration PARTIAL_REPORT_DELAY = Duration.ofMillis(50);

  /** The way a directive came, which its answer takes back. */
  enum Route {
    DIRECT,
    THROUGH_RELAY,
    /** This worker is the relay. */
    WITH_CHILDREN
  }

  private final LeaderSession session;
  private final Lease lease;
  private final Duration tickInterval;
  private final SlotQueue slots;
  private final BiConsumer<Route, EpochReport.Builder> epochReports;
  private final CoalescedAction progressCheck;
  private final CoalescedAction partialReport;
  private final ClockRounds clockRounds;
  private final Map<AttemptId, Attempt> attempts = new LinkedHashMap<>();
  private RunDirective directive = RunDirective.getDefaultInstance();
  private Route route = Route.DIRECT;
  private boolean reportDue;

  /** The leader may have a complete answer to the directive, and then no longer retransmits it. */
  private boolean hasAnswered;

  WorkerRun(
      ControlThread thread,
      LeaderSession session,
      Lease lease,
      int slotCount,
      Duration tickInterval,
      BiConsumer<Route, EpochReport.Builder> epochReports) {
    this.session = session;
    this.lease = lease;
    this.tickInterval = tickInterval;
    this.slots = new SlotQueue(slotCount, thread);
    this.epochReports = epochReports;
    this.clockRounds = new ClockRounds(thread, session, this);
    this.progressCheck = new CoalescedAction(thread, this::checkProgress);
    this.partialReport = new CoalescedAction(thread, PARTIAL_REPORT_DELAY, this::sendEpochReport);
  }

  /**
   * Applies the update as a whole, so superseded attempts and their messages go before any thaw.
   */
  void applyUpdate(RunUpdate update, Function<Assignment, Attempt> createAttempt) {
    adoptDirective(update.getDirective(), Route.DIRECT);
    update.getRemovedList().forEach(this::removeAttempt);
    for (Assignment assignment : update.getAssignmentsList()) {
      Attempt attempt = attempts.get(assignment.getAttempt());
      if (attempt != null) {
        attempt.updateAssignment(assignment);
      } else if (assignment.getDisposition() == Assignment.Disposition.EXECUTE) {
        attempts.put(assignment.getAttempt(), createAttempt.apply(assignment));
      } else if (assignment.getDisposition() == Assignment.Disposition.REAP) {
        getNextReport().addReaped(assignment.getAttempt());
      }
    }
    update
        .getSourcesList()
        .forEach(source -> requireNonNull(attempts.get(source.getReceiver())).updateSource(source));
    for (RestartedReceiver restarted : update.getRestartedReceiversList()) {
      requireNonNull(attempts.get(restarted.getSender())).updateReceiver(restarted.getReceiver());
    }
    reconcileAttempts();
  }

  void applyRelayed(RunDirective relayed, Route relayedRoute) {
    adoptDirective(relayed, relayedRoute);
    reconcileAttempts();
  }

  void applyClockUpdate(ClockUpdate update) {
    clockRounds.applyUpdate(update, attempts.values());
  }

  private void adoptDirective(RunDirective next, Route nextRoute) {
    // A directive that comes again directly means that the answer through the relay may be lost.
    boolean retransmitted =
        next.getVersion() == directive.getVersion()
            && nextRoute == Route.DIRECT
            && route != Route.DIRECT;
    if (next.getVersion() > directive.getVersion() || retransmitted) {
      directive = next;
      route = nextRoute;
      hasAnswered = false;
      onFreezeProgress();
    }
  }

  /** Drops the attempts that a new session does not assign, and reports on the others again. */
  void beginSession(Set<AttemptId> assigned) {
    attempts.keySet().stream()
        .filter(id -> !assigned.contains(id))
        .toList()
        .forEach(this::removeAttempt);
    attempts.values().forEach(Attempt::repeatReports);
    clockRounds.beginSession();
    route = Route.DIRECT;
    onFreezeProgress();
  }

  private void removeAttempt(AttemptId id) {
    Attempt attempt = attempts.remove(id);
    if (attempt != null) {
      attempt.destroy();
    }
  }

  void reconcileAttempts() {
    attempts.values().forEach(Attempt::reconcile);
  }

  void onTick() {
    attempts.values().forEach(Attempt::onTick);
  }

  boolean isEmpty() {
    return attempts.isEmpty();
  }

  @Override
  public RunDirective getDirective() {
    return directive;
  }

  @Override
  public boolean hasLease() {
    return lease.isValid();
  }

  @Override
  public WorkerReport.Builder getNextReport() {
    return session.getNextReport();
  }

  @Override
  public WorkerReport.Builder getProgressReport() {
    return slots.hasBacklog() ? session.getDelayedReport() : session.getNextReport();
  }

  @Override
  public Duration getTickInterval() {
    return tickInterval;
  }

  @Override
  public SlotQueue getSlots() {
    return slots;
  }

  @Override
  public void onFreezeProgress() {
    reportDue = true;
    progressCheck.request();
  }

  @Override
  public void requestClockRound() {
    clockRounds.requestRound();
  }

  private void checkProgress() {
    for (Attempt attempt : attempts.values()) {
      if (isPaused() && attempt.isLive() && !attempt.hasAcknowledged()) {
        partialReport.request();
        return;
      }
    }
    sendEpochReport();
  }

  private void sendEpochReport() {
    if (!reportDue || isEmpty()) {
      return;
    }
    reportDue = false;
    EpochReport.Builder report =
        EpochReport.newBuilder()
            .setRun(directive.getRun())
            .setDirectiveVersion(directive.getVersion())
            .setEpoch(directive.getEpoch());
    CopyBudget budget = new CopyBudget(directive.getMaxCopyBytes());
    for (Attempt attempt : attempts.values()) {
      if (isPaused() && attempt.isLive()) {
        attempt.addToReport(report, budget);
      }
    }
    // A relay could lose a correction without the leader noticing.
    boolean isCorrection =
        hasAnswered
            || report.getMissingList().stream()
                .anyMatch(
                    missing -> missing.getReason() == MissingAttempt.Reason.CONTINUED_EXTERNALLY);
    hasAnswered |= report.getMissingCount() == 0;
    epochReports.accept(isCorrection ? Route.DIRECT : route, report);
  }

  private boolean isPaused() {
    return directive.getMode() == RunDirective.Mode.PAUSED;
  }
}
