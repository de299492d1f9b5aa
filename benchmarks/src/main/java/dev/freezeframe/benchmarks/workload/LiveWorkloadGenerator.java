package dev.freezeframe.benchmarks.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates all-live: every task runs at once. The last live task sends nothing, so restarting it
 * supersedes no other task.
 *
 * @param messageRate messages per second and sender, for {@link Traffic#ZIPF}
 * @param queuedMessageCount the number of messages kept in flight to each hot receiver
 * @param safepointInterval the mean time between the safepoints that one task calls; zero for none
 */
public record LiveWorkloadGenerator(
    int taskCount,
    Duration heartbeatInterval,
    Traffic traffic,
    double messageRate,
    double zipfExponent,
    double cpuBurnerShare,
    double fileWriterShare,
    int queuedMessageCount,
    Duration safepointInterval) {
  /** The first live tasks are the hot receivers. */
  public static final int HOT_RECEIVER_COUNT = 3;

  private static final int MIN_TASK_COUNT = 8;
  private static final int ZIPF_CHANNELS_PER_SENDER = 2;
  private static final double FLINK_CUT_MESSAGE_RATE = 10;

  /** Who sends to whom. */
  public enum Traffic {
    /** Each task sends to two receivers drawn from a Zipf distribution. */
    ZIPF,
    /** Half of the tasks send five messages a second to a hot receiver, and five to another. */
    FLINK_CUT
  }

  public LiveWorkloadGenerator {
    if (taskCount < MIN_TASK_COUNT) {
      throw new IllegalArgumentException(
          "all-live needs at least " + MIN_TASK_COUNT + " tasks, not " + taskCount);
    }
  }

  /** Returns a generator of tasks that only send one message per second. */
  public static LiveWorkloadGenerator createIdle(int taskCount, Duration heartbeatInterval) {
    return new LiveWorkloadGenerator(
        taskCount,
        heartbeatInterval,
        Traffic.ZIPF,
        /* messageRate= */ 1,
        /* zipfExponent= */ 1,
        /* cpuBurnerShare= */ 0,
        /* fileWriterShare= */ 0,
        /* queuedMessageCount= */ 0,
        /* safepointInterval= */ Duration.ZERO);
  }

  public Workload generateWorkload(String name, long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Workload workload = new Workload(name, heartbeatInterval);
    List<GeneratedTask> tasks = workload.addLiveTasks(taskCount);
    setFlagOnShare(tasks, TaskOption.BURNS_CPU, cpuBurnerShare, random);
    setFlagOnShare(tasks, TaskOption.WRITES_FILE, fileWriterShare, random);
    tasks
        .get(taskCount - 2)
        .setOption(TaskOption.SAFEPOINT_INTERVAL_MS, safepointInterval.toMillis());

    List<GeneratedTask> trafficTasks = new ArrayList<>(tasks);
    if (queuedMessageCount > 0) {
      trafficTasks.subList(HOT_RECEIVER_COUNT, 2 * HOT_RECEIVER_COUNT).clear();
    }
    double[] inboundRates = new double[taskCount];
    switch (traffic) {
      case ZIPF -> addZipfTraffic(trafficTasks, inboundRates, random);
      case FLINK_CUT -> addFlinkCutTraffic(trafficTasks, inboundRates);
    }
    for (int index = 0; queuedMessageCount > 0 && index < HOT_RECEIVER_COUNT; index++) {
      addQueue(tasks.get(HOT_RECEIVER_COUNT + index), tasks.get(index), inboundRates[index]);
    }
    return workload;
  }

  private void addZipfTraffic(
      List<GeneratedTask> tasks, double[] inboundRates, RandomGenerator random) {
    double[] cumulativeWeights = new double[tasks.size()];
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -zipfExponent));
    for (int rank = 1; rank < tasks.size(); rank++) {
      cumulativeWeights[rank] += cumulativeWeights[rank - 1];
    }
    for (GeneratedTask sender : tasks.subList(0, tasks.size() - 1)) {
      Set<GeneratedTask> receivers = new LinkedHashSet<>();
      while (receivers.size() < ZIPF_CHANNELS_PER_SENDER) {
        double weight = random.nextDouble(cumulativeWeights[tasks.size() - 1]);
        int position = Arrays.binarySearch(cumulativeWeights, weight);
        receivers.add(tasks.get(position < 0 ? -position - 1 : position));
        receivers.remove(sender);
      }
      addPeriodicChannels(sender, receivers, messageRate, inboundRates);
    }
  }

  private static void addFlinkCutTraffic(List<GeneratedTask> tasks, double[] inboundRates) {
    int senderCount = tasks.size() / 2;
    int firstPointwiseIndex = Math.min(HOT_RECEIVER_COUNT + senderCount, tasks.size() - 1);
    List<GeneratedTask> pointwise = tasks.subList(firstPointwiseIndex, tasks.size());
    for (int index = HOT_RECEIVER_COUNT; index < firstPointwiseIndex; index++) {
      List<GeneratedTask> receivers =
          List.of(tasks.get(index % HOT_RECEIVER_COUNT), pointwise.get(index % pointwise.size()));
      addPeriodicChannels(tasks.get(index), receivers, FLINK_CUT_MESSAGE_RATE, inboundRates);
    }
  }

  private static void addPeriodicChannels(
      GeneratedTask sender,
      Collection<GeneratedTask> receivers,
      double rate,
      double[] inboundRates) {
    if (rate <= 0) {
      return;
    }
    sender.setOption(TaskOption.SEND_INTERVAL_US, Math.max(1, Math.round(1e6 / rate)));
    for (GeneratedTask receiver : receivers) {
      sender.addChannel(ChannelKind.PERIODIC, receiver);
      inboundRates[receiver.getIndex()] += rate / receivers.size();
    }
  }

  /**
   * A fixed number of messages circulates between the two tasks. The receiver is throttled to twice
   * its other traffic, so they collect in front of it, however long the benchmark runs.
   */
  private void addQueue(GeneratedTask sender, GeneratedTask receiver, double inboundRate) {
    long receiveLimit = 10 + Math.round(2 * inboundRate * heartbeatInterval.toMillis() / 1000);
    sender.addChannel(ChannelKind.ECHO, receiver);
    receiver.addChannel(ChannelKind.ECHO, sender);
    sender.setOption(TaskOption.INITIAL_MESSAGES, queuedMessageCount + 2 * receiveLimit);
    receiver.setOption(TaskOption.RECEIVE_LIMIT, receiveLimit);
  }

  private static void setFlagOnShare(
      List<GeneratedTask> tasks, TaskOption flag, double share, RandomGenerator random) {
    List<GeneratedTask> shuffled = new ArrayList<>(tasks);
    Collections.shuffle(shuffled, random);
    shuffled.stream().limit(Math.round(share * tasks.size())).forEach(task -> task.setFlag(flag));
  }
}
