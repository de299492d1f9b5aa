package dev.freezeframe.faults.history;

import java.util.List;

/**
 * One task of a workload. It reads its inputs, sends one message per tick to each receiver,
 * receives until the end of the stream and writes its output.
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
  /**
   * Begins the name of a source file, which is listed as a producer. Restarting it replaces the
   * file.
   */
  public static final String SOURCE = "source-file";

  /** Begins the name of a task that sends the same messages in each attempt. */
  public static final String REPEATABLE = "repeatable";

  public TaskSpec withProducers(List<String> newProducers) {
    return new TaskSpec(
        name, newProducers, receivers, tickCount, batchSize, cooperative, outputBytes);
  }

  public TaskSpec withTickCount(int newTickCount) {
    return new TaskSpec(
        name, producers, receivers, newTickCount, batchSize, cooperative, outputBytes);
  }

  public static boolean isRepeatable(String task) {
    return task.startsWith(REPEATABLE);
  }

  public static boolean isSource(String producer) {
    return producer.startsWith(SOURCE);
  }

  /** Returns the stamp of {@code source} as replaced in {@code epoch}, or as submitted for 0. */
  public static Stamp getSourceStamp(String source, long epoch) {
    return new Stamp(new Attempt(source, Math.toIntExact(epoch)), 0);
  }

  /**
   * Returns whether the task names its sources in a depfile when it is an edge of a Ninja build.
   */
  public boolean hasDepfile() {
    return !name.startsWith("link");
  }
}
