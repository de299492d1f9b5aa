package dev.freezeframe.cli.debugger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.cli.output.StandardStream;
import dev.freezeframe.client.text.TerminalText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jline.reader.Candidate;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jline.terminal.impl.DumbTerminal;

/** A terminal with line editing, completion and a persistent history. */
final class TerminalConsole implements DebuggerConsole {
  private final Terminal terminal;
  private final LineReader reader;

  /** The remaining lines of a paste, which Ctrl-C discards. */
  private final Queue<String> pendingLines = new ConcurrentLinkedQueue<>();

  private Optional<InputHandler> currentHandler = Optional.empty();

  TerminalConsole() throws IOException {
    // Probing for grapheme clusters waits for replies that many terminals never send.
    terminal =
        TerminalBuilder.builder().system(true).encoding(UTF_8).graphemeCluster(false).build();
    reader =
        LineReaderBuilder.builder()
            .terminal(terminal)
            .completer((_, line, candidates) -> addCandidates(line, candidates))
            .variable(LineReader.HISTORY_FILE, getHistoryFile())
            // Expansion would rewrite "!=" in conditions and remove backslashes from commands.
            .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
            .build();
  }

  @Override
  public Optional<String> readCommand(String prompt, InputHandler handler) {
    currentHandler = Optional.of(handler);
    terminal.handle(
        Terminal.Signal.INT,
        _ -> {
          pendingLines.clear();
          // Ends the line on which the terminal has echoed ^C.
          printLines(List.of(""));
          handler.handleInterrupt();
        });
    String pendingLine = pendingLines.poll();
    if (pendingLine != null) {
      printLines(List.of(prompt + pendingLine));
      return Optional.of(pendingLine);
    }
    try {
      pendingLines.addAll(reader.readLine(prompt).strip().lines().toList());
      return Optional.of(requireNonNullElse(pendingLines.poll(), ""));
    } catch (UserInterruptException e) {
      // With text on the line, Ctrl-C only discards that text.
      if (e.getPartialLine().isEmpty()) {
        handler.handleInterrupt();
      }
      return Optional.of("");
    } catch (EndOfFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public boolean handlesInterrupts() {
    return !(terminal instanceof DumbTerminal);
  }

  @Override
  public void printLines(List<String> lines) {
    if (!lines.isEmpty()) {
      reader.printAbove(TerminalText.renderLines(lines, StandardStream.OUTPUT.showsColors()));
    }
  }

  @Override
  public void runForeground(ProcessBuilder process) throws IOException, InterruptedException {
    process.inheritIO().start().waitFor();
  }

  @Override
  public void close() throws IOException {
    terminal.close();
  }

  private void addCandidates(ParsedLine line, List<Candidate> candidates) {
    List<String> words = line.words().subList(0, line.wordIndex() + 1);
    for (String completion : currentHandler.orElseThrow().completeWord(words)) {
      if (TerminalText.escapeText(completion).equals(completion)) {
        candidates.add(new Candidate(completion));
      }
    }
  }

  private static Path getHistoryFile() {
    String defaultDirectory = System.getProperty("user.home") + "/.local/state";
    return Path.of(
        System.getenv().getOrDefault("XDG_STATE_HOME", defaultDirectory), "freezeframe", "history");
  }
}
