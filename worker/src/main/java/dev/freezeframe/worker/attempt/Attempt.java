package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.Assignment;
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
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt on a worker. Every event changes some state and then calls {@link #reconcile}, which
 * does whatever that state, the run's directive and the lease now call for.
 */
public final class Attempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(Attempt.class);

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
  private final RunSelection selection;
  private final LocationBreakpoints locations;
  private final AttemptTimeout timeout;
  private final DisturbancePolicy disturbances;
  private final ResultControl results;
  private final ProgressReports progress;

  private Assignment assignment;
  private Stage stage = Stage.PREPARING;
  private boolean sandboxCreated;
  private boolean commandStarted;
  private boolean waitsForFetch;
  private volatile boolean hasHeldCall;
  private boolean goalExecutes;
  private volatile boolean held;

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
    this.selection = new RunSelection(id, context, debugger, () -> this.assignment.getSuspended());
    this.locations = new LocationBreakpoints(context, breakpoints, selection);
    this.timeout = new AttemptTimeout(clock, ports.endpoint());
    this.disturbances = new DisturbancePolicy(context, ports, breakpoints);
    this.results = new ResultControl(id, context, ports, breakpoints, selection, this::mayAdvance);
    this.progress = new ProgressReports(id, context);
    ports.execution().prepareLaunch(() -> postEvent(this::onPrepared));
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
      timeout.restartTimeout();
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
    } else if (stage == Stage.SAVED && next.getSaveRound() > results.getSaveRound()) {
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
    if (freeze.isAcknowledged() && results.isLost()) {
      report.getAcknowledgementsBuilder(report.getAcknowledgementsCount() - 1).setLost(true);
    }
  }

  /** Repeats everything that a new session has to learn. */
  public void repeatReports() {
    reportReaped();
    if (isLive()) {
      progress.repeatReports();
      replay.repeatReports();
      breakpoints.reportHit();
      selection.reportStepEnd();
      results.forgetReport();
    }
  }

  /** Must be called about once per {@link AttemptContext#getTickInterval}. */
  public void onTick() {
    clock.onTick();
    updateClock();
    results.closeChannelsIfCommitOverdue(awaitsCommit());
    if (stage == Stage.EXECUTING && assignment.getClockIntervalNanos() > 0) {
      ports.endpoint().checkClock();
    }
    if (stage == Stage.EXECUTING && mayAdvance()) {
      clock
          .sampleActivity(ports.endpoint().getReceiveWaitNanos(), ports.endpoint().isPolling())
          .ifPresent(progress::setActivity);
      breakpoints.evaluateRunningBreakpoints();
      timeout.findTimeUntilTestTimeout(assignment).ifPresent(this::reconcileIfDueBeforeNextTick);
    }
    if (stage == Stage.EXECUTING && (mayAdvance() || isExecutingInPause())) {
      timeout.findRemainingTime(assignment).ifPresent(this::reconcileIfDueBeforeNextTick);
    }
  }

  /** A timer for a whole timeout would keep the attempt in memory long after it has finished. */
  private void reconcileIfDueBeforeNextTick(Duration delay) {
    if (delay.compareTo(context.getTickInterval()) < 0) {
      thread.schedule(delay, this::reconcile);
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
    if (stage == Stage.EXECUTING && timeout.hasExpired(assignment)) {
      reconcile();
    }
  }

  /**
   * Returns whether only its own work, a pause or other tasks determine the attempt's progress: it
   * waits for no debugger, commit or thaw, and the workers that it needs have been heard from since
   * {@code startNanos}. Probes those that have not.
   */
  public boolean checkUnhindered(long startNanos) {
    if (!isLive() || !selection.isSelected()) {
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
    return stage == Stage.EXECUTING
        && selection.isSelected()
        && ports.endpoint().isStoppedByDebugger();
  }

  /** Returns whether a receiver may wait for a fetch or a save of this attempt. */
  public boolean isTransferring() {
    return assignment.getPrecedesReceiver()
        && selection.isSelected()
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
    if (stage == Stage.EXECUTING && replacedSources.hasAccessedSource() && selection.isSelected()) {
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
    phases.setPhase(
        held
            ? PhaseClock.Phase.UNMEASURED
            : stage.getPhase(commandStarted, assignment.getAwaitsProducers()));
    FreezeControl.Goal goal = chooseGoal();
    if (stage == Stage.EXECUTING && goal instanceof FreezeControl.Execute execute) {
      disturbances.updatePolicy(execute.gate());
    }
    freeze.reconcileDesiredState(goal, stage.getProcesses());
    goalExecutes = goal instanceof FreezeControl.Execute;
    if (goalExecutes && !freeze.isThawPending()) {
      debugger.reportThaw();
    }
    updateClock();
  }

  private void updateDebugger() {
    debugger.updateState(selection.getEpoch(), selection.isStepped() && context.hasLease());
    if (debugger.isOpen()) {
      freeze.forgetConfirmation();
    } else if (debugger.hasEndedStep() && !selection.hasEndedStep()) {
      selection.endStep();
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

  private boolean mayAdvance() {
    return selection.isSelected()
        && context.hasLease()
        && !breakpoints.isHeld()
        && !(stage == Stage.EXECUTING && replacedSources.isHeld())
        && !debugger.forbidsExecution()
        && !selection.hasEndedStep();
  }

  private FreezeControl.Goal chooseGoal() {
    RunDirective directive = context.getDirective();
    if (debugger.forbidsExecution()) {
      return new FreezeControl.Hold(/* mayExecute= */ false);
    }
    if (directive.getMode() == RunDirective.Mode.PAUSED) {
      return new FreezeControl.Freeze(
          selection.getEpoch(), context.hasLease() && !assignment.getSuspended());
    }
    if (mayAdvance()) {
      return new FreezeControl.Execute(
          new TaskEndpoint.Gate(
              selection.getEpoch(), breakpoints.getWatchedLabels(), selection.isStepping()));
    }
    return new FreezeControl.Hold(selection.isSelected() && context.hasLease());
  }

  private void advanceStage() {
    switch (stage) {
      case PREPARED -> launchCommand();
      case LAUNCHING -> startCommandIfDue();
      case EXECUTING -> {
        signals.evaluateReports();
        locations.answerSafepointCalls(this::mayAdvance);
        enforceTimeout();
      }
      case TERMINATED -> saveResult();
      case SAVED -> reportResult();
      case PREPARING, TIMING_OUT, SAVING, RETAINED, DESTROYING, REAPED -> {}
    }
  }

  private boolean evaluateEndBreakpoints() {
    return locations.evaluateEndBreakpoints(
        results.getTermination().getCause(), assignment.getReplacedSourcesCount() > 0);
  }

  private void onPrepared() {
    if (stage == Stage.PREPARING) {
      enterStage(Stage.PREPARED, "the step has completed");
    }
  }

  private void launchCommand() {
    if (!replay.tryPrepareLaunch()) {
      return;
    }
    // A step never waits for a slot, because frozen attempts keep theirs.
    if (assignment.getQueueable()
        && !selection.isStepping()
        && !context.getSlots().tryAcquireSlot(id, this::reconcile)) {
      progress.setActivity(ActivityReport.Activity.WAITING_FOR_SLOT);
    } else if (locations.evaluateBreakpoints(Location.Kind.BEFORE)) {
      enterStage(Stage.LAUNCHING, "nothing holds the attempt");
      ports.execution().launchCommand(() -> postEvent(() -> sandboxCreated = true));
      progress.setActivity(ActivityReport.Activity.EXECUTING);
    }
  }

  /**
   * Only the thaw that follows EXECUTING starts the command. Until then a cut shows the attempt as
   * not started, so a breakpoint that was set during the launch has to hold it.
   */
  private void startCommandIfDue() {
    if (stage == Stage.LAUNCHING
        && sandboxCreated
        && locations.evaluateBreakpoints(Location.Kind.BEFORE)) {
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

  private void enforceTimeout() {
    if (debugger.isOpen()) {
      return;
    }
    if (timeout.isTestTimeoutDue(assignment)) {
      locations.evaluateBreakpoints(Location.Kind.TIMEOUT);
    }
    if (timeout.hasExpired(assignment) && locations.evaluateBreakpoints(Location.Kind.TIMEOUT)) {
      enterStage(Stage.TIMING_OUT, "the timeout has expired");
      ports.execution().killProcesses();
    }
  }

  private void saveResult() {
    if (evaluateEndBreakpoints()) {
      enterStage(Stage.SAVING, "nothing holds the attempt");
      progress.setActivity(ActivityReport.Activity.SAVING_OUTPUTS);
      results.saveResult(assignment.getSaveRound(), saved -> postEvent(() -> onSaved(saved)));
    }
  }

  private void onSaved(AttemptResult saved) {
    enterStage(Stage.SAVED, "the result is stored");
    results.recordSavedResult(saved, clock.getElapsed());
  }

  /**
   * A result counts only in the epoch that reports it, so a breakpoint set in a pause still holds
   * it.
   */
  private void reportResult() {
    if (assignment.getAwaitsProducers()) {
      // No producer can finish during a step of this task.
      selection.endStep();
    } else if (!results.isReported() && evaluateEndBreakpoints()) {
      if (results.mayHaveUnsavedEdits()) {
        enterStage(Stage.TERMINATED, "exec may have changed the saved files");
        saveResult();
        return;
      }
      if (results.hasSucceeded() && !replay.tryCompleteComparisons()) {
        return;
      }
      results.reportResult(phases.finishMeasurement(ports.endpoint().getReceiveWaitNanos()));
    }
  }

  private boolean awaitsCommit() {
    return stage == Stage.SAVED && !assignment.getAwaitsProducers();
  }

  private void reportReaped() {
    if (stage == Stage.REAPED && assignment.getDisposition() == Assignment.Disposition.REAP) {
      context.getNextReport().addReaped(id);
    }
  }

  private ConditionEvaluator.Context getConditionValues(Optional<CaughtSignal> signal) {
    return new ConditionEvaluator.Context(
        assignment.getTaskName(),
        id,
        results.findExitCode(),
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

  private final class PortListener extends DisturbanceListener {
    @Override
    AttemptPorts getPorts() {
      return ports;
    }

    @Override
    DisturbancePolicy getPolicy() {
      return disturbances;
    }

    @Override
    public boolean isHeld() {
      return held;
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
            Termination reported = disturbances.applyDisturbances(processEnd);
            results.setTermination(
                stage == Stage.TIMING_OUT
                    ? AttemptTimeout.applyTimeout(reported, assignment)
                    : reported);
            enterStage(Stage.TERMINATED, reported.getCause().name());
            context.getSlots().releaseSlot(id);
          });
    }

    @Override
    public void onOutputsStored(List<FileEntry> entries) {
      postEvent(() -> progress.reportLocalOutputs(entries));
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
                  selection.getEpoch(),
                  stage == Stage.EXECUTING && freeze.isAcknowledged(),
                  () -> postEvent(() -> {})));
    }

    @Override
    public void onContinuedExternally() {
      postEvent(() -> freeze.onContinuedExternally());
    }

    @Override
    public void onSafepointCalled(String label, Runnable release) {
      postEvent(() -> locations.addSafepointCall(label, release));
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
    public void onWaitExpired() {
      postEvent(() -> progress.recordExpiredWait());
    }

    @Override
    public void onStepBlocked(Epoch epoch) {
      postEvent(
          () -> {
            if (epoch.equals(selection.getEpoch())) {
              selection.endStep();
            }
          });
    }
  }
}
