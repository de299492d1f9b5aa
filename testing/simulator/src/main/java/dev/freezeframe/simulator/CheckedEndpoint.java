package dev.freezeframe.simulator;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.worker.attempt.CopyBudget;
import dev.freezeframe.worker.attempt.ReplayEndpoint;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import java.time.Duration;
import java.util.Map;

/**
 * Checks the epochs with which a worker drives one endpoint, and keeps the cuts that it records.
 */
final class CheckedEndpoint implements TaskEndpoint {
  private final CommittedState state;
  private final SimulatedAttempt attempt;
  private Epoch lastEpoch = Epoch.ZERO;

  CheckedEndpoint(CommittedState state, SimulatedAttempt attempt) {
    this.state = state;
    this.attempt = attempt;
  }

  @Override
  public void markLaunched() {
    attempt.endpoint.markLaunched();
  }

  @Override
  public void openGate(Gate gate) {
    enterEpoch(gate.epoch());
    attempt.history.executionEpoch = gate.epoch();
    attempt.timeouts.onGateOpened(gate.stepping());
    attempt.endpoint.openGate(gate);
  }

  @Override
  public void recordCut(Epoch epoch) {
    enterEpoch(epoch);
    Property.P1_TRUTHFUL_FREEZE.check(
        !attempt.task.isExecuting(), () -> attempt + " executes at its cut of epoch " + epoch);
    Property.P2_CONSISTENT_CUT.check(
        attempt.task.isAtSafepoint(),
        () -> attempt + " is not at a safepoint at its cut of epoch " + epoch);
    attempt.endpoint.recordCut(epoch);
    CutPart part = attempt.endpoint.getRecordedPart().orElseThrow();
    CutPart earlier = attempt.history.recordedCuts.put(epoch, part);
    Property.P2_CONSISTENT_CUT.check(
        earlier == null || earlier.equals(part),
        () -> attempt + " changed its cut of epoch " + epoch);
  }

  @Override
  public void describeCut(Acknowledgement.Builder acknowledgement, CopyBudget budget) {
    attempt.endpoint.describeCut(acknowledgement, budget);
  }

  @Override
  public void updateSource(ChannelSource source) {
    attempt.history.sourceUpdateCount++;
    attempt.endpoint.updateSource(source);
  }

  @Override
  public void closeGate() {
    attempt.timeouts.onGateClosed();
    attempt.endpoint.closeGate();
  }

  @Override
  public void awaitSafepoint(Runnable onSafepoint) {
    attempt.endpoint.awaitSafepoint(onSafepoint);
  }

  @Override
  public Map<String, String> getVariables() {
    return attempt.endpoint.getVariables();
  }

  @Override
  public void restartReceiveTimeouts() {
    attempt.endpoint.restartReceiveTimeouts();
  }

  @Override
  public long getUnconfirmedWaitNanos() {
    return attempt.endpoint.getUnconfirmedWaitNanos();
  }

  @Override
  public void startClock(Duration roundInterval, boolean holdsWhenAhead) {
    attempt.endpoint.startClock(roundInterval, holdsWhenAhead);
  }

  @Override
  public void beginClockRound() {
    attempt.endpoint.beginClockRound();
  }

  @Override
  public void endClockRound(long maxCreditNanos) {
    attempt.endpoint.endClockRound(maxCreditNanos);
  }

  @Override
  public ReplayEndpoint getReplayEndpoint() {
    return attempt.endpoint.getReplayEndpoint();
  }

  @Override
  public void checkClock() {
    attempt.endpoint.checkClock();
  }

  @Override
  public boolean probeWorkers(long startNanos, boolean needsPeer) {
    return attempt.endpoint.probeWorkers(startNanos, needsPeer);
  }

  @Override
  public boolean isStoppedByDebugger() {
    return attempt.endpoint.isStoppedByDebugger();
  }

  @Override
  public boolean closeChannelsBeforeCommit() {
    return attempt.endpoint.closeChannelsBeforeCommit();
  }

  @Override
  public boolean hasSenderClosedBeforeCommit() {
    return attempt.endpoint.hasSenderClosedBeforeCommit();
  }

  @Override
  public boolean isPolling() {
    return attempt.endpoint.isPolling();
  }

  @Override
  public long getReceiveWaitNanos() {
    return attempt.endpoint.getReceiveWaitNanos();
  }

  private void enterEpoch(Epoch epoch) {
    Epoch committedEpoch = new Epoch(state.getRun(attempt.id.getRun()).getHeader().getEpoch());
    Property.P3_MONOTONIC_EPOCHS.check(
        !lastEpoch.isAfter(epoch) && !epoch.isAfter(committedEpoch),
        () ->
            "%s went from epoch %s to %s while epoch %s is committed"
                .formatted(attempt, lastEpoch, epoch, committedEpoch));
    lastEpoch = epoch;
  }
}
