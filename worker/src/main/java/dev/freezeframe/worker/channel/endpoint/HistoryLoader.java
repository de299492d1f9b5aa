package dev.freezeframe.worker.channel.endpoint;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.HistoryChunk;
import dev.freezeframe.protocol.Replay;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Fetches the history of a replay's predecessor from each possible holder, and takes the longest.
 */
final class HistoryLoader {
  /** A request is repeated this often without an answer before its holder counts as lost. */
  private static final int MAX_RETRY_COUNT = 50;

  private static final class Download {
    final WorkerAddress holder;
    final int serial;
    ByteString events = ByteString.EMPTY;
    int retryCount;
    boolean isDone;

    Download(WorkerAddress holder, int serial) {
      this.holder = holder;
      this.serial = serial;
    }
  }

  private final WorkerContext context;
  private final AttemptId replay;
  private final AttemptId followed;
  private final Duration retryInterval;
  private final Consumer<ByteString> onLoaded;
  private final List<Download> downloads;
  private boolean isDone;

  /** {@code onLoaded} gets no events if no holder has any. */
  HistoryLoader(
      WorkerContext context,
      AttemptId replay,
      Replay description,
      Duration timeout,
      Consumer<ByteString> onLoaded) {
    this.context = context;
    this.replay = replay;
    this.followed = replay.toBuilder().setNumber(description.getFollowedAttempt()).build();
    List<WorkerAddress> holders = description.getHistoryHoldersList();
    this.retryInterval = timeout.dividedBy(MAX_RETRY_COUNT);
    this.onLoaded = onLoaded;
    this.downloads =
        IntStream.range(0, holders.size())
            .mapToObj(index -> new Download(holders.get(index), index))
            .toList();
  }

  /** Starts the downloads, and repeats their requests until they are done. */
  void sendRequests() {
    for (Download download : downloads) {
      download.isDone |= download.retryCount++ == MAX_RETRY_COUNT;
      sendRequest(download);
    }
    finishIfDone();
    if (!isDone) {
      context.scheduleLocked(retryInterval, this::sendRequests);
    }
  }

  void cancelDownloads() {
    isDone = true;
  }

  void handleAnswer(ChannelData answer) {
    for (Download download : downloads) {
      HistoryChunk chunk = answer.getHistory();
      if (download.serial == answer.getSerial()
          && !download.isDone
          && chunk.getOffset() == download.events.size()) {
        download.events = download.events.concat(chunk.getEvents());
        download.retryCount = 0;
        download.isDone = chunk.getEvents().isEmpty();
        sendRequest(download);
      }
    }
    finishIfDone();
  }

  private void sendRequest(Download download) {
    if (!download.isDone && !isDone) {
      ChannelPull.Builder request =
          ChannelPull.newBuilder().setReceiver(replay).setSerial(download.serial);
      request.getHistoryBuilder().setAttempt(followed).setOffset(download.events.size());
      context.network.sendProbe(download.holder, request.build());
    }
  }

  private void finishIfDone() {
    if (!isDone && downloads.stream().allMatch(download -> download.isDone)) {
      isDone = true;
      onLoaded.accept(
          downloads.stream()
              .map(download -> download.events)
              .max(Comparator.comparingInt(ByteString::size))
              .orElse(ByteString.EMPTY));
    }
  }
}
