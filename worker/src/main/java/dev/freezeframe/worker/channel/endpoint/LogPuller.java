package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.ChannelData;
import dev.freezeframe.protocol.ChannelPull;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.SavedChannel;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiver's end of one channel. It copies the log of one sender attempt into a buffer, with
 * one pull at a time. Live and saved logs have the same offsets, so the source can change between
 * any two pulls.
 */
final class LogPuller {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogPuller.class);
  private static final int MAX_PULL_BYTES = 256 << 10;
  private static final Duration CREDIT_TIMEOUT = Duration.ofMillis(500);
  private static final int MIN_RETRY_DELAY_MS = 10;
  private static final int MAX_RETRY_DELAY_MS = 1000;

  private enum State {
    /** The buffer is full, the source has no location, or the whole log has been fetched. */
    IDLE,
    AWAITING_CREDIT,
    AWAITING_ANSWER,
    AWAITING_RETRY,
    /** The sender was superseded or the receiver has exited. This state is final. */
    STOPPED
  }

  private final WorkerContext context;
  private final ReceiveWindow window;
  private final PrefetchBuffer buffer;
  private final Consumer<LogPuller> onProgress;
  private ChannelSource source;
  private State state = State.IDLE;
  private long serial;
  private long offset;
  private long fetchedCount;
  private long backlogBytes;
  private int nextRecordBytes;
  private boolean hasReadSavedLog;

  /** Pulls do not wait at the sender, until an answer has had no backlog. */
  private boolean isFindingLogEnd;

  private int creditBytes;

  /** What the current pull holds of the worker's budget. Unlike credit, it does not expire. */
  private int reservedBytes;

  private Optional<WorkerAddress> reservedWorker = Optional.empty();
  private int retryDelayMs = MIN_RETRY_DELAY_MS;
  private Optional<Epoch> closeEpoch = Optional.empty();

  /** Creates a puller that starts with {@link #setSource}. */
  LogPuller(WorkerContext context, ReceiveWindow window, Consumer<LogPuller> onProgress) {
    this.context = context;
    this.window = window;
    this.buffer = new PrefetchBuffer(window);
    this.source = ChannelSource.getDefaultInstance();
    this.onProgress = onProgress;
  }

  AttemptId getSender() {
    return source.getSender();
  }

  Optional<WorkerAddress> findLiveWorker() {
    return source.hasLive() ? Optional.of(source.getLive()) : Optional.empty();
  }

  /** Returns whether the sender is live, and has not closed the channel. */
  boolean isStreaming() {
    return source.hasLive() && !isFetched();
  }

  /**
   * Returns groups of workers. Further messages are late unless one worker of each is reachable.
   * The first read of a saved log may wait for any of its holders.
   */
  List<List<WorkerAddress>> listRequiredWorkers() {
    if (state == State.STOPPED || isFetched()) {
      return List.of();
    }
    if (source.hasLive()) {
      return List.of(List.of(source.getLive()));
    }
    if (!awaitsSavedMessages()) {
      return List.of();
    }
    List<WorkerAddress> holders = source.getSaved().getHoldersList();
    return hasReadSavedLog ? List.of(holders) : holders.stream().map(List::of).toList();
  }

  /** Returns whether the next message is in a saved log that has a holder. */
  boolean awaitsSavedMessages() {
    return state != State.STOPPED
        && source.getSaved().getHoldersCount() > 0
        && !isFetched()
        && buffer.isEmpty();
  }

  PrefetchBuffer getBuffer() {
    return buffer;
  }

  /** Returns the epoch from which the stream ends after the buffered messages, if it does. */
  Optional<Epoch> getEndEpoch() {
    if (state == State.STOPPED || !isFetched()) {
      return Optional.empty();
    }
    SavedChannel saved = source.getSaved();
    // A saved source is committed state, which never arrives ahead of its epoch.
    return saved.getSenderSucceeded() || saved.getState().getClosed()
        ? Optional.of(Epoch.ZERO)
        : closeEpoch;
  }

  /**
   * Returns whether a record that the log had at {@link #findLogEnd} may have yet to be fetched.
   */
  boolean mayHaveBacklog() {
    return state != State.STOPPED
        && !isFetched()
        && (source.hasSaved() || (source.hasLive() && isFindingLogEnd));
  }

  void findLogEnd() {
    isFindingLogEnd = true;
    if (state == State.AWAITING_ANSWER && source.hasLive()) {
      restartPull();
    }
  }

  void setSource(ChannelSource newSource) {
    if (state == State.STOPPED || newSource.equals(source)) {
      return;
    }
    if (source.hasLive()) {
      context.removePuller(source.getLive(), this);
    }
    source = newSource;
    if (source.hasLive()) {
      context.addPuller(source.getLive(), this);
    }
    restartPull();
    onProgress.accept(this);
  }

  /** Discards the buffer and fetches nothing more. */
  void stopPulling() {
    if (source.hasLive() && state != State.STOPPED) {
      context.network.sendPull(source.getLive(), createPull().setCancelled(true).build());
      context.removePuller(source.getLive(), this);
    }
    endPull(State.STOPPED);
    buffer.clear();
  }

  /**
   * Continues a stopped puller behind the last delivered message, in the log of a replay. Equal
   * messages have equal offsets.
   */
  void rewindTo(ChannelSource replay) {
    source = replay;
    offset = buffer.getReceivedBytes();
    fetchedCount = buffer.getReceivedCount();
    backlogBytes = 0;
    nextRecordBytes = 0;
    hasReadSavedLog = false;
    closeEpoch = Optional.empty();
    changeState(State.IDLE);
  }

  /** Pulls without waiting for credit, which the buffers of other channels may never return. */
  void pullUrgently() {
    pullIfIdle();
    if (state == State.AWAITING_CREDIT && buffer.isEmpty()) {
      window.cancelRequest(this);
      pullBacklog();
    }
  }

  /** Abandons the current pull and starts the next. */
  void restartPull() {
    endPull(State.IDLE);
    pullIfIdle();
  }

  void pullIfIdle() {
    if (state != State.IDLE || isFetched() || !(source.hasLive() || source.hasSaved())) {
      return;
    }
    if (backlogBytes <= window.getShareBytes()) {
      if (buffer.getMemoryBytes() <= window.getShareBytes()) {
        sendPull(window.getShareBytes());
      }
    } else if (buffer.getMemoryBytes() < 2L * MAX_PULL_BYTES) {
      changeState(State.AWAITING_CREDIT);
      window.requestCredit(this);
    }
  }

  /** Pulls with credit, which expires so that an unreachable sender cannot starve the others. */
  void pullBacklog() {
    creditBytes = Math.max(nextRecordBytes, (int) Math.min(backlogBytes, MAX_PULL_BYTES));
    window.chargeBytes(creditBytes);
    reservedBytes = creditBytes;
    reservedWorker = findLiveWorker();
    context.prefetchBudget.chargeBytes(reservedWorker, reservedBytes);
    sendPull(creditBytes);
    scheduleUnlessAdvanced(CREDIT_TIMEOUT, this::releaseCredit);
  }

  void handleData(ChannelData data, int recordCount) {
    // A duplicate or reordered answer has an earlier offset, or no records and an earlier serial.
    boolean answersCurrentPull = state == State.AWAITING_ANSWER && data.getSerial() == serial;
    if (state == State.STOPPED
        || data.getOffset() != offset
        || (recordCount == 0 && !answersCurrentPull)) {
      return;
    }
    if (data.getUnavailable()) {
      scheduleRetry();
      return;
    }
    hasReadSavedLog = source.hasSaved();
    if (recordCount > 0) {
      buffer.addRecords(data.getRecords());
    }
    offset += data.getRecords().size();
    fetchedCount += recordCount;
    backlogBytes = data.getBacklogBytes();
    isFindingLogEnd &= !answersCurrentPull || backlogBytes > 0;
    nextRecordBytes = Math.min(data.getNextRecordBytes(), LogFormat.MAX_RECORD_BYTES);
    retryDelayMs = MIN_RETRY_DELAY_MS;
    if (data.hasCloseEpoch()) {
      closeEpoch = Optional.of(new Epoch(data.getCloseEpoch()));
    }
    endPull(State.IDLE);
    onProgress.accept(this);
    pullIfIdle();
  }

  private boolean isFetched() {
    return closeEpoch.isPresent()
        || (source.hasSaved() && fetchedCount >= source.getSaved().getState().getSentCount());
  }

  private void sendPull(int maxBytes) {
    changeState(State.AWAITING_ANSWER);
    ChannelPull pull =
        createPull()
            .setMaxBytes(maxBytes)
            .setImmediate(isFindingLogEnd)
            .setReceivedCount(buffer.getReceivedCount())
            .setReceivedBytes(buffer.getReceivedBytes())
            .build();
    if (source.hasLive()) {
      context.network.sendPull(source.getLive(), pull);
    } else {
      readSavedLog(source.getSaved(), pull);
    }
  }

  private void readSavedLog(SavedChannel saved, ChannelPull pull) {
    long logBytes = LogFormat.getSavedBytes(saved);
    context.storage.readSaved(
        pull.getSender(),
        saved,
        offset,
        PullAnswers.getReadLength(pull, logBytes),
        read -> {
          ChannelData data = PullAnswers.createAnswer(pull, read, logBytes, Optional.empty());
          int recordCount = LogFormat.countRecords(data.getRecords());
          context.runLocked(() -> handleData(data, recordCount));
        });
  }

  private ChannelPull.Builder createPull() {
    return ChannelPull.newBuilder()
        .setSender(source.getSender())
        .setReceiver(source.getReceiver())
        .setSerial(++serial)
        .setOffset(offset);
  }

  private void scheduleRetry() {
    endPull(State.AWAITING_RETRY);
    scheduleUnlessAdvanced(Duration.ofMillis(retryDelayMs), this::restartPull);
    retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
  }

  /** Runs {@code action} after {@code delay}, if the pull and the state are still the same. */
  private void scheduleUnlessAdvanced(Duration delay, Runnable action) {
    long expectedSerial = serial;
    State expectedState = state;
    context.scheduleLocked(
        delay,
        () -> {
          if (serial == expectedSerial && state == expectedState) {
            action.run();
          }
        });
  }

  /** Enters a state in which the puller neither holds nor awaits credit. */
  private void endPull(State newState) {
    changeState(newState);
    window.cancelRequest(this);
    int releasedBytes = reservedBytes;
    reservedBytes = 0;
    context.prefetchBudget.releaseBytes(reservedWorker, releasedBytes);
    releaseCredit();
  }

  private void changeState(State newState) {
    if (LOGGER.isTraceEnabled() && newState != state) {
      LOGGER.trace(
          "pull from task {} to task {} in run {} changes from {} to {} at offset {}",
          source.getSender().getTask(),
          source.getReceiver().getTask(),
          source.getSender().getRun(),
          state,
          newState,
          offset);
    }
    state = newState;
  }

  private void releaseCredit() {
    int releasedBytes = creditBytes;
    creditBytes = 0;
    window.releaseBytes(releasedBytes);
  }
}
