package dev.freezeframe.integration;

import dev.freezeframe.task.Message;
import dev.freezeframe.task.Task;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A Java task that sends or checks numbered messages of 100 bytes. Its arguments are {@code send}
 * or {@code receive}, the message count and the batch size.
 */
final class NumberedMessagesTask {
  private static final int PAYLOAD_BYTES = 100;

  private NumberedMessagesTask() {}

  public static void main(String[] arguments) {
    int messageCount = Integer.parseInt(arguments[1]);
    int batchSize = Integer.parseInt(arguments[2]);
    try (Task task = Task.connect()) {
      if (arguments[0].equals("send")) {
        sendMessages(task, messageCount, batchSize);
      } else {
        receiveMessages(task, messageCount, batchSize);
      }
    }
  }

  private static void sendMessages(Task task, int messageCount, int batchSize) {
    if (task.receive().isEmpty()) {
      throw new IllegalStateException("the receiver sent no start message");
    }
    for (long sequence = 1; sequence <= messageCount; ) {
      List<byte[]> batch = new ArrayList<>();
      while (batch.size() < batchSize && sequence <= messageCount) {
        batch.add(ByteBuffer.allocate(PAYLOAD_BYTES).putLong(sequence++).array());
      }
      task.sendBatch("receiver", batch);
    }
    task.closeChannel("receiver");
  }

  private static void receiveMessages(Task task, int messageCount, int batchSize) {
    long startNanos = System.nanoTime();
    task.send("sender", new byte[0]);
    long receivedCount = 0;
    for (var batch = task.receiveBatch(batchSize);
        !batch.isEmpty();
        batch = task.receiveBatch(batchSize)) {
      if (receivedCount == 0) {
        // Excludes the sender's start-up.
        startNanos = System.nanoTime();
      }
      for (Message message : batch) {
        checkEqual("sequence", ++receivedCount, message.sequence());
        checkEqual("payload", receivedCount, ByteBuffer.wrap(message.payload()).getLong());
      }
    }
    checkEqual("message count", messageCount, receivedCount);
    task.setState(
        "messages_per_second",
        Math.round(receivedCount * 1e9 / (double) (System.nanoTime() - startNanos)));
  }

  private static void checkEqual(String subject, long expected, long actual) {
    if (actual != expected) {
      throw new IllegalStateException(
          "expected %s %d, but got %d".formatted(subject, expected, actual));
    }
  }
}
