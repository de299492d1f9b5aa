package dev.freezeframe.cli.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.EscapingOutputStream;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.StandardStream;
import dev.freezeframe.client.DebugClient;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.RemoteCommand;
import dev.freezeframe.client.RemoteProgram;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.jline.terminal.Attributes;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import picocli.CommandLine.Option;

/** A command that connects its own streams or terminal to a program in a task's sandbox. */
abstract class RemoteProgramCommand extends TaskScopedCommand {
  @Option(
      names = "--no-terminal",
      description = "Use pipes even if standard input and output are a terminal.")
  boolean terminalDisabled;

  private record ExecResult(int exitCode, String stdout, String stderr) {}

  /** Returns the program's exit code. */
  ExitCode runProgram(FreezeframeClient client, RemoteProgram program, Output output)
      throws IOException {
    var debugClient = new DebugClient(client.getConnection());
    if (!terminalDisabled
        && !output.isJson()
        && StandardStream.INPUT.isTerminal()
        && StandardStream.OUTPUT.isTerminal()) {
      return new ExitCode(runOnTerminal(debugClient, program, output));
    }
    try (RemoteCommand command = debugClient.startProgram(program)) {
      forwardStandardInput(command, output);
      return new ExitCode(
          output.isJson() ? printAsJson(command, output) : copyOutput(command, output));
    }
  }

  private static int copyOutput(RemoteCommand command, Output output) throws IOException {
    try (var escapedOutput =
            new EscapingOutputStream(output.getStandardOutput(), StandardStream.OUTPUT);
        var escapedError =
            new EscapingOutputStream(output.getStandardError(), StandardStream.ERROR)) {
      return command.waitForExit(
          StandardStream.OUTPUT.isTerminal() ? escapedOutput : output.getCheckedStandardOutput(),
          StandardStream.ERROR.isTerminal() ? escapedError : output.getStandardError());
    }
  }

  private static int runOnTerminal(DebugClient debugClient, RemoteProgram program, Output output)
      throws IOException {
    // Closing the terminal restores its attributes. With the type "dumb" it would have no raw mode.
    try (Terminal terminal =
            TerminalBuilder.builder().system(true).type("ansi").graphemeCluster(false).build();
        RemoteCommand command =
            debugClient.startProgram(
                program.withTerminal(
                    System.getenv().getOrDefault("TERM", Terminal.TYPE_DUMB),
                    terminal.getSize().getRows(),
                    terminal.getSize().getColumns()))) {
      disableLocalLineDiscipline(terminal);
      terminal.handle(
          Terminal.Signal.WINCH,
          _ ->
              command.resizeTerminal(
                  terminal.getSize().getRows(), terminal.getSize().getColumns()));
      forwardStandardInput(command, output);
      return command.waitForExit(output.getCheckedStandardOutput(), output.getStandardError());
    }
  }

  /** Leaves echo, line editing, Ctrl-C and newline translation to the remote terminal. */
  private static void disableLocalLineDiscipline(Terminal terminal) {
    terminal.enterRawMode();
    Attributes attributes = terminal.getAttributes();
    attributes.setLocalFlag(Attributes.LocalFlag.ISIG, false);
    attributes.setOutputFlag(Attributes.OutputFlag.OPOST, false);
    attributes.setControlChar(Attributes.ControlChar.VMIN, 1);
    attributes.setControlChar(Attributes.ControlChar.VTIME, 0);
    terminal.setAttributes(attributes);
  }

  private static void forwardStandardInput(RemoteCommand command, Output output) {
    Thread.ofPlatform()
        .name("exec-input")
        .daemon()
        .start(
            () -> {
              try {
                command.sendInput(System.in);
              } catch (IOException e) {
                output.printProgress("cannot read standard input: " + e.getMessage());
                command.close();
              }
            });
  }

  private static int printAsJson(RemoteCommand command, Output output) throws IOException {
    var standardOutput = new ByteArrayOutputStream();
    var standardError = new ByteArrayOutputStream();
    int exitCode = command.waitForExit(standardOutput, standardError);
    output.printResult(
        new ExecResult(exitCode, standardOutput.toString(UTF_8), standardError.toString(UTF_8)),
        List::of);
    return exitCode;
  }
}
