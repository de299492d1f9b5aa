package dev.freezeframe.benchmarks;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code benchmarks/run}. */
@Command(
    name = "benchmarks/run",
    description = "Measures a running Freezeframe cluster from outside.",
    scope = CommandLine.ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    subcommands = {
      AllLiveBenchmark.class,
      NightlyBenchmark.class,
      RestartBenchmark.class,
      FanOutBenchmark.class,
      SubmitBenchmark.class,
      CoordinatorBenchmark.class,
      FarmBenchmark.class
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }
}
