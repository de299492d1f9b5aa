package dev.freezeframe.cli.debugger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.client.text.TerminalText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.List;
import java.util.Optional;

/** Reads commands from a stream and echoes each, so that the output is a transcript. */
final class ScriptConsole implements DebuggerConsole {
  private final BufferedReader input;
  private final PrintStream output;

  ScriptConsole(InputStream input, PrintStream output) {
    this.input = new BufferedReader(new InputStreamReader(input, UTF_8));
    this.output = output;
  }

  @Override
  public Optional<String> readCommand(String prompt, InputHandler handler) throws IOException {
    Optional<String> command =
        Optional.ofNullable(input.readLine()).map(line -> line.replaceFirst("^\ufeff", ""));
    command.filter(line -> !line.isBlank()).ifPresent(line -> printLines(List.of(prompt + line)));
    return command;
  }

  @Override
  public boolean handlesInterrupts() {
    return false;
  }

  @Override
  public synchronized void printLines(List<String> lines) {
    lines.forEach(line -> output.println(TerminalText.renderLine(line, /* showsColors= */ false)));
    output.flush();
  }

  @Override
  public void runForeground(ProcessBuilder process) {
    throw CommandException.forInvalidInput(
        "an interactive shell or gdb needs a terminal; in a script use 'shell COMMAND' or 'freezeframe gdb'");
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
