package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.worker.channel.endpoint.PeerNetwork.PullOrigin;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sender's end of one channel: its log, and the newest pull of the receiver. */
final class OutboundChannel {
  private static final Comparator<ChannelPull> PULL_ORDER =
      Comparator.<ChannelPull>comparingInt(pull -> pull.getReceiver().getNumber())
          .thenComparingLong(ChannelPull::getSerial);

  private record Subscription(PullOrigin origin, ChannelPull pull) {}

  private final WorkerContext context;
  private final HistoryRecorder recorder;
  private final ChannelLog log;
  private final Runnable onReceiverReplaced;
  private final Runnable onDisturbedReceiverReplaced;
  private Optional<Epoch> closeEpoch = Optional.empty();
  private @Nullable Subscription subscription;
  private int receiverAttemptNumber = 1;
  private LogPosition consumedPosition = LogPosition.START;
  private boolean pullPending;
  private boolean senderDisturbed;
  private boolean withheld;
  private boolean closedBeforeCommit;

  OutboundChannel(
      WorkerContext context,
      HistoryRecorder recorder,
      Runnable onReceiverReplaced,
      Runnable onDisturbedReceiverReplaced) {
    this.onReceiverReplaced = onReceiverReplaced;
    this.onDisturbedReceiverReplaced = onDisturbedReceiverReplaced;
    this.context = context;
    this.recorder = recorder;
    this.log = new ChannelLog(context.pagePool);
  }

  ChannelLog getLog() {
    return log;
  }

  boolean isClosed() {
    return closeEpoch.isPresent();
  }

  void close(Epoch epoch) {
    if (!isClosed()) {
      closeEpoch = Optional.of(epoch);
      servePull();
    }
  }

  void closeBeforeCommit(Epoch epoch) {
    closedBeforeCommit = true;
    close(epoch);
  }

  /** Returns a lower bound of what the receiver's current attempt has consumed. */
  LogPosition getConsumedPosition() {
    return consumedPosition;
  }

  /** Learns an attempt of the receiver. What earlier ones have consumed is in flight again. */
  void updateReceiver(int attemptNumber) {
    if (attemptNumber > receiverAttemptNumber) {
      receiverAttemptNumber = attemptNumber;
      consumedPosition = LogPosition.START;
      onReceiverReplaced.run();
    }
  }

  void handlePull(PullOrigin origin, ChannelPull pull) {
    if (subscription == null || PULL_ORDER.compare(pull, subscription.pull()) > 0) {
      // The new attempt would end as the old one has, and be replaced again.
      if (senderDisturbed
          && subscription != null
          && pull.getReceiver().getNumber() > subscription.pull().getReceiver().getNumber()) {
        withheld = true;
        onDisturbedReceiverReplaced.run();
      }
      subscription = new Subscription(origin, pull);
      updateReceiver(pull.getReceiver().getNumber());
      if (pull.getReceiver().getNumber() == receiverAttemptNumber
          && pull.getReceivedBytes() > consumedPosition.offset()
          && pull.getReceivedBytes() <= log.getSizeBytes()) {
        consumedPosition = new LogPosition(pull.getReceivedCount(), pull.getReceivedBytes());
      }
      pullPending = !pull.getCancelled();
      servePull();
    }
  }

  void markDisturbed() {
    senderDisturbed = true;
  }

  void withholdMessages() {
    withheld = true;
  }

  /** Frees the log and abandons the pull, including a read that is in progress. */
  void releaseResources() {
    log.releaseResources();
    subscription = null;
  }

  /** Answers the pending pull, unless it is at the end of an open log. */
  void servePull() {
    Subscription current = subscription;
    if (current == null || !pullPending || withheld) {
      return;
    }
    ChannelPull pull = current.pull();
    long offset = pull.getOffset();
    if (offset == log.getSizeBytes() && !isClosed() && !pull.getImmediate()) {
      return;
    }
    pullPending = false;
    boolean isSpilled = offset < log.getSpilledBytes();
    int length =
        PullAnswers.getReadLength(pull, isSpilled ? log.getSpilledBytes() : log.getSizeBytes());
    if (offset < 0 || offset > log.getSizeBytes() || !current.origin().tryReserveBytes(length)) {
      sendAnswer(current, Optional.empty());
      return;
    }
    Consumer<Optional<ByteString>> onRead =
        read -> {
          try {
            sendAnswer(current, read);
          } finally {
            current.origin().releaseBytes(length);
          }
        };
    if (isSpilled) {
      context.storage.readSpilled(
          pull.getSender(),
          pull.getReceiver().getTask(),
          offset,
          length,
          read -> context.runLocked(() -> onRead.accept(read)));
    } else {
      onRead.accept(Optional.of(log.copyBytes(offset, length)));
    }
  }

  private void sendAnswer(Subscription answered, Optional<ByteString> read) {
    if (answered.equals(subscription) && !withheld) {
      recorder.uploadEvents();
      ChannelPull pull = answered.pull();
      ChannelData answer =
          context.hasLease()
              ? PullAnswers.createAnswer(pull, read, log.getSizeBytes(), closeEpoch)
              : PullAnswers.createUnavailable(pull);
      if (closedBeforeCommit) {
        answer = answer.toBuilder().setClosedBeforeCommit(true).build();
      }
      answered
          .origin()
          .sendData(senderDisturbed ? answer.toBuilder().setSenderDisturbed(true).build() : answer);
    }
  }
}
