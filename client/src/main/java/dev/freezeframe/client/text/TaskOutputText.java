package dev.freezeframe.client.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prepares what a task has printed for {@link TerminalText#renderLine}. */
public final class TaskOutputText {
  /** Erasure in a line, cursor visibility, the default character set, and a hyperlink's target. */
  private static final Pattern IGNORED_SEQUENCE =
      Pattern.compile(
          "\033(?:\\[[0-2]?K|\\[\\?25[hl]|\\(B|\\]8;\\P{Cntrl}{0,2048}(?:\007|\033\\\\))");

  private static final Pattern INCOMPLETE_SUFFIX =
      Pattern.compile("\033(?:\\[[0-9;?]{0,256}|\\(|\\](?:8\\P{Cntrl}{0,2049}\033?)?)?\\z");

  private static final Pattern MOVE_TO_FIRST_COLUMN = Pattern.compile("\033\\[[01]?G");
  private static final Pattern RESETTING_STYLE = Pattern.compile("\033\\[0*m");
  private static final int BUFFER_CHARACTERS = 8192;
  private static final int MAX_ACTIVE_STYLES = 8;

  private TaskOutputText() {}

  /**
   * Returns the lines of {@code output}, each after {@code prefix} and with the colors that earlier
   * lines have left active. Text after a carriage return replaces its line.
   */
  public static List<String> formatLines(String output, String prefix) {
    List<String> lines = new ArrayList<>();
    try {
      scanLines(new StringReader(output), prefix, lines::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lines;
  }

  /** Like {@link #formatLines(String, String)}, but passes on each line as soon as it is read. */
  public static void printLines(InputStream output, Consumer<String> printLine) throws IOException {
    try (Reader reader = new InputStreamReader(output, UTF_8)) {
      scanLines(reader, "", printLine);
    }
  }

  /** {@code BufferedReader} would also end a line at a carriage return. */
  private static void scanLines(Reader output, String prefix, Consumer<String> printLine)
      throws IOException {
    Deque<String> activeStyles = new ArrayDeque<>();
    Consumer<String> printText =
        text -> printLine.accept((text.contains("\033") ? TerminalText.RESET : "") + prefix + text);
    StringBuilder line = new StringBuilder();
    char[] buffer = new char[BUFFER_CHARACTERS];
    for (int length = output.read(buffer); length >= 0; length = output.read(buffer)) {
      int start = 0;
      for (int index = 0; index < length; index++) {
        if (buffer[index] == '\n') {
          printText.accept(
              extractVisibleText(
                  line.append(buffer, start, index - start).toString(), activeStyles));
          line.setLength(0);
          start = index + 1;
        }
      }
      line.append(buffer, start, length - start);
    }
    String lastText = extractVisibleText(line.toString(), activeStyles);
    if (!lastText.isEmpty()) {
      printText.accept(lastText);
    }
  }

  private static String extractVisibleText(String line, Deque<String> activeStyles) {
    if (activeStyles.isEmpty() && line.indexOf('\033') < 0 && line.indexOf('\r') < 0) {
      return line;
    }
    String text = normalizeSequences(line);
    String visibleText = "";
    for (String segment : text.substring(0, findIncompleteSuffix(text)).split("\r", -1)) {
      if (!TerminalText.STYLE.matcher(segment).replaceAll("").isEmpty()) {
        visibleText = String.join("", activeStyles) + segment;
      }
      updateStyles(activeStyles, segment);
    }
    return visibleText;
  }

  /**
   * Removes the sequences that accompany colors and have no text to show, and replaces a move to
   * the first column with a carriage return.
   */
  public static String normalizeSequences(String output) {
    String text = IGNORED_SEQUENCE.matcher(output).replaceAll("");
    return MOVE_TO_FIRST_COLUMN.matcher(text).replaceAll("\r");
  }

  /**
   * Returns the index of a sequence that is cut off by the end of {@code output}, or its length.
   */
  public static int findIncompleteSuffix(String output) {
    Matcher suffix = INCOMPLETE_SUFFIX.matcher(output);
    return suffix.find() ? suffix.start() : output.length();
  }

  private static void updateStyles(Deque<String> activeStyles, String text) {
    for (Matcher style = TerminalText.STYLE.matcher(text); style.find(); ) {
      activeStyles.add(style.group());
      if (RESETTING_STYLE.matcher(style.group()).matches()) {
        activeStyles.clear();
      } else if (activeStyles.size() > MAX_ACTIVE_STYLES) {
        activeStyles.removeFirst();
      }
    }
  }
}
