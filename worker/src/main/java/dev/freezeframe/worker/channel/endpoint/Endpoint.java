package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.LogRange;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's channels, variables and part of the cut. Thread-safe.
 *
 * <p>A call returns only after this class has executed it. A request that is still in a socket when
 * the cut is recorded therefore belongs after the cut, and recording reads no socket.
 */
public final class Endpoint implements TaskEndpoint {
  /** The final state, and the records that the caller has to add to the log files. */
  public record FinalState(EndpointState state, List<LogStorage.Chunk> unspilledChunks) {}

  /** A part whose variables are added outside the lock, since a task can have 500,000. */
  private static final class PartSnapshot {
    private CutPart part;
    private Map<String, String> missingVariables;

    PartSnapshot(CutPart withoutVariables, Map<String, String> variables) {
      this.part = withoutVariables;
      this.missingVariables = variables;
    }

    synchronized CutPart buildPart() {
      if (!missingVariables.isEmpty()) {
        part =
            part.toBuilder()
                .setEndpoint(part.getEndpoint().toBuilder().putAllVariables(missingVariables))
                .build();
        missingVariables = Map.of();
      }
      return part;
    }
  }

  /**
   * A recorded cut. Counters and variables cannot change while calls are suspended, so they are
   * copied at the first read. A receiver can have thousands, which would delay the freeze.
   */
  private final class Cut {
    final Epoch epoch;
    private final CutPart.Stage recordedStage = stage;
    private final List<String> waitingCalls = dispatcher.describeWaitingCalls();
    private @Nullable PartSnapshot part;
    CompletableFuture<?> backup = CompletableFuture.completedFuture(true);

    Cut(Epoch epoch) {
      this.epoch = epoch;
    }

    PartSnapshot getPart() {
      if (part == null) {
        part = takeSnapshot(createPart(recordedStage, waitingCalls).setEpoch(epoch.value()));
      }
      return part;
    }
  }

  private final WorkerContext context;
  private final AttemptId attempt;
  private final Inbox inbox;
  private final Outbox outbox;
  private final Variables variables = new Variables();
  private final CallDispatcher dispatcher;
  private final TransferMonitor transferMonitor;
  private final Listener listener;
  private final List<Runnable> safepointCallbacks = new ArrayList<>();
  private Supplier<CompletableFuture<?>> cutListener =
      () -> CompletableFuture.completedFuture(true);
  private CutPart.Stage stage = CutPart.Stage.NOT_STARTED;
  private Optional<Cut> cut = Optional.empty();

  Endpoint(WorkerContext context, AttemptId attempt, Listener listener) {
    this.context = context;
    this.attempt = attempt;
    this.inbox = new Inbox(context, this::dispatchCalls);
    this.outbox =
        new Outbox(context, attempt, this::dispatchCalls, listener::onDisturbedReceiverReplaced);
    this.listener = listener;
    this.dispatcher = new CallDispatcher(context, inbox, outbox, variables, listener);
    this.transferMonitor = new TransferMonitor(context, listener::onDelayChanged);
  }

  public AttemptId getAttempt() {
    return attempt;
  }

