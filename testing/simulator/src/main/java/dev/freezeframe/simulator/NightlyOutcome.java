package dev.freezeframe.simulator;

import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.TaskOption;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.TaskPlan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** The figures of a finished {@link NightlyModel}. Times are seconds from the run's creation. */
final class NightlyOutcome {
  private final NightlyModel model;
  private final RunView run;

  /** The attempt of each task whose result counts. */
  private final Map<Integer, NightlyAttempt> results = new TreeMap<>();

  NightlyOutcome(NightlyModel model, RunView run) {
    this.model = model;
    this.run = run;
    model.attempts.stream()
        .filter(attempt -> attempt.id.equals(run.getCurrentAttempt(attempt.id.getTask())))
        .filter(attempt -> run.graph().getSenders(attempt.id.getTask()).length == 0)
        .forEach(attempt -> results.put(attempt.id.getTask(), attempt));
  }

  /** Returns the figures of the table in journal/full-size.md, by name. */
  Map<String, Double> computeFigures() {
    Map<NightlyMachine, Double> ends = new HashMap<>();
    results
        .values()
        .forEach(attempt -> ends.merge(attempt.worker.machine, attempt.savedSeconds, Math::max));
    Map<Integer, Double> percentiles =
        Quantiles.percentiles().indexes(50, 90, 100).compute(ends.values());
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("half", percentiles.get(50));
    figures.put("90%", percentiles.get(90));
    figures.put("last", percentiles.get(100));
    figures.put("tail", requireNonNull(percentiles.get(100)) - requireNonNull(percentiles.get(90)));
    figures.put("reruns", (double) (model.attempts.size() - run.tasks().size()));
    figures.put("sent TB", model.hardware.getSentBytes() / 1e12);
    return figures;
  }

  /** Describes each phase's durations, and the chain of attempts that ended last. */
  String describeBuild() {
    StringBuilder text = new StringBuilder();
    for (String kind : List.of("compile/", "link/", "test/")) {
      List<NightlyAttempt> attempts =
          results.values().stream().filter(attempt -> getName(attempt).startsWith(kind)).toList();
      text.append(
          "%-8s p50 / p99: fetch %s, command %s, save %s%n"
              .formatted(
                  kind,
                  formatPercentiles(attempts, each -> each.launchSeconds - each.assignedSeconds),
                  formatPercentiles(attempts, each -> each.exitSeconds - each.launchSeconds),
                  formatPercentiles(attempts, each -> each.savedSeconds - each.exitSeconds)));
    }
    Optional<NightlyAttempt> last = findLast(results.values().stream());
    while (last.isPresent()) {
      int task = last.get().id.getTask();
      model.attempts.stream()
          .filter(attempt -> attempt.id.getTask() == task)
          .forEach(attempt -> text.append(describeAttempt(attempt)));
      last = findLast(run.graph().getDependencies(task).mapToObj(results::get));
    }
    return text.toString();
  }

  private static Optional<NightlyAttempt> findLast(Stream<NightlyAttempt> attempts) {
    return attempts.max(Comparator.comparingDouble(attempt -> attempt.savedSeconds));
  }

  private String getName(NightlyAttempt attempt) {
    return run.graph().getTaskName(attempt.id.getTask());
  }

  private String describeAttempt(NightlyAttempt attempt) {
    GeneratedTask task = model.getTask(attempt.id.getTask());
    TaskPlan plan = run.graph().getTask(attempt.id.getTask());
    return ("  %-13s assigned %5.1f, launched %5.1f, exited %5.1f, saved %5.1f; %4.1f CPU s,"
            + " %4d MB in, %4d MB out, estimate %4.1f, priority %4.1f%s; %s at speed %.2f%n")
        .formatted(
            getName(attempt),
            attempt.assignedSeconds,
            attempt.launchSeconds,
            attempt.exitSeconds,
            attempt.savedSeconds,
            task.getOption(TaskOption.CPU_MS) / 1e3,
            task.sumInputBytes() / 1_000_000,
            NightlyAttempt.getSizeBytes(task) / 1_000_000,
            plan.getEstimatedDurationMs() / 1e3,
            plan.getPriority() / 1e3,
            plan.getCritical() ? " (critical)" : "",
            attempt.worker.machine.id,
            attempt.worker.machine.getCoreSpeed());
  }

  private static String formatPercentiles(
      List<NightlyAttempt> attempts, Function<NightlyAttempt, Double> duration) {
    Map<Integer, Double> percentiles =
        Quantiles.percentiles().indexes(50, 99).compute(attempts.stream().map(duration).toList());
    return "%4.1f / %4.1f".formatted(percentiles.get(50), percentiles.get(99));
  }
}
