package dev.freezeframe.cli.inspect;

import dev.freezeframe.api.profile.MachineProfile;
import dev.freezeframe.api.profile.RunProfile;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Table;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.Units;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code freezeframe profile}. */
@Command(description = "Show the critical path of a run, and where its time went.")
public final class ProfileCommand extends RunScopedCommand {
  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Also write a trace of every task, which Perfetto opens.")
  @Nullable Path traceFile;

  @Option(
      names = "--machines",
      description =
          "Show instead when the machines were done, what they did, and why the last were last.")
  boolean showsMachines;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) throws IOException {
    InspectionClient inspection = new InspectionClient(client.getConnection());
    if (showsMachines) {
      MachineProfile profile = inspection.getMachineProfile(run);
      writeTrace(inspection, output);
      output.printResult(profile, () -> MachineProfileText.formatProfile(profile));
    } else {
      RunProfile profile = inspection.getProfile(run, /* includesTimeline= */ false);
      writeTrace(inspection, output);
      output.printResult(profile, () -> formatProfile(profile));
    }
    return ExitCode.SUCCESS;
  }

  private void writeTrace(InspectionClient inspection, Output output) throws IOException {
    if (traceFile != null) {
      try (OutputStream trace = Files.newOutputStream(traceFile)) {
        inspection.writeTrace(run, trace);
      }
      output.printProgress("Wrote the trace to " + traceFile);
    }
  }

  private static List<String> formatProfile(RunProfile profile) {
    RunProfile.Totals totals = profile.totals();
    List<RunProfile.CriticalTask> path = profile.criticalPath();
    Table table = new Table("TASK", "QUEUE", "INPUT", "EXECUTION", "SAVE", "DETAIL");
    for (RunProfile.CriticalTask task : path) {
      table.addRow(
          task.task(),
          Units.formatMs(task.queueMs()),
          Units.formatMs(task.inputMs()),
          Units.formatMs(task.executionMs()),
          Units.formatMs(task.saveMs()),
          formatDetail(task));
    }
    table.addRow(
        "(critical path)",
        formatSum(path, RunProfile.CriticalTask::queueMs),
        formatSum(path, RunProfile.CriticalTask::inputMs),
        formatSum(path, RunProfile.CriticalTask::executionMs),
        formatSum(path, RunProfile.CriticalTask::saveMs),
        Units.formatCount(path.size(), "task"));
    table.addRow(
        "(whole run)",
        Units.formatMs(totals.queueMs()),
        Units.formatMs(totals.inputMs()),
        Units.formatMs(totals.executionMs()),
        Units.formatMs(totals.saveMs()),
        Units.formatCount(totals.attemptCount(), "attempt")
            + ", "
            + Units.formatCount(totals.reusedCount(), "reused result"));
    List<String> lines = new ArrayList<>();
    lines.add(
        "Run %s: %s, %s elapsed. Critical path, first to last:"
            .formatted(
                profile.run(),
                StatusText.formatWords(profile.state()),
                Units.formatMs(profile.durationMs())));
    lines.addAll(table.formatLines());
    if (!profile.complete()) {
      lines.add("An earlier release stored this run without its input and save times.");
    }
    return lines;
  }

  private static String formatDetail(RunProfile.CriticalTask task) {
    return StatusText.formatWords(task.outcome())
        + (task.worker() == null ? "" : " on " + task.worker())
        + (task.earlierAttemptsMs() == 0
            ? ""
            : ", attempt "
                + task.attempt()
                + " began after "
                + Units.formatMs(task.earlierAttemptsMs()));
  }

  private static String formatSum(
      List<RunProfile.CriticalTask> path, ToLongFunction<RunProfile.CriticalTask> phaseMs) {
    return Units.formatMs(path.stream().mapToLong(phaseMs).sum());
  }
}
