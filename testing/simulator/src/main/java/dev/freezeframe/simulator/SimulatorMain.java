package dev.freezeframe.simulator;

import dev.freezeframe.simulator.fleet.FleetMain;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds, and prints each failure and a summary of what the seeds exercised. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    subcommands = {FleetMain.class, NightlyMain.class})
public final class SimulatorMain implements Callable<Integer> {
  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();
  private final AtomicLong passedCount = new AtomicLong();

  @Option(names = "--first-seed", description = "The first seed.")
  long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  long seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every frame, record and task event.")
  boolean trace;

  @Option(names = "--contention", description = "What tasks compete for: ${COMPLETION-CANDIDATES}.")
  Contention contention = Contention.NONE;

  @Option(
      names = "--storage",
      description = "Add sources, disk faults, drains, deletion and retention.")
  boolean storage;

  @Option(names = "--growth", description = "Like --storage, with runs that grow by single tasks.")
  boolean growth;

  @Option(
      names = "--reuse",
      description = "Add stale results, earlier builds and graphs that grow.")
  boolean reuse;

  @Option(names = "--replays", description = "Use channel graphs that can repeat their messages.")
  boolean replays;

  @Option(names = "--small-steps", description = "Slice and fork every run, as if it were large.")
  boolean smallSteps;

  @Option(
      names = "--speculation",
      description = "Add slow machines, and random moves and duplicates.")
  boolean speculation;

  @Option(names = "--sharing", description = "Add random priorities, users and quotas.")
  boolean sharing;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SimulatorMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() {
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      LongStream.range(firstSeed, firstSeed + seedCount)
          .forEach(seed -> executor.execute(() -> runSeed(seed)));
    }
    totals.forEach((name, count) -> System.out.printf("%,15d %s%n", count, name));
    System.out.printf("%d of %d seeds passed%n", passedCount.get(), seedCount);
    return passedCount.get() == seedCount ? 0 : 1;
  }

  private void runSeed(long seed) {
    Interceptor interceptor = smallSteps ? Interceptor.SMALL_STEPS : Interceptor.NONE;
    SeededScenario scenario =
        storage || growth
            ? new StorageScenario(seed, interceptor, growth)
            : reuse
                ? new ReuseScenario(seed, interceptor)
                : replays
                    ? new ReplayScenario(seed, interceptor)
                    : new RandomScenario(seed, interceptor, contention);
    if (speculation) {
      RandomSpeculation.addTo(scenario);
    }
    if (sharing) {
      RandomSharing.addTo(scenario);
    }
    if (trace) {
      scenario.enableTrace(System.out::println);
    }
    try {
      scenario.run().forEach((name, count) -> totals.merge(name, count, Long::sum));
      passedCount.incrementAndGet();
    } catch (AssertionError failure) {
      System.out.println(failure.getMessage());
      if (trace) {
        failure.printStackTrace(System.out);
      }
    }
  }
}
