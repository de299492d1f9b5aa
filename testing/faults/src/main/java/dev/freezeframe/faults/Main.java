package dev.freezeframe.faults;

import dev.freezeframe.faults.check.HistoryChecker;
import dev.freezeframe.faults.check.Report;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.DiskLoss;
import dev.freezeframe.faults.history.Event.Slowdown;
import dev.freezeframe.faults.history.History;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.OutageMonitor;
import dev.freezeframe.faults.scenario.PromptedFaults;
import dev.freezeframe.faults.scenario.ScenarioOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code testing/faults/run}. */
@Command(
    name = "testing/faults/run",
    description = "Checks Freezeframe's promises from outside while nodes fail.",
    scope = CommandLine.ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    subcommands = LocalCommand.class)
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Command(
      name = "prepare",
      description =
          "Create this machine's record directory. Run it on every machine before any fault.")
  void prepareMachine(
      @Option(
              names = "--records",
              required = true,
              paramLabel = "DIRECTORY",
              description = "The same path on every machine.")
          Path recordDirectory,
      @Option(
              names = "--machine",
              required = true,
              paramLabel = "ID",
              description = "The machine ID of this machine's workers.")
          String machine)
      throws IOException {
    ClockAnchor.prepareDirectory(recordDirectory, machine);
  }

  @Command(
      name = "drive",
      description =
          "Run a scenario on a cluster. Each fault is printed, and confirmed with a line on standard input.")
  void driveCluster(
      @Option(
              names = "--config",
              required = true,
              paramLabel = "FILE",
              description = "The cluster's client.json.")
          Path clientConfigFile,
      @Option(
              names = "--records",
              required = true,
              paramLabel = "DIRECTORY",
              description = "The prepared record directory.")
          Path recordDirectory,
      @Option(
              names = "--wiped",
              paramLabel = "MACHINE",
              description = "The one machine whose workers' disks will be wiped or rolled back.")
          @Nullable String wipedMachine,
      @Option(
              names = "--slowed",
              split = ",",
              paramLabel = "MACHINE",
              description = "The machines whose processors, disks or links will be slowed.")
          @Nullable Set<String> slowedMachines,
      @Mixin ScenarioOptions scenario)
      throws IOException, InterruptedException {
    try (Driver driver =
            new Driver(clientConfigFile, recordDirectory, Duration.ofMillis(scenario.tickMs));
        OutageMonitor _ = new OutageMonitor(driver)) {
      Interval time = new Interval(ClockAnchor.readMonotonicMs(), Long.MAX_VALUE);
      if (wipedMachine != null) {
        driver.getLog().appendEvent(new DiskLoss(wipedMachine, time));
      }
      if (slowedMachines != null) {
        slowedMachines.forEach(machine -> driver.getLog().appendEvent(new Slowdown(machine, time)));
      }
      scenario.runScenario(driver, new PromptedFaults());
    }
    Driver.printProgress("the scenario has ended");
  }

  @Command(
      name = "check",
      description = "Check the record directories of all machines. Exits with 1 on a violation.")
  int checkHistory(
      @Parameters(
              paramLabel = "DIRECTORY",
              description = "Contains the record directories, at any depth.")
          Path historyDirectory,
      @Option(
              names = "--clock-tolerance-ms",
              paramLabel = "MS",
              defaultValue = "" + HistoryChecker.DEFAULT_CLOCK_TOLERANCE_MS,
              description = "How far a machine's clock may be from the driver's.")
          long clockToleranceMs,
      @Option(
              names = "--stop-tolerance-ms",
              paramLabel = "MS",
              defaultValue = "6000",
              description =
                  "How long a worker can be unresponsive before the driver records an outage.")
          long stopToleranceMs,
      @Option(
              names = "--suspended",
              split = ",",
              paramLabel = "MACHINE",
              description =
                  "Machines that were suspended, watchdog included, until they were fenced.")
          @Nullable Set<String> suspendedMachines)
      throws IOException {
    return printReport(
            historyDirectory,
            clockToleranceMs,
            stopToleranceMs,
            Objects.requireNonNullElse(suspendedMachines, Set.of()))
        ? 0
        : 1;
  }

  /** Returns whether the history has no violation. */
  static boolean printReport(
      Path historyDirectory,
      long clockToleranceMs,
      long stopToleranceMs,
      Set<String> suspendedMachines)
      throws IOException {
    Report report =
        HistoryChecker.checkHistory(
            History.read(historyDirectory), clockToleranceMs, stopToleranceMs, suspendedMachines);
    System.out.println(report);
    return report.getViolatedPromises().isEmpty();
  }
}
