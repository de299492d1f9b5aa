package dev.freezeframe.cli.output;

import dev.freezeframe.api.Json;
import dev.freezeframe.client.text.TerminalText;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.function.Supplier;

/**
 * The two output streams of a command. Results go to standard output, as text or as one JSON
 * document, and progress goes to standard error. Control characters in text are escaped.
 */
public final class Output {
  private final PrintStream standardOutput;
  private final PrintStream standardError;
  private final boolean json;
  private boolean documentPrinted;

  public Output(PrintStream standardOutput, PrintStream standardError, boolean json) {
    this.standardOutput = standardOutput;
    this.standardError = standardError;
    this.json = json;
  }

  public boolean isJson() {
    return json;
  }

  /**
   * Prints the command's result.
   *
   * @param document a record or map, printed with {@code --json}
   * @param lines the text, printed otherwise
   */
  public void printResult(Object document, Supplier<List<String>> lines) {
    if (json) {
      printDocument(document);
    } else {
      printLines(standardOutput, StandardStream.OUTPUT, lines.get());
    }
  }

  /** Prints one line to standard error. */
  public void printProgress(String line) {
    printProgress(List.of(line));
  }

  public void printProgress(List<String> lines) {
    printLines(standardError, StandardStream.ERROR, lines);
  }

  /** Prints an error, and with {@code --json} its document unless a result was already printed. */
  public void printFailure(String message, Object document) {
    printLines(standardError, StandardStream.ERROR, ("error: " + message).lines().toList());
    if (json && !documentPrinted) {
      printDocument(document);
    }
  }

  /** Returns standard output, for bytes that must pass through unchanged. */
  public PrintStream getStandardOutput() {
    return standardOutput;
  }

  /** Returns standard output for a copy that may never end, and so must stop at a failed flush. */
  public OutputStream getCheckedStandardOutput() {
    return new BufferedOutputStream(standardOutput) {
      @Override
      public synchronized void flush() throws IOException {
        super.flush();
        checkStandardOutput();
      }
    };
  }

  /** Throws if a write has failed, which a {@link PrintStream} only records. */
  public void checkStandardOutput() throws IOException {
    if (standardOutput.checkError()) {
      throw new IOException("cannot write to standard output, so the output is incomplete");
    }
  }

  /** Returns standard error, for bytes that must pass through unchanged. */
  public PrintStream getStandardError() {
    return standardError;
  }

  private void printDocument(Object document) {
    documentPrinted = true;
    standardOutput.println(Json.toText(document));
    standardOutput.flush();
  }

  private static void printLines(PrintStream stream, StandardStream device, List<String> lines) {
    boolean showsColors = device.showsColors();
    StringBuilder text = new StringBuilder();
    for (String line : lines) {
      text.append(TerminalText.renderLine(line, showsColors)).append('\n');
    }
    stream.print(text);
    stream.flush();
  }
}
