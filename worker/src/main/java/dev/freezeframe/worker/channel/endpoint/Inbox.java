package dev.freezeframe.worker.channel.endpoint;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.ConsumedPrefix;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.InboundState;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges the channels on which one attempt receives, in round-robin order or as in a history. */
final class Inbox {
  /** A batch ends with the message that reaches this size. */
  private static final int BATCH_BYTES = 256 << 10;

  private final WorkerContext context;
  private final HistoryRecorder recorder;
  private final Runnable onDeliverable;
  private final Map<Integer, LogPuller> pullers = new HashMap<>();

  /** Sources that arrived before the number of senders was known. */
  private final Map<Integer, ChannelSource> earlySources = new TreeMap<>();

  private final SequencedSet<LogPuller> readyPullers = new LinkedHashSet<>();

  /** Channels whose next message was sent in an epoch that this worker has not applied. */
  private final Set<LogPuller> withheldPullers = new LinkedHashSet<>();

  /** Channels from which a message has been delivered, by sender. */
  private final Map<Integer, LogPuller> consumedPullers = new TreeMap<>();

  /** Channels whose sender has sent while it was disturbed. */
  private final Set<LogPuller> disturbedPullers = new HashSet<>();

  private final Set<Integer> endedSenders = new HashSet<>();
  private Map<Integer, String> senderNames = Map.of();
  private @Nullable ReceiveWindow window;

  /** Cached, since each round of the clock asks, and a collector has thousands of senders. */
  private @Nullable Set<List<WorkerAddress>> requiredWorkers;

  private Epoch epoch = Epoch.ZERO;
  private Epoch lastEndEpoch = Epoch.ZERO;
  private boolean endConsumed;
  private boolean hasExpiredWait;
  private boolean hasSenderClosedBeforeCommit;
  private boolean stopped;

  /** Present while the attempt follows the history of its predecessor. */
  private Optional<HistoryCursor> cursor = Optional.empty();

  Inbox(WorkerContext context, HistoryRecorder recorder, Runnable onDeliverable) {
    this.recorder = recorder;
    this.context = context;
    this.onDeliverable = onDeliverable;
  }

  boolean hasChannels() {
    return !senderNames.isEmpty();
  }

  boolean hasSenderClosedBeforeCommit() {
    return hasSenderClosedBeforeCommit;
  }

  /** See {@link LogPuller#listRequiredWorkers}. */
  Set<List<WorkerAddress>> listRequiredWorkers() {
    if (requiredWorkers == null) {
      requiredWorkers = new LinkedHashSet<>();
      for (LogPuller puller : pullers.values()) {
        requiredWorkers.addAll(puller.listRequiredWorkers());
      }
    }
    return requiredWorkers;
  }

  /** Makes {@link #mayHaveBacklog} find out where each log ends now. */
  void findLogEnds() {
    pullers.values().forEach(LogPuller::findLogEnd);
  }

  boolean awaitsSavedMessages() {
    return pullers.values().stream().anyMatch(LogPuller::awaitsSavedMessages);
  }

  void openChannels(Map<Integer, String> names) {
    senderNames = new TreeMap<>(names);
    window = new ReceiveWindow(names.size(), context.prefetchBudget, onDeliverable);
    earlySources.values().forEach(this::updateSource);
    earlySources.clear();
  }

  void setEpoch(Epoch newEpoch) {
    epoch = newEpoch;
    readyPullers.addAll(withheldPullers);
    withheldPullers.clear();
  }

  void updateSource(ChannelSource source) {
    int sender = source.getSender().getTask();
    if (window == null) {
      earlySources.put(sender, source);
      return;
    }
    if (stopped || !senderNames.containsKey(sender)) {
      return;
    }
    requiredWorkers = null;
    LogPuller puller = pullers.get(sender);
    if (puller != null && puller.getSender().getNumber() < source.getSender().getNumber()) {
      stopPuller(puller);
      if (endConsumed || consumedPullers.containsKey(sender)) {
        // Unless it awaits a replay, this attempt is superseded and must not mix two attempts.
        if (source.getAwaitsReplay() && !endConsumed) {
          puller.rewindTo(source);
        }
        return;
      }
      disturbedPullers.remove(puller);
      puller = null;
    }
    if (puller == null) {
      puller = new LogPuller(context, window, this::handleProgress);
      pullers.put(sender, puller);
      puller.setSource(source);
    } else if (puller.getSender().equals(source.getSender())) {
      puller.setSource(source);
    }
  }

