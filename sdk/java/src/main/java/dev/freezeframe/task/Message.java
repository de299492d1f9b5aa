package dev.freezeframe.task;

import java.util.Arrays;
import java.util.Objects;

/**
 * A received message.
 *
 * @param sender the ID of the sending task
 * @param senderAttempt the sender's attempt number, from 1
 * @param sequence the message's number in its channel, from 1
 * @param payload the bytes that were sent, which belong to the receiver
 */
@SuppressWarnings("ArrayRecordComponent") // Avoids a copy; equals and hashCode use the content.
public record Message(String sender, int senderAttempt, long sequence, byte[] payload) {
  @Override
  public boolean equals(Object other) {
    return other instanceof Message message
        && sender.equals(message.sender)
        && senderAttempt == message.senderAttempt
        && sequence == message.sequence
        && Arrays.equals(payload, message.payload);
  }

  @Override
  public int hashCode() {
    return Objects.hash(sender, senderAttempt, sequence, Arrays.hashCode(payload));
  }
}
