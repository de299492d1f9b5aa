package dev.freezeframe.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.storage.LogMatches;
import dev.freezeframe.cli.command.AttemptOption;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.EscapingOutputStream;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.StandardStream;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.LogClient;
import dev.freezeframe.client.text.LogMatchText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe logs}. */
@Command(
    description =
        "Print a task's standard output and standard error, or search those of all tasks.")
public final class LogsCommand extends RunScopedCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TASK",
      description = "A task ID or, with --grep, a glob.")
  String task = "";

  @Option(
      names = "--grep",
      paramLabel = "REGEX",
      description = "Print the matching lines of all logs.")
  @Nullable String pattern;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "With --grep, print at most N lines. Default: 200.")
  @Nullable Integer maxLineCount;

  @Option(
      names = {"-f", "--follow"},
      description = "Keep printing until the attempt ends.")
  boolean follow;

  @Mixin AttemptOption attempt = new AttemptOption();

  record Result(String task, int attempt, String log) {}

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output)
      throws IOException, InterruptedException {
    if (pattern != null) {
      return searchLogs(client, pattern, output);
    }
    if (task.isEmpty() || maxLineCount != null) {
      throw CommandException.forInvalidInput(
          "without --grep, logs needs a TASK and takes no --limit");
    }
    if (output.isJson()) {
      ByteArrayOutputStream log = new ByteArrayOutputStream();
      int copiedAttempt = copyLog(client, log);
      output.printResult(new Result(task, copiedAttempt, log.toString(UTF_8)), List::of);
    } else if (StandardStream.OUTPUT.isTerminal()) {
      try (OutputStream escaped =
          new EscapingOutputStream(output.getStandardOutput(), StandardStream.OUTPUT)) {
        copyLog(client, escaped);
      }
    } else {
      copyLog(client, output.getCheckedStandardOutput());
    }
    return ExitCode.SUCCESS;
  }

  private ExitCode searchLogs(FreezeframeClient client, String regex, Output output) {
    if (follow || attempt.getNumber().isPresent()) {
      throw CommandException.forInvalidInput("--grep takes neither --follow nor --attempt");
    }
    LogMatches matches =
        new LogClient(client.getConnection())
            .searchLogs(run, regex, task.isEmpty() ? null : task, maxLineCount);
    output.printResult(matches, () -> LogMatchText.formatLines(matches));
    LogMatchText.formatSummary(matches).forEach(output::printProgress);
    if (!matches.unsearchedTasks().isEmpty()) {
      return ExitCode.UNREACHABLE;
    }
    return matches.tasks().isEmpty() ? ExitCode.FAILED : ExitCode.SUCCESS;
  }

  private int copyLog(FreezeframeClient client, OutputStream destination)
      throws IOException, InterruptedException {

    return new LogClient(client.getConnection())
        .copyLog(run, task, attempt.getNumber(), follow, destination);
  }
}
