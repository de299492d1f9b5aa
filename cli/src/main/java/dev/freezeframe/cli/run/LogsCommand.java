package dev.freezeframe.cli.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.cli.command.AttemptOption;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.EscapingOutputStream;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.StandardStream;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.LogClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code freezeframe logs}. */
@Command(description = "Print a task's standard output and standard error.")
public final class LogsCommand extends TaskScopedCommand {
  @Option(
      names = {"-f", "--follow"},
      description = "Keep printing until the attempt ends.")
  boolean follow;

  @Mixin AttemptOption attempt = new AttemptOption();

  record Result(String task, int attempt, String log) {}

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output)
      throws IOException, InterruptedException {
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

  private int copyLog(FreezeframeClient client, OutputStream destination)
      throws IOException, InterruptedException {

    return new LogClient(client.getConnection())
        .copyLog(run, task, attempt.getNumber(), follow, destination);
  }
}
