package dev.freezeframe.benchmarks.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Generates nightly: 80% compiles, 5% links, 15% tests, and a few collectors of test results.
 *
 * <p>At 30,000 tasks one link reads 17,000 small objects, the other links share the large objects,
 * and each test reads one link's output and some of three libraries that have 2,000 consumers each.
 *
 * @param meanOutputBytes the mean over all tasks
 * @param timeScale the factor on each task's CPU time
 */
public record NightlyWorkloadGenerator(
    int taskCount, double meanOutputBytes, double timeScale, Duration heartbeatInterval) {
  public static final int FULL_TASK_COUNT = 30_000;
  public static final double FULL_MEAN_OUTPUT_BYTES = 100e6;

  private static final int MIN_TASK_COUNT = 60;
  private static final int FULL_SMALL_OBJECT_COUNT = 17_000;
  private static final int FULL_LINK_COUNT = 1_500;
  private static final int FULL_TEST_COUNT = 4_500;
  private static final int FULL_COLLECTOR_COUNT = 4;
  private static final int FULL_LIBRARY_CONSUMER_COUNT = 2_000;
  private static final int LIBRARY_COUNT = 3;
  private static final double MEDIAN_CPU_MS = 1_700;
  private static final double MAX_CPU_MS = 60_000;
  private static final long TEST_RESULT_INTERVAL_US = 100_000;

  /** Sizes relative to the median large output. The limit keeps a link's inputs on one disk. */
  private static final double SMALL_OBJECT_WEIGHT = 0.0004;

  private static final double MAX_WEIGHT = 10;

  public NightlyWorkloadGenerator {
    if (taskCount < MIN_TASK_COUNT) {
      throw new IllegalArgumentException(
          "nightly needs at least " + MIN_TASK_COUNT + " tasks, not " + taskCount);
    }
  }

  public Workload generateWorkload(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Workload workload = new Workload("nightly", heartbeatInterval);
    int linkCount = scaleCount(FULL_LINK_COUNT);
    int testCount = scaleCount(FULL_TEST_COUNT);
    int collectorCount = scaleCount(FULL_COLLECTOR_COUNT);
    int compileCount = taskCount - LIBRARY_COUNT - linkCount - testCount - collectorCount;
    List<GeneratedTask> compiles = addBuildTasks(workload, "compile", compileCount, random);
    List<GeneratedTask> libraries = addBuildTasks(workload, "library", LIBRARY_COUNT, random);
    List<GeneratedTask> links = addBuildTasks(workload, "link", linkCount, random);
    List<GeneratedTask> tests = addBuildTasks(workload, "test", testCount, random);
    assignOutputSizes(workload.getTasks(), random);

    addObjectInputs(compiles, libraries, links);
    for (int index = 0; index < testCount; index++) {
      tests.get(index).addProducer(links.get(index % linkCount));
    }
    for (GeneratedTask library : libraries) {
      random
          .ints(0, testCount)
          .distinct()
          .limit(scaleCount(FULL_LIBRARY_CONSUMER_COUNT))
          .forEach(index -> tests.get(index).addProducer(library));
    }
    addCollectors(workload, tests, collectorCount);
    return workload;
  }

  private void addObjectInputs(
      List<GeneratedTask> compiles, List<GeneratedTask> libraries, List<GeneratedTask> links) {
    int smallObjectCount = scaleCount(FULL_SMALL_OBJECT_COUNT);
    compiles.subList(0, smallObjectCount).forEach(links.getFirst()::addProducer);
    List<GeneratedTask> consumers =
        Stream.concat(libraries.stream(), links.stream().skip(1)).toList();
    for (int index = smallObjectCount; index < compiles.size(); index++) {
      consumers.get(index % consumers.size()).addProducer(compiles.get(index));
    }
  }

  private List<GeneratedTask> addBuildTasks(
      Workload workload, String kind, int count, RandomGenerator random) {
    List<GeneratedTask> tasks = new ArrayList<>();
    while (tasks.size() < count) {
      GeneratedTask task = workload.addTask(kind);
      double cpuMs = Math.min(MEDIAN_CPU_MS * Math.exp(random.nextGaussian()), MAX_CPU_MS);
      task.setOption(TaskOption.CPU_MS, Math.round(cpuMs * timeScale));
      task.setFlag(TaskOption.BURNS_CPU);
      tasks.add(task);
    }
    return tasks;
  }

  private void assignOutputSizes(List<GeneratedTask> tasks, RandomGenerator random) {
    double[] weights = new double[tasks.size()];
    for (int index = 0; index < weights.length; index++) {
      double median = index < scaleCount(FULL_SMALL_OBJECT_COUNT) ? SMALL_OBJECT_WEIGHT : 1;
      weights[index] = median * Math.min(Math.exp(random.nextGaussian()), MAX_WEIGHT);
    }
    double bytesPerWeight = meanOutputBytes * taskCount / Arrays.stream(weights).sum();
    tasks.forEach(task -> task.setOutputBytes(weights[task.getIndex()] * bytesPerWeight));
  }

  private static void addCollectors(Workload workload, List<GeneratedTask> tests, int count) {
    for (int collectorIndex = 0; collectorIndex < count; collectorIndex++) {
      GeneratedTask collector = workload.addTask("collect");

      for (int index = collectorIndex; index < tests.size(); index += count) {
        GeneratedTask test = tests.get(index);
        test.addChannel(ChannelKind.PERIODIC, collector);
        test.setOption(TaskOption.SEND_INTERVAL_US, TEST_RESULT_INTERVAL_US);
        test.setOption(TaskOption.INITIAL_MESSAGES, 1);
      }
    }
  }

  private int scaleCount(int fullCount) {
    return (int) Math.ceilDiv((long) fullCount * taskCount, FULL_TASK_COUNT);
  }
}
