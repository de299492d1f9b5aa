package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.attempt.CopyBudget;
import dev.freezeframe.worker.attempt.ReplayEndpoint;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One attempt's channels, variables and part of the cut. Thread-safe.
 *
 * <p>A call returns only after this class has executed it. A request that is still in a socket when
 * the cut is recorded therefore belongs after the cut, and recording reads no socket.
 */
public final class Endpoint implements TaskEndpoint {
  /** The final state, and the records that the caller has to add to the log files. */
  public record FinalState(EndpointState state, List<LogStorage.Chunk> unspilledChunks) {}

  private final WorkerContext context;
  private final AttemptId attempt;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Variables variables = new Variables();
  private final AttemptClock clock;
  private final CallDispatcher dispatcher;
  private final Listener listener;
  private final List<Runnable> safepointCallbacks = new ArrayList<>();
  private final CutRecorder cuts;
  private final EndpointReplay replay;
  private CutPart.Stage stage = CutPart.Stage.NOT_STARTED;
  private volatile boolean stoppedByDebugger;

  Endpoint(WorkerContext context, AttemptId attempt, Listener listener) {
    this.context = context;
    this.attempt = attempt;
    var recorder = new HistoryRecorder(context, attempt);
    this.inbox = new Inbox(context, recorder, this::dispatchCalls);
    this.outbox =
        new Outbox(
            context, attempt, recorder, this::dispatchCalls, listener::onDisturbedReceiverReplaced);
    this.listener = listener;
    this.clock = new AttemptClock(context::getNanoTime);
    this.dispatcher = new CallDispatcher(context, clock, inbox, outbox, variables, listener);
    this.replay = new EndpointReplay(context, attempt, inbox, outbox, dispatcher, recorder);
    this.cuts = new CutRecorder(context, inbox, outbox, listener::onCutCopyChanged);
  }

  public AttemptId getAttempt() {
    return attempt;
  }

  public CutRecorder getCutRecorder() {
    return cuts;
  }

  /** Creates the channels, given the names of the tasks at their other ends by task index. */
  public void openChannels(Map<Integer, String> senderNames, Map<Integer, String> receiverNames) {
    synchronized (context) {
      receiverNames.forEach(outbox::addChannel);
      inbox.openChannels(senderNames);
    }
  }

  @Override
  public void markLaunched() {
    synchronized (context) {
      if (stage == CutPart.Stage.NOT_STARTED) {
        stage = CutPart.Stage.EXECUTING;
      }
    }
  }

  public void setStoppedByDebugger(boolean stopped) {
    stoppedByDebugger = stopped;
  }

  @Override
  public boolean isStoppedByDebugger() {
    return stoppedByDebugger;
  }

  /** Starts a call on a connection that has none in progress. */
  public void handleRequest(TaskConnection connection, Request request) {
    synchronized (context) {
      if (stage != CutPart.Stage.EXITED) {
        dispatcher.addCall(connection, request);
        notifySafepoint();
      }
    }
  }

  /** Abandons the connection's call, which has had no effect. */
  public void handleDisconnect(TaskConnection connection) {
    synchronized (context) {
      dispatcher.removeConnection(connection);
      notifySafepoint();
    }
  }

  /** Counts the bytes of a reply that the task has yet to read against the worker's budget. */
  public void chargeReplyBytes(int byteCount) {
    synchronized (context) {
      context.prefetchBudget.chargeBytes(Optional.empty(), byteCount);
    }
  }

  public void releaseReplyBytes(int byteCount) {
    synchronized (context) {
      context.prefetchBudget.releaseBytes(Optional.empty(), byteCount);
    }
  }

  /** Ends all calls, once the task has exited. The logs are served until the endpoint is gone. */
  public FinalState sealLogs() {
    EndpointState.Builder state;
    List<LogStorage.Chunk> unspilledChunks;
    synchronized (context) {
      markExited();
      state = getCounters();
      inbox.addPrefixes(state);
      unspilledChunks = outbox.getUnspilledChunks();
    }
    return new FinalState(state.putAllVariables(getVariables()).build(), unspilledChunks);
  }

  @Override
  public void updateSource(ChannelSource source) {
    synchronized (context) {
      inbox.updateSource(source);
    }
  }

  @Override
  public void updateReceiver(AttemptId receiver) {
    synchronized (context) {
      outbox.updateReceiver(receiver);
    }
  }

  @Override
  public void openGate(Gate gate) {
    synchronized (context) {
      cuts.clearCut();
      safepointCallbacks.clear();
      dispatcher.openGate(gate);
    }
  }

  @Override
  public void closeGate() {
    synchronized (context) {
      dispatcher.closeGate();
      inbox.clearDemand();
    }
  }

  @Override
  public void awaitSafepoint(Runnable onSafepoint) {
    synchronized (context) {
      safepointCallbacks.add(onSafepoint);
      notifySafepoint();
    }
  }

  @Override
  public void recordCut(Epoch epoch) {
    synchronized (context) {
      dispatcher.suspendCalls();
      cuts.recordCut(epoch, stage, this::takeSnapshot);
    }
  }

  @Override
  public void describeCut(Acknowledgement.Builder acknowledgement, CopyBudget budget) {
    synchronized (context) {
      cuts.describeCut(acknowledgement, budget);
    }
  }

