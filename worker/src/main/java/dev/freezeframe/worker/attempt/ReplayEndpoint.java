package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.ConsumedPrefix;
import dev.freezeframe.protocol.Replay;
import java.time.Duration;

/** The part of a {@link TaskEndpoint} that lets a sender repeat its messages. No method blocks. */
public interface ReplayEndpoint {
  /** Is called on any thread, and must not block. */
  interface Listener {
    /** The command may start. */
    void onReplayPrepared();

    void onPrefixRepeated(int receiver);

    /** The replay does not repeat its predecessor, or cannot follow its history. */
    void onReplayAbandoned(String reason);
  }

  /** Keeps the order of the task's sends and deliveries on another worker, for its next attempt. */
  void recordHistory();

  /** Returns what the task has consumed from {@code sender}, whose source awaits a replay. */
  ConsumedPrefix describePrefix(int sender);

  /**
   * Loads the predecessor's history, and from then on delivers only what that permits and compares
   * the sends with the prefixes. The channels must be open.
   *
   * @param timeout how long a holder of the history may be silent
   */
  void prepareReplay(Replay replay, Duration timeout, Listener listener);

  /** Compares the prefixes as if the task, which has succeeded, had closed its channels. */
  void compareAtSuccess();

  /** Delivers messages freely again. */
  void endReplay();

  /** Returns the running time for which the task has waited or polled for messages. */
  long getAwaitingNanos();
}
