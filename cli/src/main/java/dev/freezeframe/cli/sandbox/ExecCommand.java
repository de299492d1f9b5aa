package dev.freezeframe.cli.sandbox;

import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.RemoteProgram;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.storage.TestLauncher;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code exec} command, whose exit code is that of the program. */
@Command(description = "Run a program or a shell in a task's sandbox.")
public final class ExecCommand extends RemoteProgramCommand {
  @Parameters(
      index = "2..*",
      paramLabel = "COMMAND",
      description = "A program and its arguments, after --. Default: a shell.")
  List<String> arguments = new ArrayList<>();

  @Option(
      names = "--test",
      description =
          "Run the program of a CTest or Meson test with its own arguments, environment and directory, after COMMAND if there is one.")
  boolean runsTest;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) throws IOException {
    if (runsTest) {
      arguments =
          TestLauncher.findLauncher(
                  task, new TaskInspector(client, run).inspectTask(task).command())
              .orElseThrow(
                  () ->
                      CommandException.forInvalidInput(
                          "--test needs the task of one CTest or Meson test, not " + task))
              .listCommandWords(arguments);
    }
    return runProgram(client, RemoteProgram.forCommand(run, task, arguments), output);
  }
}