  /**
   * Sets an action that follows each newly recorded cut and must not block. The cut is reported as
   * recorded once its result has completed.
   */
  public void setCutListener(Supplier<CompletableFuture<?>> listener) {
    synchronized (context) {
      cutListener = listener;
    }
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

  /** {@code timeoutListener} runs before the reply to each receive that times out. */
  public void setReceiveTimeoutListener(Runnable timeoutListener) {
    synchronized (context) {
      dispatcher.setReceiveTimeoutListener(timeoutListener);
    }
  }

  /** While {@code stopped} is true, the receivers treat the attempt as frozen. */
  public void setStoppedByDebugger(boolean stopped) {
    synchronized (context) {
      dispatcher.setStoppedByDebugger(stopped);
    }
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
      cut = Optional.empty();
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
  public void recordCut(Epoch epoch, Consumer<List<Integer>> onRecorded) {
    List<Integer> consumedSenders;
    CompletableFuture<?> backup;
    synchronized (context) {
      dispatcher.suspendCalls();
      if (cut.isEmpty() || !cut.get().epoch.equals(epoch)) {
        cut = Optional.of(new Cut(epoch));
        cut.get().backup = cutListener.get();
      }
      consumedSenders = inbox.getConsumedSenders();
      backup = cut.get().backup;
    }
    var _ = backup.thenRun(() -> onRecorded.accept(consumedSenders));
  }

  public boolean hasRecordedCut(Epoch epoch) {
    synchronized (context) {
      return cut.isPresent() && cut.get().epoch.equals(epoch);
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
  public long getFrozenSenderNanos() {
    synchronized (context) {
      return dispatcher.getFrozenSenderNanos();
    }
  }

  @Override
  public boolean awaitsHeldSender() {
    synchronized (context) {
      return dispatcher.awaitsHeldSender();
    }
  }

  @Override
  public void setCommitOverdue(boolean overdue) {
    synchronized (context) {
      dispatcher.setCommitOverdue(overdue);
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
  public void setTransferring(boolean transferring) {
    synchronized (context) {
      transferMonitor.setEnabled(transferring);
    }
  }

  @Override
  public boolean hasSilentPeer() {
    synchronized (context) {
      return transferMonitor.hasSilentPeer();
    }
  }

  @Override
  public void restartReceiveTimeouts() {
    synchronized (context) {
      dispatcher.restartReceiveTimeouts();
    }
  }

  @Override
  public void setUpstreamDelayed(boolean delayed) {
    synchronized (context) {
      dispatcher.setUpstreamDelayed(delayed);
    }
  }

  @Override
  public boolean hasUnconfirmedTimeout() {
    synchronized (context) {
      return dispatcher.hasUnconfirmedTimeout();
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
    Optional<PartSnapshot> snapshot;
    synchronized (context) {
      snapshot = cut.map(Cut::getPart);
    }
    return snapshot.map(PartSnapshot::buildPart);
  }

  /** Returns the current values, without processes. */
  public CutPart getLivePart() {
    PartSnapshot snapshot;
    synchronized (context) {
      snapshot = takeSnapshot(createPart(stage, dispatcher.describeWaitingCalls()));
    }
    return snapshot.buildPart();
  }

  /** Returns ranges that cover every message in flight from this attempt. */
  public List<LogRange> getUnconsumedRanges() {
    synchronized (context) {
      return outbox.getUnconsumedRanges();
    }
  }

  /** Returns an upper bound of the size of the records in {@code range}. */
  public long getMaxRangeBytes(LogRange range) {
    synchronized (context) {
      OutboundChannel channel = outbox.findChannel(range.getReceiver());
      return channel == null ? 0 : channel.getLog().getMaxBytesFrom(range.getFirstSequence());
    }
  }

  /** Returns a view of the log to {@code receiver} that starts at or before the given message. */
  public Optional<LogView> findLogView(int receiver, long firstSequence) {
    synchronized (context) {
      return Optional.ofNullable(outbox.findChannel(receiver))
          .map(channel -> channel.getLog().getView(firstSequence));
    }
  }

  Inbox getInbox() {
    return inbox;
  }

  Outbox getOutbox() {
    return outbox;
  }

  void dispatchCalls() {
    dispatcher.dispatchCalls();
  }

  void destroy() {
    dispatcher.stopMonitoring();
    transferMonitor.setEnabled(false);
    markExited();
    outbox.releaseResources();
    cut = Optional.empty();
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

  private CutPart.Builder createPart(CutPart.Stage partStage, List<String> waitingCalls) {
    return CutPart.newBuilder()
        .setAttempt(attempt)
        .setStage(partStage)
        .setEndpoint(getCounters())
        .addAllWaitingCalls(waitingCalls);
  }

  private PartSnapshot takeSnapshot(CutPart.Builder withoutVariables) {
    return new PartSnapshot(withoutVariables.build(), variables.getValues());
  }

  private EndpointState.Builder getCounters() {
    EndpointState.Builder state = EndpointState.newBuilder();
    outbox.addCounters(state);
    inbox.addCounters(state);
    return state;
  }
}
