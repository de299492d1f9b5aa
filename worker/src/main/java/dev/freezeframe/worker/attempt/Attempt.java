package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.CaughtSignal;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.ClockResult;
import dev.freezeframe.protocol.ControlThread;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LocalOutputs;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.PhaseTimes;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.StepEnd;
import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt on a worker. Every event changes some state and then calls {@link #reconcile}, which
 * does whatever that state, the run's directive and the lease now call for.
 *
 * <p>The stages follow their order of declaration, except that a termination skips to TERMINATED, a
 * refused receipt goes from SAVED back to TERMINATED, and DESTROYING can follow any stage.
 */
public final class Attempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(Attempt.class);

  private static final long MAX_TEST_TIMEOUT_LEAD_MS = 2000;

  private enum Stage {
    PREPARING,
    PREPARED,
    LAUNCHING,
    EXECUTING,
    TIMING_OUT,
    TERMINATED,
    SAVING,
    SAVED,
    RETAINED,
    DESTROYING,
    REAPED;

    boolean isLive() {
      return this != RETAINED && this != DESTROYING && this != REAPED;
    }

    boolean canEnter(Stage next) {
      return switch (next) {
        case PREPARING -> false;
        case PREPARED -> this == PREPARING;
        case LAUNCHING -> this == PREPARED;
        case EXECUTING -> this == LAUNCHING;
        case TIMING_OUT -> this == EXECUTING;
        case TERMINATED -> isLive();
        case SAVING -> this == TERMINATED;
        case SAVED -> this == SAVING;
        case RETAINED -> this == SAVED;
        case DESTROYING -> isLive() || this == RETAINED;
        case REAPED -> this == DESTROYING;
      };
    }
  }

  private record SafepointCall(String label, Runnable release, Set<Integer> evaluatedIds) {}

  private final AttemptId id;
  private final AttemptContext context;
  private final ControlThread thread;
  private final AttemptPorts ports;
  private final FreezeControl freeze;
  private final BreakpointHold breakpoints;
  private final ReplacedSourceHold replacedSources;
  private final SignalBreakpoints signals;
  private final DebuggerControl debugger = new DebuggerControl();
  private final ReplayControl replay;
  private final ExecutionClock clock;
  private final PhaseClock phases;
  private final Deque<SafepointCall> safepointCalls = new ArrayDeque<>();

  /** An attempt passes every location other than a safepoint once. */
  private final Set<Integer> evaluatedBreakpointIds = new HashSet<>();

  private Assignment assignment;
  private Stage stage = Stage.PREPARING;
  private ActivityReport.Activity activity = ActivityReport.Activity.FETCHING_INPUTS;
  private Optional<Termination> termination = Optional.empty();
  private AttemptResult result = AttemptResult.getDefaultInstance();
  private int saveRound;

  /** The value of {@link #readTimeoutClock} from which the task's timeout counts. */
  private Duration timeoutStart = Duration.ZERO;

  private boolean sandboxCreated;
  private boolean commandStarted;
  private boolean waitsForFetch;
  private boolean hasExpiredWait;
  private boolean hasClosedBeforeCommit;

  /** The number of successive ticks at which the result was saved but not committed. */
  private long uncommittedTickCount;

  private volatile boolean keepsDisturbed = true;
  private volatile boolean hasHeldCall;
  private boolean goalExecutes;
  private volatile boolean held;
  private volatile boolean hasSent;
  private Optional<Epoch> saveEpoch = Optional.empty();
  private Optional<Epoch> reportedResultEpoch = Optional.empty();
  private Optional<Epoch> endedStepEpoch = Optional.empty();

  /** Creates the attempt and starts fetching its inputs. */
  public Attempt(
      Assignment assignment,
      AttemptContext context,
      ControlThread thread,
      AttemptPorts.Factory portFactory,
      ConditionEvaluator conditions) {
    this.id = assignment.getAttempt();
    this.assignment = assignment;
    this.context = context;
    this.thread = thread;
    PortListener listener = new PortListener();
    this.ports = portFactory.createPorts(id, listener, listener);
    this.freeze = new FreezeControl(id, ports, thread, this::onFreezeProgress, this::reconcile);
    this.breakpoints =
        new BreakpointHold(
            assignment, context, conditions, this::getConditionValues, this::postEvent);
    this.signals =
        new SignalBreakpoints(
            breakpoints, ports.execution(), /* isExempt= */ assignment.getFollowsDisturbed());

    this.clock = new ExecutionClock(thread, context.getTickInterval());
    this.replay =
        new ReplayControl(
            assignment, context, ports.endpoint(), clock::getElapsed, this::postEvent);
    this.phases = new PhaseClock(thread);
    ports.execution().prepareLaunch(() -> postTransition(Stage.PREPARING, Stage.PREPARED));
    this.replacedSources = new ReplacedSourceHold(ports.execution(), this::postEvent);
    replacedSources.updateAssignment(assignment);
  }

  /** Takes the assignment's changes. They have their effect at the next {@link #reconcile}. */
  public void updateAssignment(Assignment next) {
    if (next.getSuspended() != assignment.getSuspended()) {
      // The sandbox of a suspended attempt contains superseded outputs.
      ports.execution().setExecPermitted(!next.getSuspended());
    }
    if (next.getUpstreamRerunCount() > assignment.getUpstreamRerunCount()) {
      ports.endpoint().restartReceiveTimeouts();
      timeoutStart = readTimeoutClock();
      replay.onUpstreamRerun();
    }
    assignment = next;
    replacedSources.updateAssignment(next);
    replay.updateReplay(next.getReplay());
    breakpoints.releaseThrough(next.getReleasedHitOrdinal());
    if (next.getDisposition() == Assignment.Disposition.REAP) {
      destroy();
    } else if (stage == Stage.SAVED && next.getDisposition() == Assignment.Disposition.RETAIN) {
      enterStage(Stage.RETAINED, "the result is committed");
    } else if (stage == Stage.SAVED && next.getSaveRound() > saveRound) {
      enterStage(Stage.TERMINATED, "the receipts were refused");
    }
  }

  public void updateSource(ChannelSource source) {
    ports.endpoint().updateSource(source);
    replay.onSourceUpdated(source);
  }

  public void updateReceiver(AttemptId receiver) {
    ports.endpoint().updateReceiver(receiver);
  }

  public void destroy() {
    if (stage.canEnter(Stage.DESTROYING)) {
      enterStage(Stage.DESTROYING, "the assignment has ended");
      context.getSlots().releaseSlot(id);
      freeze.abandonGoal();
      ports.endpoint().closeGate();
      ports
          .execution()
          .destroySandbox(
              () ->
                  thread.execute(
                      () -> {
                        enterStage(Stage.REAPED, "no process is left");
                        reportReaped();
                      }));
    }
  }

  /** Returns whether the attempt takes part in freezes. */
  public boolean isLive() {
    return stage.isLive();
  }

  public boolean hasAcknowledged() {
    return freeze.isAcknowledged();
  }

  public void addToReport(EpochReport.Builder report, CopyBudget budget) {
    freeze.addToReport(report, budget);
    if (freeze.isAcknowledged()
        && termination.filter(end -> end.getCause() == Termination.Cause.LOST).isPresent()) {
      report.getAcknowledgementsBuilder(report.getAcknowledgementsCount() - 1).setLost(true);
    }
  }

  /** Repeats everything that a new session has to learn. */
  public void repeatReports() {
    reportReaped();
    if (isLive()) {
      reportActivity();
      reportExpiredWait();
      replay.repeatReports();
      breakpoints.reportHit();
      reportStepEnd();
      reportedResultEpoch = Optional.empty();
    }
  }

  /** Must be called about once per {@link AttemptContext#getTickInterval}. */
  public void onTick() {
    clock.onTick();
    updateClock();
    closeChannelsIfCommitOverdue();
    if (stage == Stage.EXECUTING && assignment.getClockIntervalNanos() > 0) {
      ports.endpoint().checkClock();
    }
    if (stage == Stage.EXECUTING && mayAdvance()) {
      clock
          .sampleActivity(ports.endpoint().getReceiveWaitNanos(), ports.endpoint().isPolling())
          .ifPresent(this::setActivity);
      breakpoints.evaluateRunningBreakpoints();
      findTimeUntilTestTimeout()
          .filter(remaining -> remaining.compareTo(context.getTickInterval()) < 0)
          .ifPresent(remaining -> thread.schedule(remaining, this::reconcile));
    }
    if (stage == Stage.EXECUTING && (mayAdvance() || isExecutingInPause())) {
      // A timer for the whole timeout would keep the attempt in memory long after it has finished.
      findRemainingTime()
          .filter(remaining -> remaining.compareTo(context.getTickInterval()) < 0)
          .ifPresent(remaining -> thread.schedule(remaining, this::reconcile));
    }
  }

  public void beginClockRound() {
    ports.endpoint().beginClockRound();
  }

  public void endClockRound(ClockResult round) {
    boolean awaitsRepeatedWork =
        (round.hasRepeatedThroughMs()
                && round.getRepeatedThroughMs() < assignment.getStartOffsetMs())
            || replay.awaitsCatchUp(round);
    long maxCreditNanos = awaitsRepeatedWork ? 0 : round.getMaxCreditNanos();
    replay.abandonIfOverdue(maxCreditNanos);
    ports.endpoint().endClockRound(maxCreditNanos);
    if (stage == Stage.EXECUTING && !findRemainingTime().map(Duration::isPositive).orElse(true)) {
      reconcile();
    }
  }

  /**
   * Returns whether only its own work, a pause or other tasks determine the attempt's progress: it
   * waits for no debugger, commit or thaw, and the workers that it needs have been heard from since
   * {@code startNanos}. Probes those that have not.
   */
  public boolean checkUnhindered(long startNanos) {
    if (!isLive() || !isSelected()) {
      return true;
    }
    boolean isWaiting =
        isStoppedByDebugger()
            || breakpoints.isHeld()
            || freeze.isThawPending()
            || (assignment.getPrecedesReceiver() && awaitsCommit());
    return ports.endpoint().probeWorkers(startNanos, isTransferring()) && !isWaiting;
  }

  public boolean isStoppedByDebugger() {
    return stage == Stage.EXECUTING && isSelected() && ports.endpoint().isStoppedByDebugger();
  }

  /** Returns whether a receiver may wait for a fetch or a save of this attempt. */
  public boolean isTransferring() {
    return assignment.getPrecedesReceiver()
        && isSelected()
        && (stage == Stage.PREPARING || stage == Stage.SAVING);
  }

  public void reconcile() {
    if (!isLive()) {
      return;
    }
    if (assignment.getSuspended()) {
      // Its ancestors may need the slot.
      context.getSlots().releaseSlot(id);
    }
    if (stage == Stage.EXECUTING && replacedSources.hasAccessedSource() && isSelected()) {
      ports.execution().killProcesses();
    }
    updateDebugger();
    if (sandboxCreated && (stage == Stage.LAUNCHING || stage == Stage.EXECUTING)) {
      signals.updateCatching();
    }
    held = !mayAdvance();
    if (!held) {
      replay.reportOutcomes();
      advanceStage();
    }
    if (held && isExecutingInPause()) {
      enforceTimeout();
    }
    phases.setPhase(held ? PhaseClock.Phase.UNMEASURED : getPhase());
    FreezeControl.Goal goal = chooseGoal();
    if (goal instanceof FreezeControl.Execute execute) {
      updateDisturbancePolicy(execute.gate());
    }
    freeze.reconcileDesiredState(goal, getProcesses());
    goalExecutes = goal instanceof FreezeControl.Execute;
    if (goalExecutes && !freeze.isThawPending()) {
      debugger.reportThaw();
    }
    updateClock();
  }

  private void updateDebugger() {
    debugger.updateState(getEpoch(), isStepping() && isSelected() && context.hasLease());
    if (debugger.isOpen()) {
      freeze.forgetConfirmation();
    } else if (debugger.hasEndedStep() && !isCurrentEpoch(endedStepEpoch)) {
      endStep();
    }
  }

  private void onFreezeProgress() {
    updateClock();
    context.onFreezeProgress();
  }

  private void updateClock() {
    clock.setRunning(
        stage == Stage.EXECUTING
            && commandStarted
            && !waitsForFetch
            && ((goalExecutes && !freeze.isThawPending()) || isRunningToSafepoint()));
  }

  /** Such an attempt is not frozen, so its timeout applies. */
  private boolean isExecutingInPause() {
    return stage == Stage.EXECUTING && isRunningToSafepoint();
  }

  /** The rest of a task can wait for a call that the pause holds, so that time does not count. */
  private boolean isRunningToSafepoint() {
    return freeze.isRunningToSafepoint() && !hasHeldCall && !breakpoints.isHeld();
  }

  /**
   * A step or a resume has to reach the next safepoint breakpoint. A rerun of this task, or of its
   * receivers, would hit the previous one again.
   */
  private void updateDisturbancePolicy(TaskEndpoint.Gate gate) {
    boolean keeps =
        gate.stepping()
            || !gate.watchedLabels().isEmpty()
            || (hasSent
                && context.getDirective().getBreakpointsList().stream()
                    .anyMatch(
                        breakpoint ->
                            breakpoint.getLocation().getKind() == Location.Kind.SAFEPOINT));
    setKeepsDisturbed(keeps);
  }

  private void setKeepsDisturbed(boolean keeps) {
    if (stage == Stage.EXECUTING && keeps != keepsDisturbed) {
      keepsDisturbed = keeps;
      ports.execution().setKeepsDisturbed(keeps);
    }
  }

  private PhaseClock.Phase getPhase() {
    return switch (stage) {
      case PREPARING, LAUNCHING -> PhaseClock.Phase.INPUT;
      case PREPARED -> PhaseClock.Phase.SLOT_WAIT;
      case EXECUTING -> commandStarted ? PhaseClock.Phase.UNMEASURED : PhaseClock.Phase.INPUT;
      case TERMINATED, SAVING -> PhaseClock.Phase.SAVE;
      case SAVED ->
          assignment.getAwaitsProducers() ? PhaseClock.Phase.SAVE : PhaseClock.Phase.UNMEASURED;
      case TIMING_OUT, RETAINED, DESTROYING, REAPED -> PhaseClock.Phase.UNMEASURED;
    };
  }

  private boolean mayAdvance() {
    return isSelected()
        && context.hasLease()
        && !breakpoints.isHeld()
        && !(stage == Stage.EXECUTING && replacedSources.isHeld())
        && !debugger.forbidsExecution()
        && !isCurrentEpoch(endedStepEpoch);
  }

  /**
   * Returns whether the run is running, or is stepping this task, and the attempt is not suspended.
   */
  private boolean isSelected() {
    RunDirective directive = context.getDirective();
    return !assignment.getSuspended()
        && (directive.getMode() == RunDirective.Mode.RUNNING
            || (isStepping() && directive.getSteppingTask() == id.getTask()));
  }

  private boolean isStepping() {
    return context.getDirective().getMode() == RunDirective.Mode.STEPPING;
  }

  private Epoch getEpoch() {
    return new Epoch(context.getDirective().getEpoch());
  }

  private boolean isCurrentEpoch(Optional<Epoch> epoch) {
    return epoch.isPresent() && epoch.get().equals(getEpoch());
  }

  private FreezeControl.Goal chooseGoal() {
    RunDirective directive = context.getDirective();
    if (debugger.forbidsExecution()) {
      return new FreezeControl.Hold(/* mayExecute= */ false);
    }
    if (directive.getMode() == RunDirective.Mode.PAUSED) {
      return new FreezeControl.Freeze(getEpoch(), context.hasLease() && !assignment.getSuspended());
    }
    if (mayAdvance()) {
      return new FreezeControl.Execute(
          new TaskEndpoint.Gate(getEpoch(), breakpoints.getWatchedLabels(), isStepping()));
    }
    return new FreezeControl.Hold(isSelected() && context.hasLease());
  }

  private FreezeControl.Processes getProcesses() {
    return switch (stage) {
      case PREPARING, PREPARED -> FreezeControl.Processes.NOT_STARTED;
      case LAUNCHING -> FreezeControl.Processes.LAUNCHING;
      case EXECUTING, TIMING_OUT -> FreezeControl.Processes.PRESENT;
      case TERMINATED, SAVING, SAVED, RETAINED, DESTROYING, REAPED -> FreezeControl.Processes.GONE;
    };
  }

  private void advanceStage() {
    switch (stage) {
      case PREPARED -> launchCommand();
      case LAUNCHING -> startCommandIfDue();
      case EXECUTING -> {
        signals.evaluateReports();
        answerSafepointCalls();
        enforceTimeout();
      }
      case TERMINATED -> saveResult();
      case SAVED -> reportResult();
      case PREPARING, TIMING_OUT, SAVING, RETAINED, DESTROYING, REAPED -> {}
    }
  }

  private boolean evaluateBreakpoints(Location.Kind kind) {
    return breakpoints.evaluateBreakpoints(
        location -> location.getKind() == kind, evaluatedBreakpointIds);
  }

  private boolean evaluateEndBreakpoints() {
    Termination.Cause cause = termination.orElseThrow().getCause();
    return cause == Termination.Cause.LOST
        || cause == Termination.Cause.DISTURBED
        // The leader repeats such a failure with the new sources.
        || (cause != Termination.Cause.SUCCESS && assignment.getReplacedSourcesCount() > 0)
        || breakpoints.evaluateBreakpoints(
            location ->
                location.getKind() == Location.Kind.AFTER
                    || (location.getKind() == Location.Kind.FAILURE
                        && cause != Termination.Cause.SUCCESS),
            evaluatedBreakpointIds);
  }

  private void launchCommand() {
    if (!replay.tryPrepareLaunch()) {
      return;
    }
    // A step never waits for a slot, because frozen attempts keep theirs.
    if (assignment.getQueueable()
        && !isStepping()
        && !context.getSlots().tryAcquireSlot(id, this::reconcile)) {
      setActivity(ActivityReport.Activity.WAITING_FOR_SLOT);
    } else if (evaluateBreakpoints(Location.Kind.BEFORE)) {
      enterStage(Stage.LAUNCHING, "nothing holds the attempt");
      ports.execution().launchCommand(() -> postEvent(() -> sandboxCreated = true));
      setActivity(ActivityReport.Activity.EXECUTING);
    }
  }

  /**
   * Only the thaw that follows EXECUTING starts the command. Until then a cut shows the attempt as
   * not started, so a breakpoint that was set during the launch has to hold it.
   */
  private void startCommandIfDue() {
    if (stage == Stage.LAUNCHING && sandboxCreated && evaluateBreakpoints(Location.Kind.BEFORE)) {
      // An offset needs virtual time, which could disturb each rerun in the same way.
      if (!assignment.getWasEverDisturbed()) {
        ports
            .execution()
            .setRunPausedTime(Duration.ofMillis(context.getDirective().getPausedTimeMs()));
      }
      enterStage(Stage.EXECUTING, "nothing holds the attempt");
      ports.endpoint().markLaunched();
      // A hold can disturb a task. If the lead that its rerun causes were held too, that would
      // recur.
      ports
          .endpoint()
          .startClock(
              Duration.ofNanos(assignment.getClockIntervalNanos()),
              /* holdsWhenAhead= */ !assignment.getFollowsDisturbed());
    }
  }

  private void answerSafepointCalls() {
    while (!safepointCalls.isEmpty() && mayAdvance()) {
      SafepointCall call = safepointCalls.getFirst();
      if (!breakpoints.evaluateBreakpoints(
          location ->
              location.getKind() == Location.Kind.SAFEPOINT
                  && location.getLabel().equals(call.label()),
          call.evaluatedIds())) {
        return;
      }
      safepointCalls.removeFirst().release().run();
    }
  }

  private void enforceTimeout() {
    if (debugger.isOpen()) {
      return;
    }
    if (findTimeUntilTestTimeout().filter(remaining -> !remaining.isPositive()).isPresent()) {
      evaluateBreakpoints(Location.Kind.TIMEOUT);
    }
    if (findRemainingTime().map(Duration::isPositive).orElse(true)) {
      return;
    }
    if (evaluateBreakpoints(Location.Kind.TIMEOUT)) {
      enterStage(Stage.TIMING_OUT, "the timeout has expired");
      ports.execution().killProcesses();
    }
  }

  private Optional<Duration> findRemainingTime() {
    return assignment.hasTimeoutMs()
        ? Optional.of(timeoutStart.plusMillis(assignment.getTimeoutMs()).minus(readTimeoutClock()))
        : Optional.empty();
  }

  /** Ends early enough for a breakpoint to stop the task before its test runner kills the test. */
  private Optional<Duration> findTimeUntilTestTimeout() {
    long timeoutMs = assignment.getTestTimeoutMs();
    return assignment.hasTestTimeoutMs()
        ? Optional.of(
            Duration.ofMillis(timeoutMs - Math.min(timeoutMs / 5, MAX_TEST_TIMEOUT_LEAD_MS))
                .minus(clock.getElapsed()))
        : Optional.empty();
  }

  private Duration readTimeoutClock() {
    return clock.getElapsed().minusNanos(ports.endpoint().getUnconfirmedWaitNanos());
  }

  private void saveResult() {
    if (evaluateEndBreakpoints()) {
      enterStage(Stage.SAVING, "nothing holds the attempt");
      saveRound = assignment.getSaveRound();
      saveEpoch = Optional.of(getEpoch());
      setActivity(ActivityReport.Activity.SAVING_OUTPUTS);
      ports
          .execution()
          .saveResult(termination.orElseThrow(), saved -> postEvent(() -> onSaved(saved)));
    }
  }

  private void onSaved(AttemptResult saved) {
    enterStage(Stage.SAVED, "the result is stored");
    reportedResultEpoch = Optional.empty();
    result = saved.toBuilder().setElapsedMs(clock.getElapsed().toMillis()).build();
    if (hasClosedBeforeCommit && !hasSucceeded()) {
      // The channels of a task that fails have to stay open.
      Termination.Builder loss =
          saved.getTermination().toBuilder().setCause(Termination.Cause.LOST);
      result = result.toBuilder().setTermination(loss).build();
    }
    setTermination(result.getTermination());
  }

  private boolean hasSucceeded() {
    return result.getTermination().getCause() == Termination.Cause.SUCCESS;
  }

  /**
   * A result counts only in the epoch that reports it, so a breakpoint set in a pause still holds
   * it.
   */
  private void reportResult() {
    if (assignment.getAwaitsProducers()) {
      // No producer can finish during a step of this task.
      endStep();
    } else if (!isCurrentEpoch(reportedResultEpoch) && evaluateEndBreakpoints()) {
      if (mayHaveUnsavedEdits()) {
        enterStage(Stage.TERMINATED, "exec may have changed the saved files");
        saveResult();
        return;
      }
      if (hasSucceeded() && !replay.tryCompleteComparisons()) {
        return;
      }
      Epoch epoch = getEpoch();
      reportedResultEpoch = Optional.of(epoch);
      PhaseTimes times = phases.finishMeasurement(ports.endpoint().getReceiveWaitNanos());
      // A failure may end the run, and until it does, queued attempts start.
      (hasSucceeded() ? context.getProgressReport() : context.getNextReport())
          .addFinished(
              AttemptFinished.newBuilder()
                  .setAttempt(id)
                  .setEpoch(epoch.value())
                  .setSaveRound(saveRound)
                  .setResult(result.toBuilder().setPhaseTimes(times)));
      // Otherwise each relay in a chain would add the time that it takes to detect a late commit.
      if (ports.endpoint().hasSenderClosedBeforeCommit()) {
        closeChannelsBeforeCommit();
      }
    }
  }

  /**
   * A command of {@code exec} that stays open causes one save per epoch, so the attempt still ends.
   * It is read first, because its end counts as a touch.
   */
  private boolean mayHaveUnsavedEdits() {
    return (ports.execution().hasOpenExec() && !isCurrentEpoch(saveEpoch))
        || ports.execution().wasTouchedSinceSave();
  }

  /** Neither a success nor a failure counts if a disturbed sender may have led to it. */
  private Termination applyDisturbances(Termination reported) {
    if (reported.getCause() == Termination.Cause.DISTURBED) {
      return reported.toBuilder()
          .addAllHitBreakpointIds(breakpoints.getHitRepeatableBreakpointIds())
          .build();
    }
    if (reported.getCause() == Termination.Cause.LOST) {
      return reported;
    }
    return ports.endpoint().hasConsumedDisturbedSender()
        ? createLoss("it had received messages from an attempt that a stop has disturbed")
        : reported;
  }

  private static Termination createLoss(String message) {
    return Termination.newBuilder().setCause(Termination.Cause.LOST).setMessage(message).build();
  }

  private void setTermination(Termination next) {
    termination = Optional.of(next);
    breakpoints.setTermination(next);
  }

  private void endStep() {
    if (isStepping() && isSelected() && !debugger.isOpen()) {
      endedStepEpoch = Optional.of(getEpoch());
      reportStepEnd();
    }
  }

  private void reportStepEnd() {
    if (isCurrentEpoch(endedStepEpoch)) {
      context
          .getNextReport()
          .addStepEnds(
              StepEnd.newBuilder()
                  .setRun(id.getRun())
                  .setEpoch(endedStepEpoch.orElseThrow().value()));
    }
  }

  private void setActivity(ActivityReport.Activity next) {
    if (activity != next) {
      activity = next;
      reportActivity();
    }
  }

  /** A commit is overdue after a whole tick interval. */
  private void closeChannelsIfCommitOverdue() {
    uncommittedTickCount = awaitsCommit() ? uncommittedTickCount + 1 : 0;
    if (uncommittedTickCount > 1) {
      closeChannelsBeforeCommit();
    }
  }

  private boolean awaitsCommit() {
    return stage == Stage.SAVED && !assignment.getAwaitsProducers();
  }

  /** Spares the receivers the wait for the commit of a reported success. */
  private void closeChannelsBeforeCommit() {
    if (hasSucceeded() && isCurrentEpoch(reportedResultEpoch) && mayAdvance()) {
      hasClosedBeforeCommit |= ports.endpoint().closeChannelsBeforeCommit();
    }
  }

  private void reportActivity() {
    context
        .getProgressReport()
        .addActivities(ActivityReport.newBuilder().setAttempt(id).setActivity(activity));
  }

  private void reportExpiredWait() {
    if (hasExpiredWait) {
      context.getProgressReport().addExpiredWaits(id);
    }
  }

  private void reportReaped() {
    if (stage == Stage.REAPED && assignment.getDisposition() == Assignment.Disposition.REAP) {
      context.getNextReport().addReaped(id);
    }
  }

  private ConditionEvaluator.Context getConditionValues(Optional<CaughtSignal> signal) {
    OptionalInt exitCode =
        termination.filter(Termination::hasExitCode).stream()
            .mapToInt(Termination::getExitCode)
            .findFirst();
    return new ConditionEvaluator.Context(
        assignment.getTaskName(),
        id,
        exitCode,
        clock.getElapsed(),
        ports.endpoint().getVariables(),
        signal);
  }

  private void enterStage(Stage next, String reason) {
    if (!stage.canEnter(next)) {
      throw new IllegalStateException(
          "attempt %s cannot go from %s to %s (%s)"
              .formatted(Identifiers.toBundleId(id), stage, next, reason));
    }
    if (LOGGER.isDebugEnabled()) {
      LOGGER
          .atDebug()
          .addKeyValue("attempt", Identifiers.toBundleId(id))
          .addKeyValue("epoch", context.getDirective().getEpoch())
          .log("{} -> {}: {}", stage, next, reason);
    }
    stage = next;
    if (next != Stage.EXECUTING) {
      debugger.revokeStep();
    }
  }

  private void postTransition(Stage from, Stage to) {
    postEvent(
        () -> {
          if (stage == from) {
            enterStage(to, "the step has completed");
          }
        });
  }

  /**
   * Handles an event from any thread on the control thread, unless the attempt has ended by then.
   */
  private void postEvent(Runnable event) {
    thread.execute(
        () -> {
          if (isLive()) {
            event.run();
            reconcile();
          }
        });
  }

  private final class PortListener implements TaskExecution.Listener, TaskEndpoint.Listener {
    @Override
    public boolean isHeld() {
      return held;
    }

    @Override
    public boolean beginDiscard() {
      return ports.endpoint().beginDiscard();
    }

    @Override
    public void onCommandStarted() {
      postEvent(() -> commandStarted = true);
    }

    @Override
    public void onFetchWaitChanged(boolean isWaiting) {
      postEvent(() -> waitsForFetch = isWaiting);
    }

    @Override
    public void onTerminated(Termination processEnd) {
      postEvent(
          () -> {
            Termination reported = applyDisturbances(processEnd);
            boolean timedOut =
                stage == Stage.TIMING_OUT
                    && reported.getCause() != Termination.Cause.SUCCESS
                    && reported.getCause() != Termination.Cause.LOST
                    && reported.getCause() != Termination.Cause.DISTURBED;
            setTermination(
                timedOut
                    ? reported.toBuilder()
                        .setCause(Termination.Cause.TIMEOUT)
                        .setMessage("exceeded its timeout of " + assignment.getTimeoutMs() + " ms")
                        .build()
                    : reported);
            enterStage(Stage.TERMINATED, reported.getCause().name());
            context.getSlots().releaseSlot(id);
          });
    }

    @Override
    public void onOutputsStored(List<FileEntry> entries) {
      postEvent(
          () ->
              context
                  .getProgressReport()
                  .addLocalOutputs(
                      LocalOutputs.newBuilder().setAttempt(id).addAllEntries(entries)));
    }

    @Override
    public void onStopBlockedByIo() {
      postEvent(() -> freeze.onStopBlockedByIo());
    }

    @Override
    public void onBlockedCallsChanged() {
      postEvent(() -> freeze.onBlockedCallsChanged());
    }

    @Override
    public void onFatalSignal(CaughtSignal signal, Object key, Runnable release) {
      postEvent(() -> signals.addReport(signal, key, release));
    }

    @Override
    public void onDebuggerRequested(DebuggerStep step) {
      postEvent(
          () ->
              debugger.registerStep(
                  step,
                  getEpoch(),
                  stage == Stage.EXECUTING && freeze.isAcknowledged(),
                  () -> postEvent(() -> {})));
    }

    @Override
    public void onContinuedExternally() {
      postEvent(() -> freeze.onContinuedExternally());
    }

    @Override
    public void onSafepointCalled(String label, Runnable release) {
      postEvent(
          () -> {
            // A step that ends here stands in for a hit, so the task does not stop here a second
            // time.
            Set<Integer> evaluatedIds = new HashSet<>();
            if (isStepping() && isSelected()) {
              context
                  .getDirective()
                  .getBreakpointsList()
                  .forEach(breakpoint -> evaluatedIds.add(breakpoint.getId()));
            }
            safepointCalls.add(new SafepointCall(label, release, evaluatedIds));
            endStep();
          });
    }

    @Override
    public void onCallHeld(boolean callHeld) {
      ports.execution().setCallHeld(callHeld);
      hasHeldCall = callHeld;
      thread.execute(Attempt.this::updateClock);
    }

    @Override
    public void onCutCopyChanged() {
      postEvent(context::onFreezeProgress);
    }

    @Override
    public void onClockRoundNeeded() {
      thread.execute(context::requestClockRound);
    }

    @Override
    public void onCallAbandoned() {
      ports.execution().recordAbandonedCall();
    }

    @Override
    public boolean mustPostponeCalls() {
      return ports.execution().awaitsStallVerdict();
    }

    @Override
    public boolean isDiscardPending() {
      return !keepsDisturbed && isDisturbed();
    }

    @Override
    public boolean isDisturbed() {
      return ports.execution().isDisturbed();
    }

    @Override
    public void onDisturbedReceiverReplaced() {
      ports.execution().discardCommand("a receiver of its disturbed messages has started again");
    }

    @Override
    public boolean tryBeginSend() {
      hasSent = true;
      return !ports.execution().tryDiscardDisturbed();
    }

    @Override
    public void onWaitExpired() {
      postEvent(
          () -> {
            hasExpiredWait = true;
            reportExpiredWait();
          });
    }

    @Override
    public void onStepBlocked(Epoch epoch) {
      postEvent(
          () -> {
            if (epoch.equals(getEpoch())) {
              endStep();
            }
          });
    }
  }
}