  void handleData(ChannelData data, int recordCount) {
    LogPuller puller = pullers.get(data.getSender().getTask());
    if (puller == null || !puller.getSender().equals(data.getSender())) {
      return;
    }
    if (data.getSenderDisturbed()) {
      disturbedPullers.add(puller);
    }
    hasSenderClosedBeforeCommit |= data.getClosedBeforeCommit();
    puller.handleData(data, recordCount);
  }

  /** Delivers up to {@code maxCount} messages, which count as received from now on. */
  List<Reply.Message> takeMessages(int maxCount) {
    List<Reply.Message> messages = new ArrayList<>();
    int batchBytes = 0;
    while (messages.size() < maxCount && batchBytes < BATCH_BYTES) {
      LogPuller puller = choosePuller();
      if (puller == null) {
        break;
      }
      if (puller.getBuffer().getNextEpoch().isAfter(epoch)) {
        readyPullers.remove(puller);
        withheldPullers.add(puller);
      } else {
        Reply.Message message = takeMessage(puller);
        messages.add(message);
        batchBytes +=
            LogFormat.RECORD_HEADER_BYTES + message.sender().length() + message.payload().size();
      }
    }
    if (messages.isEmpty() && window != null) {
      window.markStarved();
    }
    return messages;
  }

  /** Returns the channel of the next message, if that has arrived. */
  private @Nullable LogPuller choosePuller() {
    if (!followsHistory()) {
      return readyPullers.isEmpty() ? null : readyPullers.getFirst();
    }
    Optional<LogPuller> puller =
        findNextEvent(HistoryEvent.Kind.RECEIVED).map(event -> pullers.get(event.task()));
    puller.ifPresent(LogPuller::pullUrgently);
    return puller.filter(readyPullers::contains).orElse(null);
  }

  void setCursor(Optional<HistoryCursor> newCursor) {
    cursor = newCursor;
  }

  boolean followsHistory() {
    return cursor.isPresent() && cursor.get().restrictsDeliveries();
  }

  /** Returns false in a replay, except where the predecessor went on to send without a message. */
  boolean mayTimeOut() {
    return !followsHistory() || findNextEvent(HistoryEvent.Kind.SENT).isPresent();
  }

  /** Returns {@link HistoryCursor#getMaxSendInterval} if the next event is a send. */
  Optional<Duration> findMaxIntervalOfDueSend() {
    return findNextEvent(HistoryEvent.Kind.SENT)
        .map(_ -> cursor.orElseThrow().getMaxSendInterval());
  }

  private Optional<HistoryEvent> findNextEvent(HistoryEvent.Kind kind) {
    return cursor.flatMap(HistoryCursor::findNextEvent).filter(event -> event.kind() == kind);
  }

  ConsumedPrefix describePrefix(int sender) {
    LogPuller puller = pullers.get(sender);
    return (puller == null ? ConsumedPrefix.newBuilder() : puller.getBuffer().describePrefix())
        .setHasEnded(endConsumed)
        .setIsDisturbed(puller != null && disturbedPullers.contains(puller))
        .build();
  }

  /** Completes the counters of {@link #addCounters} for a result. */
  void addPrefixes(EndpointState.Builder state) {
    state.setHasConsumedEnd(endConsumed);
    for (InboundState.Builder inbound : state.getInboundBuilderList()) {
      inbound.addAllChecksums(describePrefix(inbound.getSender()).getChecksumsList());
    }
  }

