package dev.freezeframe.benchmarks;

import dev.freezeframe.api.Json;
import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.run.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** Runs one measurement and prints its figures last: as a table, then as one line of JSON. */
abstract class Benchmark implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATIONS = 20;

  @Mixin final CommonOptions options = new CommonOptions();

  /** Adds its results to {@code figures}. */
  abstract void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException;

  /** Returns the exit code: 1 if a check has failed. */
  @Override
  public final Integer call() throws IOException, InterruptedException {
    Figures figures = new Figures();
    figures.putCount("seed", options.seed);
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
    } catch (IOException | RuntimeException e) {
      // The figures of a long measurement still help to diagnose its failure.
      figures.putText("checks", "incomplete");
      throw e;
    } finally {
      printFigures(figures);
    }
  }

  private static void putClusterSize(Figures load, ClusterSize size) {
    load.putCount("machine_ids", size.machineCount());
    load.putCount("workers", size.workerCount());
    load.putCount("slots", size.slotCount());
  }

  private void printFigures(Figures figures) throws IOException {
    figures.formatLines().forEach(System.out::println);
    String json = Json.toText(figures);
    System.out.println(json);
    if (options.jsonFile != null) {
      Files.writeString(options.jsonFile, json + "\n");
    }
  }
}
