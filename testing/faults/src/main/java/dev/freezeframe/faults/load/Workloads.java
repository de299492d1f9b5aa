package dev.freezeframe.faults.load;

import dev.freezeframe.faults.history.TaskSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the task graphs of the scenarios. */
public final class Workloads {
  /** Runs until {@link RecordedRun#openGate} restarts it without ticks. */
  public static final String GATE_TASK = "gate";

  public static final int UNTIL_RELEASED = Integer.MAX_VALUE;

  /** The producers of {@link #createFanIn}. */
  public static final List<String> OBJECTS = createNames("object", 1200);

  static final List<String> HEADERS = createNames(TaskSpec.SOURCE, 2);

  private static final int RING_SIZE = 10;
  private static final int RING_BATCH_SIZE = 500;
  private static final int RELEASE_FAN_OUT = 100;
  private static final int SMALL_OUTPUT_BYTES = 100;
  private static final int MAX_OUTPUT_BYTES_LOG2 = 20;
  private static final int LARGE_OUTPUT_COUNT = 16;

  /** The objects then total about 17 MB, so a worker mounts them instead of copying them. */
  private static final int MAX_OBJECT_BYTES_LOG2 = 17;

  private static final int OBJECTS_PER_SOURCE_READER = 50;

  /** With their undeclared copies, the libraries exceed the 32 MiB from which holes are used. */
  private static final int LIBRARY_BYTES = 3 << 20;

  private static final int LIBRARY_COUNT = 6;

  private Workloads() {}