  /** Returns whether a message that has been sent may have yet to arrive. */
  boolean mayHaveBacklog() {
    return pullers.values().stream().anyMatch(LogPuller::mayHaveBacklog);
  }

  /** Reports that the gate has closed, so that no receive needs a message for now. */
  void clearDemand() {
    if (window != null) {
      window.clearStarved();
    }
  }

  /** Consumes the end of the stream if every channel has ended and is empty. */
  boolean takeEndOfStream() {
    if (!endConsumed
        && endedSenders.size() == senderNames.size()
        && !lastEndEpoch.isAfter(epoch)
        && readyPullers.isEmpty()
        && withheldPullers.isEmpty()
        && (!followsHistory() || findNextEvent(HistoryEvent.Kind.END_OF_STREAM).isPresent())) {
      endConsumed = true;
      recordDelivery(HistoryEvent.Kind.END_OF_STREAM, 0);
    }
    return endConsumed;
  }

  private void recordDelivery(HistoryEvent.Kind kind, int sender) {
    recorder.recordEvent(kind, sender, 1);
    if (followsHistory()) {
      cursor.orElseThrow().countDelivery();
    }
  }

  boolean hasConsumedDisturbedSender() {
    for (LogPuller puller : disturbedPullers) {
      if (endConsumed || puller.getBuffer().getReceivedCount() > 0) {
        return true;
      }
    }
    return false;
  }

  /** Records that the task has seen its senders stay silent, and returns whether that is new. */
  boolean recordExpiredWait() {
    boolean isFirst = !hasExpiredWait;
    hasExpiredWait = true;
    return isFirst;
  }

  List<Integer> getConsumedSenders() {
    return List.copyOf(
        endConsumed || hasExpiredWait ? senderNames.keySet() : consumedPullers.keySet());
  }

  void addCounters(EndpointState.Builder state) {
    for (LogPuller puller : consumedPullers.values()) {
      state.addInbound(
          InboundState.newBuilder()
              .setSender(puller.getSender().getTask())
              .setSenderAttempt(puller.getSender().getNumber())
              .setReceivedCount(puller.getBuffer().getReceivedCount()));
    }
  }

  /** Discards every buffer and keeps the counters. */
  void stopReceiving() {
    stopped = true;
    pullers.values().forEach(this::stopPuller);
  }

  private Reply.Message takeMessage(LogPuller puller) {
    PrefetchBuffer buffer = puller.getBuffer();
    AttemptId sender = puller.getSender();
    ByteString payload = buffer.takePayload();
    recordDelivery(HistoryEvent.Kind.RECEIVED, sender.getTask());
    invalidateUnlessStreaming(puller);
    if (buffer.getReceivedCount() == 1) {
      consumedPullers.put(sender.getTask(), puller);
    }
    if (buffer.isEmpty()) {
      readyPullers.remove(puller);
    } else {
      readyPullers.addLast(puller);
    }
    puller.pullIfIdle();
    String senderName = requireNonNull(senderNames.get(sender.getTask()));
    return new Reply.Message(senderName, sender.getNumber(), buffer.getReceivedCount(), payload);
  }

  /** The messages of a live, open channel do not change the worker that it requires. */
  private void invalidateUnlessStreaming(LogPuller puller) {
    if (!puller.isStreaming()) {
      requiredWorkers = null;
    }
  }

  private void handleProgress(LogPuller puller) {
    invalidateUnlessStreaming(puller);
    if (!puller.getBuffer().isEmpty() && !withheldPullers.contains(puller)) {
      readyPullers.add(puller);
    }
    puller
        .getEndEpoch()
        .ifPresent(
            endEpoch -> {
              endedSenders.add(puller.getSender().getTask());
              if (endEpoch.isAfter(lastEndEpoch)) {
                lastEndEpoch = endEpoch;
              }
            });
    onDeliverable.run();
  }

  private void stopPuller(LogPuller puller) {
    puller.stopPulling();
    readyPullers.remove(puller);
    withheldPullers.remove(puller);
    endedSenders.remove(puller.getSender().getTask());
    requiredWorkers = null;
  }
}
