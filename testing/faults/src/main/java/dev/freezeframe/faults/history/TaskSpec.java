package dev.freezeframe.faults.history;

import java.util.List;

/**
 * One task of a workload. It reads its inputs, sends one message per tick to each receiver,
 * receives until the end of the stream and writes {@code out/NAME}.
 *
 * @param producers the tasks whose outputs it reads
 * @param tickCount a message from a task whose name begins with {@code release} ends the ticks
 *     early
 * @param batchSize the most messages in one send or receive call
 */
public record TaskSpec(
    String name,
    List<String> producers,
    List<String> receivers,
    int tickCount,
    int batchSize,
    boolean cooperative,
    int outputBytes) {
  public static final String OUTPUT_DIRECTORY = "out";

  /** Names a source file as if it were a producer. Restarting it replaces the file. */
  public static final String SOURCE = "source-file";

  /** Returns the stamp of the source file that was submitted or replaced in {@code epoch}. */
  public static Stamp getSourceStamp(long epoch) {
    return new Stamp(new Attempt(SOURCE, Math.toIntExact(epoch)), 0);
  }

  public static String getOutputPath(String task) {
    return OUTPUT_DIRECTORY + "/" + task;
  }
}
