package dev.freezeframe.api.inspection;

/** The messages of one channel, both ends of the range included, that a restart affects. */
public record MessageRange(
    String sender,
    int senderAttempt,
    String receiver,
    long firstSequence,
    long lastSequence,
    Action action) {
  /** What happens to the messages. */
  public enum Action {
    /** The receiver's new attempt gets them again. */
    REPLAYED,
    /** Their sender has been superseded. */
    DISCARDED
  }
}
