package dev.freezeframe.benchmarks.verification;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.TaskProgram;
import dev.freezeframe.benchmarks.workload.Workload;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks that each task read what the current attempts of its producers and senders wrote. The
 * consumers compute the checksums, so the data itself never passes through the client.
 */
public final class DataFlowCheck {
  private DataFlowCheck() {}

  /** Skips channels with an end that has no report. */
  public static List<String> findViolations(
      Workload workload, Map<GeneratedTask, TaskReport> reports) {
    List<String> violations = new ArrayList<>();
    reports.forEach(
        (task, report) -> {
          long expectedChecksum =
              task.getProducers().stream()
                  .mapToLong(
                      producer ->
                          requireNonNull(reports.get(producer), producer.getId()).outputChecksum())
                  .sum();
          if (report.inputChecksum() != expectedChecksum) {
            violations.add(task.getId() + " read other data than its producers wrote");
          }
          for (int receiver : report.sentCounts().keySet()) {
            checkChannel(task, workload.getTasks().get(receiver), reports)
                .ifPresent(violations::add);
          }
          for (int sender : report.receivedCounts().keySet()) {
            checkChannel(workload.getTasks().get(sender), task, reports).ifPresent(violations::add);
          }
        });
    return violations.stream().distinct().toList();
  }

  /** Computes the checksum of {@code data} that {@code program} computes. */
  public static long computeChecksum(TaskProgram program, byte[] data) {
    return switch (program) {
      case NATIVE -> computeWordChecksum(data);
      case PYTHON -> computeSha256Prefix(data);
    };
  }

  private static long computeSha256Prefix(byte[] data) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(data)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }

  private static long computeWordChecksum(byte[] data) {
    LongBuffer words = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    long checksum = 0;
    while (words.hasRemaining()) {
      checksum = checksum * 31 + words.get();
    }
    return checksum;
  }

  private static Optional<String> checkChannel(
      GeneratedTask sender, GeneratedTask receiver, Map<GeneratedTask, TaskReport> reports) {
    TaskReport senderReport = reports.get(sender);
    TaskReport receiverReport = reports.get(receiver);
    if (senderReport == null || receiverReport == null) {
      return Optional.empty();
    }
    long sentCount = senderReport.sentCounts().getOrDefault(receiver.getIndex(), 0L);
    long receivedCount = receiverReport.receivedCounts().getOrDefault(sender.getIndex(), 0L);
    return sentCount == receivedCount
        ? Optional.empty()
        : Optional.of(
            "%s sent %d messages to %s, which received %d"
                .formatted(sender.getId(), sentCount, receiver.getId(), receivedCount));
  }
}
