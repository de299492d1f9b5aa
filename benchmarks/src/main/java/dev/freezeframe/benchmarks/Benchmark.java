package dev.freezeframe.benchmarks;

import dev.freezeframe.api.Json;
import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.run.Progress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** Runs one measurement and prints its figures last: as a table, then as one line of JSON. */
abstract class Benchmark implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATIONS = 20;

  @Mixin final CommonOptions options = new CommonOptions();

  private boolean hasPrinted;

  /** Adds its results to {@code figures}. */
  abstract void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException;

  /** Returns the exit code: 1 if a check has failed. */
  @Override
  public final Integer call() throws IOException, InterruptedException {
    Figures figures = new Figures();
    figures.putCount("seed", options.seed);
    // The figures of a long measurement still help if it fails or is interrupted.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> printFigures(figures)));
    try (BenchmarkContext context = BenchmarkContext.open(options)) {
      putClusterSize(figures.getSection("load"), context.getClusterSize());
      measureFigures(context, figures);
      List<String> violations = context.getViolations();
      violations.stream()
          .limit(MAX_PRINTED_VIOLATIONS)
          .forEach(violation -> Progress.printLine("violation: " + violation));
      figures.putText(
          "checks", violations.isEmpty() ? "passed" : violations.size() + " violations");
      if (violations.isEmpty() && !options.keepsRuns) {
        context.deleteRuns();
      }
      return violations.isEmpty() ? 0 : 1;
    } finally {
      printFigures(figures);
    }
  }

  private static void putClusterSize(Figures load, ClusterSize size) {
    load.putCount("machine_ids", size.machineCount());
    load.putCount("workers", size.workerCount());
    load.putCount("slots", size.slotCount());
  }

  private synchronized void printFigures(Figures figures) {
    if (hasPrinted) {
      return;
    }
    hasPrinted = true;
    if (!figures.getValues().containsKey("checks")) {
      figures.putText("checks", "incomplete");
    }
    figures.formatLines().forEach(System.out::println);
    String json = Json.toText(figures);
    System.out.println(json);
    if (options.jsonFile != null) {
      try {
        Files.writeString(options.jsonFile, json + "\n");
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
