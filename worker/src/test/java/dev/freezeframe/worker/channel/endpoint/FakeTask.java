package dev.freezeframe.worker.channel.endpoint;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.SavedChannel;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.attempt.CopyBudget;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;

/**
 * An attempt with one cooperative connection, by default on the worker that has the index of its
 * task.
 */
final class FakeTask implements TaskConnection, TaskEndpoint.Listener {
  static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);

  final Endpoint endpoint;
  final ChannelHub hub;
  final Queue<Reply> replies = new ArrayDeque<>();
  final Map<String, Runnable> reportedSafepoints = new LinkedHashMap<>();
  final List<Epoch> blockedStepEpochs = new ArrayList<>();

  /** Whether a round of the clock runs whenever the endpoint asks for one. */
  boolean hasRoundsOnRequest = true;

  int requestedRoundCount;
  boolean callHeld;
  boolean disturbed;
  boolean keptDisturbed;
  boolean awaitsStallVerdict;
  boolean receiverReplaced;

  private final FakeCluster cluster;
  private final AttemptId attempt;
  private final WorkerAddress worker;

  /** Starts the attempt in epoch 1. */
  FakeTask(
      FakeCluster cluster,
      int task,
      int attemptNumber,
      List<Integer> senders,
      List<Integer> receivers) {
    this(cluster, task, attemptNumber, senders, receivers, FakeCluster.getAddress(task));
  }

  FakeTask(
      FakeCluster cluster,
      int task,
      int attemptNumber,
      List<Integer> senders,
      List<Integer> receivers,
      WorkerAddress worker) {
    this.cluster = cluster;
    attempt = Identifiers.createAttemptId("r-1", task, attemptNumber);
    this.worker = worker;
    hub = cluster.getHub(worker);
    endpoint = hub.createEndpoint(attempt, this);
    endpoint.openChannels(toNames(senders), toNames(receivers));
    endpoint.markLaunched();
    endpoint.startClock(ROUND_INTERVAL, /* holdsWhenAhead= */ true);
    resume(new Epoch(1));
    assertThat(call(new Request.Connect(true))).contains(Reply.Status.OK);
  }

  static String getName(int task) {
    return "task-" + task;
  }

  static Request createSend(int receiver, String payload) {
    return new Request.Send(getName(receiver), List.of(ByteString.copyFromUtf8(payload)));
  }

  static List<String> getPayloads(Reply reply) {
    return reply instanceof Reply.Messages(List<Reply.Message> messages)
        ? messages.stream().map(message -> message.payload().toStringUtf8()).toList()
        : List.of();
  }

  @Override
  public void sendReply(Reply reply) {
    replies.add(reply);
  }

  @Override
  public void onSafepointCalled(String label, Runnable release) {
    assertThat(reportedSafepoints.put(label, release)).as("earlier report of " + label).isNull();
  }

  @Override
  public void onStepBlocked(Epoch epoch) {
    blockedStepEpochs.add(epoch);
  }

  @Override
  public void onCallHeld(boolean held) {
    callHeld = held;
  }

  @Override
  public void onClockRoundNeeded() {
    requestedRoundCount++;
    if (hasRoundsOnRequest) {
      cluster.frames.add(() -> runClockRound(true));
    }
  }

  void runClockRound(boolean isHealthy) {
    endpoint.beginClockRound();
    endpoint.endClockRound(isHealthy ? Long.MAX_VALUE : 0);
  }

  @Override
  public boolean isDisturbed() {
    return disturbed || keptDisturbed;
  }

  @Override
  public boolean isDiscardPending() {
    return disturbed;
  }

  @Override
  public boolean mustPostponeCalls() {
    return awaitsStallVerdict;
  }

  @Override
  public void onDisturbedReceiverReplaced() {
    receiverReplaced = true;
  }

  @Override
  public boolean tryBeginSend() {
    return !disturbed;
  }

  /** Starts a call and returns its reply, unless it blocks. */
  Optional<Reply> call(Request request) {
    endpoint.handleRequest(this, request);
    return Optional.ofNullable(replies.poll());
  }

  void send(int receiver, String payload) {
    assertThat(call(createSend(receiver, payload))).contains(Reply.Status.OK);
  }

  /** Receives with a timeout of zero, once all pending events have run. */
  Reply receiveNow() {
    cluster.runPendingEvents();
    runClockRound(true);
    return call(new Request.Receive(TaskLimits.MAX_BATCH_COUNT, OptionalLong.of(0))).orElseThrow();
  }

  List<String> receiveAvailable() {
    List<String> payloads = new ArrayList<>();
    for (Reply reply = receiveNow(); reply instanceof Reply.Messages; reply = receiveNow()) {
      payloads.addAll(getPayloads(reply));
    }
    return payloads;
  }

  void resume(Epoch epoch) {
    endpoint.openGate(new TaskEndpoint.Gate(epoch, Set.of(), false));
  }

  /** Records a cut and returns the consumed senders. */
  List<Integer> freeze(Epoch epoch) {
    endpoint.closeGate();
    endpoint.recordCut(epoch);
    Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();
    endpoint.describeCut(acknowledgement, new CopyBudget(0));
    return acknowledgement.getConsumedSendersList();
  }

  EndpointState getRecordedState() {
    return endpoint.getRecordedPart().orElseThrow().getEndpoint();
  }

  void setLiveSource(FakeTask sender) {
    endpoint.updateSource(createSource(sender).setLive(sender.worker).build());
  }

  /** Seals, saves and destroys {@code sender}, and reads its saved log from now on. */
  void setSavedSource(FakeTask sender, boolean senderSucceeded) {
    Endpoint.FinalState finalState = sender.endpoint.sealLogs();
    cluster.storage.storeChunks(sender.attempt, finalState.unspilledChunks());
    sender.destroy();
    int fileBytes =
        LogFormat.FILE_HEADER.size()
            + cluster.storage.getFile(sender.attempt, attempt.getTask()).size();
    OutboundState.Builder state =
        finalState.state().getOutbound(0).toBuilder()
            .setLog(Digest.newBuilder().setSizeBytes(fileBytes));
    endpoint.updateSource(
        createSource(sender)
            .setSaved(SavedChannel.newBuilder().setState(state).setSenderSucceeded(senderSucceeded))
            .build());
  }

  void destroy() {
    hub.destroyEndpoint(endpoint);
  }

  private ChannelSource.Builder createSource(FakeTask sender) {
    return ChannelSource.newBuilder().setReceiver(attempt).setSender(sender.attempt);
  }

  private static Map<Integer, String> toNames(List<Integer> tasks) {
    return tasks.stream().collect(toMap(task -> task, FakeTask::getName));
  }
}
