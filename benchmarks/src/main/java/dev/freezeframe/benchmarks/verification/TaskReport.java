package dev.freezeframe.benchmarks.verification;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one task observed. Times are milliseconds on the wall clock of the task's machine.
 *
 * <p>The file is a sequence of unsigned LEB128 integers: a record type, then its fields.
 *
 * @param sentCounts message counts by the receiver's index
 * @param receivedCounts message counts by the sender's index
 * @param inputChecksum the sum of the checksums of the task's inputs
 */
public record TaskReport(
    List<Long> heartbeatTimesMs,
    Map<Integer, Long> sentCounts,
    Map<Integer, Long> receivedCounts,
    List<SafepointCall> safepointCalls,
    long inputChecksum,
    long outputChecksum,
    long cpuTimeMs) {
  /** Fields: the time since the previous heartbeat. */
  private static final int HEARTBEAT = 0;

  /** Fields: receiver index, message count. */
  private static final int SENT = 1;

  /** Fields: sender index, message count. */
  private static final int RECEIVED = 2;

  /** Fields: call time, return time. */
  private static final int SAFEPOINT = 3;

  /** The last record. Fields: input checksum, output checksum, CPU time. */
  private static final int SUMMARY = 4;

  /** One call of {@code safepoint}. */
  public record SafepointCall(long callTimeMs, long returnTimeMs) {}

  public static TaskReport parse(byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    List<Long> heartbeats = new ArrayList<>();
    Map<Integer, Long> sent = new HashMap<>();
    Map<Integer, Long> received = new HashMap<>();
    List<SafepointCall> calls = new ArrayList<>();
    while (buffer.hasRemaining()) {
      int type = buffer.get();
      switch (type) {
        case HEARTBEAT ->
            heartbeats.add((heartbeats.isEmpty() ? 0 : heartbeats.getLast()) + readInteger(buffer));
        case SENT -> sent.put((int) readInteger(buffer), readInteger(buffer));
        case RECEIVED -> received.put((int) readInteger(buffer), readInteger(buffer));
        case SAFEPOINT -> calls.add(new SafepointCall(readInteger(buffer), readInteger(buffer)));
        case SUMMARY -> {
          return new TaskReport(
              heartbeats,
              sent,
              received,
              calls,
              readInteger(buffer),
              readInteger(buffer),
              readInteger(buffer));
        }
        default ->
            throw new IllegalArgumentException("unknown record type " + type + " in a task report");
      }
    }
    throw new IllegalArgumentException("a task report ends before its summary");
  }

  public long getStartTimeMs() {
    return heartbeatTimesMs.getFirst();
  }

  public long getFinishTimeMs() {
    return heartbeatTimesMs.getLast();
  }

  /** Keeps only the first and the last heartbeat: those of a large run do not fit in memory. */
  public TaskReport dropInnerHeartbeats() {
    return new TaskReport(
        List.of(getStartTimeMs(), getFinishTimeMs()),
        sentCounts,
        receivedCounts,
        safepointCalls,
        inputChecksum,
        outputChecksum,
        cpuTimeMs);
  }

  private static long readInteger(ByteBuffer buffer) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
