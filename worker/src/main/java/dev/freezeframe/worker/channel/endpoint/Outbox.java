package dev.freezeframe.worker.channel.endpoint;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.worker.channel.endpoint.LogStorage.Chunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The channels on which one attempt sends, and the bound on the memory of their logs. */
final class Outbox {
  private static final int SPILL_THRESHOLD_BYTES = 128 << 10;

  /** The threshold while the worker's tails exceed their common budget. */
  private static final int EARLY_SPILL_THRESHOLD_BYTES = 16 << 10;

  private static final int MAX_UNSPILLED_BYTES = 1 << 20;
  private static final Duration SPILL_RETRY_DELAY = Duration.ofSeconds(1);

  private final WorkerContext context;
  private final AttemptId attempt;
  private final HistoryRecorder recorder;
  private final Runnable onSpilled;
  private final Runnable onDisturbedReceiverReplaced;
  private final Map<Integer, OutboundChannel> channels = new TreeMap<>();
  private final Map<String, Integer> receiversByName = new HashMap<>();
  private final LogCopies copies = new LogCopies(channels);

  /** The current attempt numbers of restarted receivers, which can arrive before the channels. */
  private final Map<Integer, Integer> receiverAttemptNumbers = new HashMap<>();

  private final Map<Integer, PrefixComparison> comparisonsByReceiver = new TreeMap<>();

  private long unspilledBytes;
  private boolean spillInProgress;
  private boolean sealed;
  private boolean disturbed;

  Outbox(
      WorkerContext context,
      AttemptId attempt,
      HistoryRecorder recorder,
      Runnable onSpilled,
      Runnable onDisturbedReceiverReplaced) {
    this.onDisturbedReceiverReplaced = onDisturbedReceiverReplaced;
    this.context = context;
    this.attempt = attempt;
    this.recorder = recorder;
    this.onSpilled = onSpilled;
  }

  void addChannel(int receiver, String receiverName) {
    OutboundChannel channel =
        new OutboundChannel(
            context, recorder, () -> copies.markChanged(receiver), onDisturbedReceiverReplaced);
    channels.put(receiver, channel);
    receiversByName.put(receiverName, receiver);
    channel.updateReceiver(receiverAttemptNumbers.getOrDefault(receiver, 1));
  }

  void updateReceiver(AttemptId receiver) {
    receiverAttemptNumbers.merge(receiver.getTask(), receiver.getNumber(), Math::max);
    OutboundChannel channel = channels.get(receiver.getTask());
    if (channel != null) {
      channel.updateReceiver(receiver.getNumber());
    }
  }

  LogCopies getCopies() {
    return copies;
  }

  @Nullable OutboundChannel findChannel(int receiver) {
    return channels.get(receiver);
  }

  Reply sendMessages(Request.Send send, Epoch epoch) {
    Integer receiver = receiversByName.get(send.receiver());
    if (receiver == null) {
      return refuseUnknownReceiver(send.receiver());
    }
    OutboundChannel channel = requireNonNull(channels.get(receiver));
    if (channel.isClosed()) {
      return new Reply.Refusal("the channel to \"%s\" is closed".formatted(send.receiver()));
    }
    for (ByteString payload : send.payloads()) {
      unspilledBytes += channel.getLog().appendMessage(epoch, payload);
    }
    recorder.recordSend(receiver, send.payloads().size());
    advanceComparison(receiver, comparison -> send.payloads().forEach(comparison::addMessage));
    copies.markChanged(receiver);
    channel.servePull();
    startSpill();
    return Reply.Status.OK;
  }

  Reply closeChannel(String receiverName, Epoch epoch) {
    Integer receiver = receiversByName.get(receiverName);
    if (receiver == null) {
      return refuseUnknownReceiver(receiverName);
    }
    OutboundChannel channel = requireNonNull(channels.get(receiver));
    if (!channel.isClosed()) {
      recorder.recordSend(receiver, 1);
      advanceComparison(receiver, PrefixComparison::endChannel);
      channel.close(epoch);
    }
    return Reply.Status.OK;
  }

  void addComparison(int receiver, PrefixComparison comparison) {
    comparisonsByReceiver.put(receiver, comparison);
  }