  /**
   * Returns independent groups, each with two compiles, a cycle of three tests that also send to a
   * report, and a link of all their outputs.
   */
  public static List<TaskSpec> createBuild(int groupCount, Random random) {
    List<TaskSpec> tasks = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      List<String> compiles = createNames("compile-" + group, 2);
      List<String> tests = createNames("test-" + group, 3);
      String report = "report-" + group;
      List<String> sources = group % 2 == 0 ? List.of(TaskSpec.SOURCE) : List.of();
      compiles.forEach(name -> tasks.add(createBuildTask(name, sources, List.of(), 10, random)));
      for (int index = 0; index < tests.size(); index++) {
        tasks.add(
            createBuildTask(
                tests.get(index),
                compiles,
                List.of(tests.get((index + 1) % tests.size()), report),
                80,
                random));
      }
      tasks.add(createBuildTask(report, List.of(), List.of(), 40, random));
      tasks.add(
          createBuildTask(
              "link-" + group,
              Stream.of(compiles, tests, List.of(report)).flatMap(List::stream).toList(),
              List.of(),
              20,
              random));
    }
    return tasks;
  }

  /**
   * Returns a ring of long-lived tasks that also send to a report, and a link of the report. With
   * {@code hasStampedSender}, one member's messages differ between its attempts.
   */
  public static List<TaskSpec> createRepeatableRing(boolean hasStampedSender, Random random) {
    List<String> ring = new ArrayList<>(createNames(TaskSpec.REPEATABLE, RING_SIZE / 2));
    if (hasStampedSender) {
      ring.add("stamped");
    }
    String source = TaskSpec.REPEATABLE + "-source";
    List<TaskSpec> tasks = new ArrayList<>();
    tasks.add(createBuildTask(source, List.of(), List.of(ring.getFirst()), 120, random));
    for (int index = 0; index < ring.size(); index++) {
      List<String> receivers = List.of(ring.get((index + 1) % ring.size()), "report");
      tasks.add(createBuildTask(ring.get(index), List.of(), receivers, 120, random));
    }
    tasks.add(createBuildTask("report", List.of(), List.of(), 40, random));
    tasks.add(createBuildTask("link-0", List.of("report"), List.of(), 20, random));
    return tasks;
  }

  /**
   * Returns groups of a generator, three compiles that read its output and some of the headers, an
   * archive and a link. Each link also reads the first group's archive, and some read a header.
   */
  public static List<TaskSpec> createNinjaBuild(int groupCount, Random random) {
    List<TaskSpec> tasks = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      String generator = "generate-" + group;
      List<String> compiles = createNames("compile-" + group, 3);
      String archive = "archive-" + group;
      tasks.add(createBuildTask(generator, List.of(), List.of(), 6, random));
      for (String name : compiles) {
        tasks.add(
            createBuildTask(name, addHeaders(Stream.of(generator), random), List.of(), 20, random));
      }
      tasks.add(createBuildTask(archive, compiles, List.of(), 20, random));
      Stream<String> linkInputs =
          Stream.concat(compiles.stream(), Stream.of(generator, archive, "archive-0")).distinct();
      tasks.add(
          createBuildTask("link-" + group, addHeaders(linkInputs, random), List.of(), 20, random));
    }
    return tasks;
  }

  /** Returns the groups of {@link #createNinjaBuild}, with {@code sources} for any headers. */
  public static List<TaskSpec> createBuildWithoutChannels(
      int groupCount, List<String> sources, Random random) {
    return createNinjaBuild(groupCount, random).stream()
        .map(
            task ->
                task.withProducers(
                    task.producers().stream()
                        .flatMap(
                            name -> HEADERS.contains(name) ? sources.stream() : Stream.of(name))
                        .distinct()
                        .toList()))
        .toList();
  }

  /**
   * Returns a Ninja build with an archive of libraries, whose layer is large enough for
   * placeholders. Each link declares only the archive, and also reads one of the libraries.
   */
  public static List<TaskSpec> createLazyInputBuild(Random random) {
    List<TaskSpec> tasks = new ArrayList<>();
    List<String> libraries = createNames("library", LIBRARY_COUNT);
    for (String name : libraries) {
      List<String> headers = addHeaders(Stream.of(), random);
      tasks.add(new TaskSpec(name, headers, List.of(), 2, 1, false, LIBRARY_BYTES));
    }
    tasks.add(createBuildTask("archive-0", libraries, List.of(), 6, random));
    for (int index = 0; index < 2 * LIBRARY_COUNT; index++) {
      List<String> inputs = List.of("archive-0", libraries.get(index % LIBRARY_COUNT));
      tasks.add(createBuildTask("link-" + index, inputs, List.of(), 20, random));
    }
    return tasks;
  }

  /** Lets each compile take 100 to 300 ticks, so that it can become late. */
  public static List<TaskSpec> lengthenCompiles(List<TaskSpec> tasks, Random random) {
    return tasks.stream()
        .map(
            task ->
                task.name().startsWith("compile")
                    ? task.withTickCount(random.nextInt(100, 300))
                    : task)
        .toList();
  }

  private static List<String> addHeaders(Stream<String> producers, Random random) {
    return Stream.concat(producers, HEADERS.stream().filter(_ -> random.nextBoolean())).toList();
  }

  /**
   * Returns the {@link #OBJECTS}, of which some read the source, and two links of all of them. The
   * links also wait for the gate, so objects can be superseded while a link has all but one of its
   * inputs.
   */
  public static List<TaskSpec> createFanIn(Random random) {
    List<TaskSpec> tasks = new ArrayList<>();
    for (String name : OBJECTS) {
      List<String> sources =
          random.nextInt(OBJECTS_PER_SOURCE_READER) == 0 ? List.of(TaskSpec.SOURCE) : List.of();
      tasks.add(
          new TaskSpec(
              name,
              sources,
              List.of(),
              random.nextInt(3),
              1,
              false,
              1 << random.nextInt(MAX_OBJECT_BYTES_LOG2 + 1)));
    }
    List<String> inputs = new ArrayList<>(OBJECTS);
    inputs.add(GATE_TASK);
    for (String link : List.of("link-0", "link-1")) {
      tasks.add(createBuildTask(link, List.copyOf(inputs), List.of(), 40, random));
      inputs.add(link);
    }
    return addGate(tasks);
  }

  /**
   * Returns three chains of three tasks, whose outputs are large enough to be read before they are
   * saved, and a short link at the end of each.
   */
  public static List<TaskSpec> createLargeChains(Random random) {
    List<TaskSpec> tasks = new ArrayList<>();
    for (int chain = 0; chain < 3; chain++) {
      List<String> producers = List.of();
      for (String name : createNames("stage-" + chain, 3)) {
        int outputBytes = random.nextInt(16 << 20, 24 << 20);
        tasks.add(
            new TaskSpec(
                name,
                producers,
                List.of(),
                random.nextInt(20),
                1,
                random.nextBoolean(),
                outputBytes));
        producers = List.of(name);
      }
      tasks.add(createTask("link-" + chain, producers, 0));
    }
    return tasks;
  }

  /** Returns independent tasks that each write an output of the largest size and exit. */
  static List<TaskSpec> createLargeOutputs() {
    return createNames("package", LARGE_OUTPUT_COUNT).stream()
        .map(
            name ->
                new TaskSpec(name, List.of(), List.of(), 0, 1, false, 1 << MAX_OUTPUT_BYTES_LOG2))
        .toList();
  }

  private static TaskSpec createBuildTask(
      String name,
      List<String> producers,
      List<String> receivers,
      int maxTickCount,
      Random random) {
    return new TaskSpec(
        name,
        producers,
        receivers,
        random.nextInt(maxTickCount / 2, maxTickCount),
        1,
        random.nextBoolean(),
        1 << random.nextInt(MAX_OUTPUT_BYTES_LOG2 + 1));
  }

  /** Returns tasks that run until they are released, in rings with two receivers per task. */
  public static List<TaskSpec> createRings(int taskCount) {
    List<TaskSpec> tasks = new ArrayList<>();
    for (List<String> ring : splitNames(createNames("live", taskCount), RING_SIZE)) {
      for (int index = 0; index < ring.size(); index++) {
        String name = ring.get(index);
        List<String> receivers =
            Stream.of(index + 1, index + RING_SIZE / 2)
                .map(peer -> ring.get(peer % ring.size()))
                .filter(peer -> !peer.equals(name))
                .distinct()
                .toList();
        tasks.add(
            new TaskSpec(
                name,
                List.of(),
                receivers,
                UNTIL_RELEASED,
                RING_BATCH_SIZE,
                index % 2 == 0,
                SMALL_OUTPUT_BYTES));
      }
    }
    return tasks;
  }

  /** Returns a preemptive task that sends nothing. */
  public static TaskSpec createTask(String name, List<String> producers, int tickCount) {
    return new TaskSpec(name, producers, List.of(), tickCount, 1, false, SMALL_OUTPUT_BYTES);
  }

  /**
   * Adds the gate, and tasks that wait for it and then release the others. They have not started
   * while the gate runs, so its restart supersedes no other task.
   */
  public static List<TaskSpec> addGate(List<TaskSpec> tasks) {
    List<TaskSpec> result = new ArrayList<>(tasks);
    result.add(createTask(GATE_TASK, List.of(), UNTIL_RELEASED));
    List<String> waiting =
        tasks.stream()
            .filter(task -> task.tickCount() == UNTIL_RELEASED)
            .map(TaskSpec::name)
            .toList();
    for (List<String> receivers : splitNames(waiting, RELEASE_FAN_OUT)) {
      result.add(
          new TaskSpec(
              "release-" + result.size(),
              List.of(GATE_TASK),
              receivers,
              1,
              1,
              false,
              SMALL_OUTPUT_BYTES));
    }
    return result;
  }

  public static List<String> createNames(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> prefix + "-" + number).toList();
  }

  private static List<List<String>> splitNames(List<String> names, int groupSize) {
    return names.stream().gather(Gatherers.windowFixed(groupSize)).toList();
  }
}
