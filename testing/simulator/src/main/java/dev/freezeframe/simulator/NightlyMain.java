package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the figures of a {@link NightlyModel} over a range of seeds. */
@Command(
    name = "nightly",
    description = "Simulates the nightly benchmark on four-core machines with shared hosts.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class NightlyMain implements Runnable {
  @Option(names = "--first-seed", description = "The first seed, which is also the benchmark's.")
  long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of builds.")
  int seedCount = 8;

  @Option(names = "--machines", description = "The number of machines, each with 60 tasks.")
  int machineCount = NightlyModel.FULL_MACHINE_COUNT;

  @Option(names = "--slow-percent", description = "The machines that are five times slower.")
  double slowPercent;

  @Option(names = "--lost-percent", description = "The machines that are lost at once.")
  double lostPercent;

  @Option(names = "--loss-time-s", description = "When they are lost.")
  int lossTimeSeconds = 50;

  @Option(names = "--no-notice", description = "They are lost without SIGTERM.")
  boolean lacksNotice;

  @Option(names = "--no-estimates", description = "Give no task an estimated duration.")
  boolean lacksEstimates;

  @Option(names = "--no-moves", description = "Leave late attempts where they are.")
  boolean keepsLateAttempts;

  @Option(names = "--unprivileged", description = "Workers may not lower a task's nice value.")
  boolean isUnprivileged;

  @Option(names = "--verbose", description = "Print each build's phases and its last chain.")
  boolean isVerbose;

  @Override
  public void run() {
    List<Map<String, Double>> builds =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .mapToObj(this::runBuild)
            .toList();
    System.out.println(
        builds.getFirst().keySet().stream()
            .map(name -> formatFigure(name, builds))
            .collect(Collectors.joining(", ", "Simulated, as mean / maximum: ", "")));
  }

  private Map<String, Double> runBuild(long seed) {
    var settings =
        new NightlyModel.Settings(
            machineCount,
            !lacksEstimates,
            !keepsLateAttempts,
            !isUnprivileged,
            slowPercent,
            lostPercent,
            Duration.ofSeconds(lossTimeSeconds),
            !lacksNotice);
    var model = new NightlyModel(seed, settings);
    var outcome = new NightlyOutcome(model, model.runBuild());
    Map<String, Double> figures = outcome.computeFigures();
    if (isVerbose) {
      String summary =
          figures.entrySet().stream()
              .map(figure -> "%s %.1f".formatted(figure.getKey(), figure.getValue()))
              .collect(Collectors.joining(", "));
      System.out.print("Seed %d: %s%n%s".formatted(seed, summary, outcome.describeBuild()));
    }
    return figures;
  }

  private static String formatFigure(String name, List<Map<String, Double>> builds) {
    DoubleSummaryStatistics statistics =
        builds.stream().mapToDouble(build -> requireNonNull(build.get(name))).summaryStatistics();
    return "%s %.1f / %.1f".formatted(name, statistics.getAverage(), statistics.getMax());
  }
}
