package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.ConsumedPrefix;
import dev.freezeframe.protocol.Replay;
import java.time.Duration;
import java.util.Optional;

/**
 * The part of a {@link TaskEndpoint} that lets a sender repeat its messages. No method blocks. The
 * defaults describe a task that never sends or receives.
 */
public interface ReplayEndpoint {
  /** Is called on any thread, and must not block. */
  interface Listener {
    /** The command may start. */
    void onReplayPrepared();

    void onPrefixRepeated(int receiver);

    /** The replay does not repeat its predecessor, or cannot follow its history. */
    void onReplayAbandoned(String reason);
  }

  /**
   * The send that the history expects next.
   *
   * @param sentCount the number of messages and closes that the task has sent so far
   * @param maxInterval the longest time between two sends of the predecessor, up to this one
   */
  record DueSend(long sentCount, Duration maxInterval) {}

  /** Keeps the order of the task's sends and deliveries on other workers, for its next attempt. */
  default void recordHistory() {}

  /** Returns what the task has consumed from {@code sender}, whose source awaits a replay. */
  default ConsumedPrefix describePrefix(int sender) {
    return ConsumedPrefix.getDefaultInstance();
  }

  /**
   * Loads the predecessor's history, and from then on delivers only what that permits and compares
   * the sends with the prefixes. The channels must be open.
   *
   * @param timeout how long a holder of the history may be silent
   */
  default void prepareReplay(Replay replay, Duration timeout, Listener listener) {
    listener.onReplayPrepared();
  }

  /** Compares the prefixes as if the task, which has succeeded, had closed its channels. */
  default void compareAtSuccess() {}

  /** Delivers messages freely again. */
  default void endReplay() {}

  /** Returns the running time for which the task has waited or polled for messages. */
  default long getAwaitingNanos() {
    return 0;
  }

  /** Is present while the history permits no delivery before the task has sent something. */
  default Optional<DueSend> findDueSend() {
    return Optional.empty();
  }
}
