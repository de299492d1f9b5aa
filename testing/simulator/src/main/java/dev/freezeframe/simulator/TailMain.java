package dev.freezeframe.simulator;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Prints the simulated times of a {@link NightlyModel} for each kind of slowness and each policy.
 */
@Command(
    name = "tail",
    description = "Compares builds on slow machines with and without moves and duplicates.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class TailMain implements Runnable {
  @Option(names = "--seeds", description = "The number of builds for each row.")
  int seedCount = 10;

  @Option(names = "--machines", description = "The number of machines, each with 15 tasks.")
  int machineCount = 40;

  @Option(names = "--slow-machines", description = "How many of them are slow.")
  int slowMachineCount = 1;

  @Option(names = "--no-estimates", description = "Give no task an estimated duration.")
  boolean lacksEstimates;

  @Option(
      names = "--slowness",
      split = ",",
      description = "The rows, of: ${COMPLETION-CANDIDATES}.")
  List<NightlyModel.Slowness> slownesses = List.of(NightlyModel.Slowness.values());

  @Option(names = "--policy", split = ",", description = "The rows, of: ${COMPLETION-CANDIDATES}.")
  List<NightlyModel.Policy> policies = List.of(NightlyModel.Policy.values());

  @Override
  public void run() {
    System.out.println("Simulated seconds, as mean / maximum.");
    System.out.printf(
        "%-10s %-10s %15s %15s %15s%n", "slowness", "policy", "total", "tail", "extra attempts");
    for (NightlyModel.Slowness slowness : slownesses) {
      for (NightlyModel.Policy policy : policies) {
        List<NightlyModel.Outcome> outcomes =
            IntStream.rangeClosed(1, seedCount)
                .parallel()
                .mapToObj(
                    seed ->
                        new NightlyModel(seed, machineCount, policy, !lacksEstimates)
                            .runBuild(slowness, slowMachineCount))
                .toList();
        System.out.printf(
            "%-10s %-10s %15s %15s %15s%n",
            slowness,
            policy,
            formatColumn(outcomes, NightlyModel.Outcome::totalSeconds),
            formatColumn(outcomes, NightlyModel.Outcome::tailSeconds),
            formatColumn(outcomes, NightlyModel.Outcome::extraAttemptCount));
      }
    }
  }

  private static String formatColumn(
      List<NightlyModel.Outcome> outcomes, ToDoubleFunction<NightlyModel.Outcome> column) {
    var statistics = outcomes.stream().mapToDouble(column).summaryStatistics();
    return "%.1f / %.1f".formatted(statistics.getAverage(), statistics.getMax());
  }
}
