package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ConsumedPrefix;
import dev.freezeframe.protocol.Replay;
import dev.freezeframe.worker.attempt.ReplayEndpoint;
import java.time.Duration;
import java.util.Optional;

/** Connects one attempt's channels to the comparisons and the history of a replay. Thread-safe. */
final class EndpointReplay implements ReplayEndpoint {
  private final WorkerContext context;
  private final AttemptId attempt;
  private final Inbox inbox;
  private final Outbox outbox;
  private final CallDispatcher dispatcher;
  private final HistoryRecorder recorder;
  private Optional<HistoryLoader> loader = Optional.empty();

  EndpointReplay(
      WorkerContext context,
      AttemptId attempt,
      Inbox inbox,
      Outbox outbox,
      CallDispatcher dispatcher,
      HistoryRecorder recorder) {
    this.context = context;
    this.attempt = attempt;
    this.inbox = inbox;
    this.outbox = outbox;
    this.dispatcher = dispatcher;
    this.recorder = recorder;
  }

  @Override
  public void recordHistory() {
    context.runLocked(recorder::startRecording);
  }

  @Override
  public ConsumedPrefix describePrefix(int sender) {
    synchronized (context) {
      return inbox.describePrefix(sender);
    }
  }

  @Override
  public void prepareReplay(Replay replay, Duration timeout, Listener listener) {
    synchronized (context) {
      replay
          .getPrefixesMap()
          .forEach(
              (receiver, prefix) ->
                  outbox.addComparison(receiver, new PrefixComparison(receiver, prefix, listener)));
      loader =
          Optional.of(
              new HistoryLoader(
                  context,
                  attempt,
                  replay,
                  timeout,
                  history -> followHistory(history, replay, listener)));
      loader.orElseThrow().sendRequests();
    }
  }

  /** Away from cycles a replay is safe without a history, and only less likely to be equal. */
  private void followHistory(ByteString history, Replay replay, Listener listener) {
    loader = Optional.empty();
    if (!replay.getIsOnCycle()) {
      inbox.setCursor(Optional.of(HistoryCursor.createOffCycle(history)));
    } else if (HistoryCursor.coversPrefixes(history, replay.getPrefixesMap())
        // Without any history, a predecessor that only fed other replays may have sent nothing.
        && (!history.isEmpty() || replay.getPrefixesCount() == 0)) {
      inbox.setCursor(Optional.of(HistoryCursor.createOnCycle(history, outbox::countSends)));
    } else {
      // It receives nothing until the receivers that await it have been superseded.
      inbox.setCursor(Optional.of(HistoryCursor.createOnCycle(ByteString.EMPTY, _ -> 0)));
      listener.onReplayAbandoned("the history of the previous attempt is lost or incomplete");
    }
    listener.onReplayPrepared();
  }

  @Override
  public void compareAtSuccess() {
    context.runLocked(outbox::endComparisons);
  }

  @Override
  public void endReplay() {
    synchronized (context) {
      loader.ifPresent(HistoryLoader::cancelDownloads);
      loader = Optional.empty();
      inbox.setCursor(Optional.empty());
      dispatcher.dispatchCalls();
    }
  }

  @Override
  public long getAwaitingNanos() {
    synchronized (context) {
      return dispatcher.getAwaitingNanos();
    }
  }

  @Override
  public Optional<DueSend> findDueSend() {
    synchronized (context) {
      return inbox
          .findMaxIntervalOfDueSend()
          .map(interval -> new DueSend(outbox.countAllSends(), interval));
    }
  }

  void handleHistory(ChannelData answer) {
    loader.ifPresent(current -> current.handleAnswer(answer));
  }

  void releaseResources() {
    endReplay();
    recorder.stopRecording();
  }
}
