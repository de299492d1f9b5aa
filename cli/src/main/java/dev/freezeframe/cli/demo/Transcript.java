package dev.freezeframe.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.StandardStream;
import dev.freezeframe.protocol.ShellQuoting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs the demo's commands and prints each with its output, under numbered headings. */
final class Transcript {
  private static final String INDENT = "   ";
  private static final String BOLD = "\033[1m";
  private static final String CYAN = "\033[36m";
  private static final String RESET = "\033[0m";
  private static final Pattern SHELL_SAFE_WORD = Pattern.compile("[\\w./=:-]+");

  private final CommandLineRunner runner;
  private final PrintStream stream;
  private final Duration stepDelay;
  private final List<String> configArguments = new ArrayList<>();
  private int stepCount;

  Transcript(CommandLineRunner runner, PrintStream stream, Duration stepDelay) {
    this.runner = runner;
    this.stream = stream;
    this.stepDelay = stepDelay;
  }

  void beginStep(String title, String explanation) throws InterruptedException {
    if (stepCount > 0) {
      Thread.sleep(stepDelay);
      printLine("");
    }
    printLine(applyStyle(BOLD, ++stepCount + ". " + title));
    explanation.lines().forEach(line -> printLine(INDENT + line));
  }

  /** Makes later commands use this cluster, as exporting the variable does in a shell. */
  void exportConfig(Path configFile) {
    printCommand(List.of("export", "FREEZEFRAME_CONFIG=" + configFile));
    configArguments.addAll(List.of("--config", configFile.toString()));
  }

  /** Runs a {@code freezeframe} command, which must succeed. */
  void runCommand(String... arguments) {
    checkExitCode(arguments[0], tryRunCommand(arguments));
  }

  /** Returns the exit code of a {@code freezeframe} command. */
  int tryRunCommand(String... arguments) {
    printCommand(Stream.concat(Stream.of("freezeframe"), Stream.of(arguments)).toList());
    ByteArrayOutputStream captured = new ByteArrayOutputStream();
    PrintStream output = new PrintStream(captured, true, UTF_8);
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    int separatorIndex = allArguments.indexOf("--");
    allArguments.addAll(separatorIndex < 0 ? arguments.length : separatorIndex, configArguments);
    int exitCode = runner.run(output, output, allArguments.toArray(String[]::new));
    printOutput(captured.toString(UTF_8));
    return exitCode;
  }

  /** Runs another program, which must succeed, and returns its output. */
  String runProgram(String... command) throws IOException, InterruptedException {
    printCommand(List.of(command));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    printOutput(output);
    checkExitCode(command[0], process.waitFor());
    return output;
  }

  private void printCommand(List<String> words) {
    String commandLine = words.stream().map(Transcript::quoteForShell).collect(joining(" "));
    printLine("");
    printLine(INDENT + applyStyle(CYAN, "$ " + commandLine));
  }

  private void printOutput(String output) {
    output.lines().forEach(line -> printLine(INDENT + line));
  }

  private void checkExitCode(String command, int exitCode) {
    if (exitCode != 0) {
      throw new CommandException(
          ExitCode.FAILED,
          "demo_failed",
          "'%s' exited with code %d in step %d".formatted(command, exitCode, stepCount));
    }
  }

  private void printLine(String line) {
    stream.println(line.stripTrailing());
    stream.flush();
  }

  private static String quoteForShell(String word) {
    return SHELL_SAFE_WORD.matcher(word).matches() ? word : ShellQuoting.quoteWord(word);
  }

  private static String applyStyle(String style, String text) {
    return StandardStream.OUTPUT.supportsEscapeSequences() && System.getenv("NO_COLOR") == null
        ? style + text + RESET
        : text;
  }
}