  void endComparisons() {
    List.copyOf(comparisonsByReceiver.keySet())
        .forEach(receiver -> advanceComparison(receiver, PrefixComparison::endChannel));
  }

  /** No frame carries a repeated prefix, but the next replay needs its history all the same. */
  private void advanceComparison(int receiver, Consumer<PrefixComparison> step) {
    PrefixComparison comparison = comparisonsByReceiver.get(receiver);
    if (comparison != null) {
      step.accept(comparison);
      if (comparison.isDecided()) {
        comparisonsByReceiver.remove(receiver);
        recorder.uploadEvents();
      }
    }
  }

  /** Returns the number of messages to {@code receiver}, plus 1 if that channel is closed. */
  long countSends(int receiver) {
    OutboundChannel channel = channels.get(receiver);
    return channel == null ? 0 : channel.getLog().getMessageCount() + (channel.isClosed() ? 1 : 0);
  }

  long countAllSends() {
    return channels.keySet().stream().mapToLong(this::countSends).sum();
  }

  /** Returns whether any channel was still open. */
  boolean closeChannelsBeforeCommit(Epoch epoch) {
    List<OutboundChannel> openChannels =
        channels.values().stream().filter(channel -> !channel.isClosed()).toList();
    openChannels.forEach(channel -> channel.closeBeforeCommit(epoch));
    return !openChannels.isEmpty();
  }

  /** Tells the receivers, with each later answer, that they are going to run again. */
  void markDisturbed() {
    if (!disturbed) {
      disturbed = true;
      channels.values().forEach(OutboundChannel::markDisturbed);
    }
  }

  /** Answers no further pull. */
  void withholdMessages() {
    channels.values().forEach(OutboundChannel::withholdMessages);
  }

  boolean hasChannels() {
    return !channels.isEmpty();
  }

  /** Returns whether the task is sending faster than the disk writes, and has to wait. */
  boolean isFull() {
    return unspilledBytes > MAX_UNSPILLED_BYTES;
  }

  /** Stops spilling. The caller writes what {@link #getUnspilledChunks} returns. */
  void stopSpilling() {
    sealed = true;
  }

  void releaseResources() {
    channels.values().forEach(OutboundChannel::releaseResources);
    channels.clear();
    receiversByName.clear();
    copies.forgetCopies();
  }

  void addCounters(EndpointState.Builder state) {
    for (var entry : channels.entrySet()) {
      state.addOutbound(
          OutboundState.newBuilder()
              .setReceiver(entry.getKey())
              .setSentCount(entry.getValue().getLog().getMessageCount())
              .setClosed(entry.getValue().isClosed()));
    }
  }

  List<Chunk> getUnspilledChunks() {
    List<Chunk> chunks = new ArrayList<>();
    channels.forEach(
        (receiver, channel) -> {
          ChannelLog log = channel.getLog();
          if (log.getSizeBytes() > log.getSpilledBytes()) {
            chunks.add(new Chunk(receiver, log.getSpilledBytes(), log.copyTail()));
          }
        });
    return chunks;
  }

  private void startSpill() {
    int thresholdBytes =
        context.pagePool.isOverBudget() ? EARLY_SPILL_THRESHOLD_BYTES : SPILL_THRESHOLD_BYTES;
    if (!spillInProgress && unspilledBytes >= thresholdBytes) {
      spillInProgress = true;
      writeChunks(getUnspilledChunks());
    }
  }

  private void writeChunks(List<Chunk> chunks) {
    if (!sealed) {
      context.storage.writeChunks(
          attempt, chunks, written -> context.runLocked(() -> completeSpill(chunks, written)));
    }
  }

  private void completeSpill(List<Chunk> chunks, boolean written) {
    if (sealed) {
      return;
    }
    if (!written) {
      context.scheduleLocked(SPILL_RETRY_DELAY, () -> writeChunks(chunks));
      return;
    }
    for (Chunk chunk : chunks) {
      requireNonNull(channels.get(chunk.receiver())).getLog().markSpilled(chunk.records().size());
      unspilledBytes -= chunk.records().size();
    }
    spillInProgress = false;
    startSpill();
    onSpilled.run();
  }

  private static Reply refuseUnknownReceiver(String receiver) {
    return new Reply.Refusal("\"%s\" is not in this task's sends_to".formatted(receiver));
  }
}