  @Override
  public Map<String, String> getVariables() {
    synchronized (context) {
      return variables.getValues();
    }
  }

  @Override
  public long getReceiveWaitNanos() {
    synchronized (context) {
      return dispatcher.getReceiveWaitNanos();
    }
  }

  @Override
  public long getUnconfirmedWaitNanos() {
    synchronized (context) {
      return dispatcher.getUnconfirmedWaitNanos();
    }
  }

  @Override
  public void startClock(Duration roundInterval, boolean holdsWhenAhead) {
    synchronized (context) {
      clock.start(roundInterval, holdsWhenAhead);
    }
  }

  @Override
  public void beginClockRound() {
    synchronized (context) {
      clock.beginRound();
    }
  }

  @Override
  public void endClockRound(long maxCreditNanos) {
    synchronized (context) {
      clock.endRound(maxCreditNanos);
      dispatcher.onClockRoundEnded();
    }
  }

  @Override
  public void checkClock() {
    synchronized (context) {
      dispatcher.reportHeldCalls();
    }
  }

  @Override
  public boolean probeWorkers(long startNanos, boolean needsPeer) {
    synchronized (context) {
      boolean hasContact = !needsPeer || context.probes.probeAnyWorker(context.peers, startNanos);
      for (List<WorkerAddress> group : inbox.listRequiredWorkers()) {
        hasContact &= context.probes.probeAnyWorker(group, startNanos);
      }
      return hasContact;
    }
  }

  @Override
  public boolean closeChannelsBeforeCommit() {
    synchronized (context) {
      return dispatcher.closeChannelsBeforeCommit();
    }
  }

  @Override
  public boolean hasSenderClosedBeforeCommit() {
    synchronized (context) {
      return inbox.hasSenderClosedBeforeCommit();
    }
  }

  @Override
  public void restartReceiveTimeouts() {
    synchronized (context) {
      dispatcher.restartReceiveTimeouts();
    }
  }

  @Override
  public boolean isPolling() {
    synchronized (context) {
      return dispatcher.isPolling();
    }
  }

  @Override
  public boolean beginDiscard() {
    synchronized (context) {
      dispatcher.beginDiscard();
      return dispatcher.isAtSafepoint();
    }
  }

  @Override
  public boolean hasConsumedDisturbedSender() {
    synchronized (context) {
      return inbox.hasConsumedDisturbedSender();
    }
  }

  /** Reports a connection that was closed, or never accepted, before the reply to its call. */
  public void reportAbandonedCall() {
    listener.onCallAbandoned();
  }

  /** Returns whether the task is blocked in {@code receive}, or polls. */
  public boolean isAwaitingMessage() {
    synchronized (context) {
      return dispatcher.isAwaitingMessage();
    }
  }

  /** Returns the part recorded since the gate was last open, without its processes. */
  public Optional<CutPart> getRecordedPart() {
    return cuts.findRecordedPart()
        .map(
            recorded ->
                recorded.snapshot().buildPart().toBuilder()
                    .setAttempt(attempt)
                    .setEpoch(recorded.epoch().value())
                    .build());
  }

  /** Returns the current values, without processes. */
  public CutPart getLivePart() {
    PartSnapshot snapshot;
    synchronized (context) {
      snapshot = takeSnapshot();
    }
    return snapshot.buildPart().toBuilder().setAttempt(attempt).build();
  }

  /** Returns a view of the log to {@code receiver} that starts at or before the given message. */
  public Optional<LogView> findLogView(int receiver, long firstSequence) {
    synchronized (context) {
      return Optional.ofNullable(outbox.findChannel(receiver))
          .map(channel -> channel.getLog().getView(firstSequence));
    }
  }

  @Override
  public ReplayEndpoint getReplayEndpoint() {
    return replay;
  }

  void handleData(ChannelData data, int recordCount) {
    if (data.hasHistory()) {
      replay.handleHistory(data);
    } else {
      inbox.handleData(data, recordCount);
    }
  }

  Outbox getOutbox() {
    return outbox;
  }

  void dispatchCalls() {
    dispatcher.dispatchCalls();
  }

  void destroy() {
    markExited();
    replay.releaseResources();
    outbox.releaseResources();
    cuts.clearCut();
  }

  private void markExited() {
    stage = CutPart.Stage.EXITED;
    dispatcher.removeAllConnections();
    inbox.stopReceiving();
    outbox.stopSpilling();
    notifySafepoint();
  }

  private void notifySafepoint() {
    while (!safepointCallbacks.isEmpty() && dispatcher.isAtSafepoint()) {
      safepointCallbacks.removeFirst().run();
    }
  }

  private PartSnapshot takeSnapshot() {
    return new PartSnapshot(
        CutPart.newBuilder()
            .setStage(stage)
            .setEndpoint(getCounters())
            .addAllWaitingCalls(dispatcher.describeWaitingCalls())
            .build(),
        variables);
  }

  private EndpointState.Builder getCounters() {
    EndpointState.Builder state = EndpointState.newBuilder();
    outbox.addCounters(state);
    inbox.addCounters(state);
    return state;
  }
}
