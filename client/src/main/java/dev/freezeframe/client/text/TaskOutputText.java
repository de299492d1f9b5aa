package dev.freezeframe.client.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Scanner;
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
  private static final Pattern LINE = Pattern.compile("[^\n]*\n|[^\n]+");
  private static final int MAX_ACTIVE_STYLES = 8;

  private TaskOutputText() {}

  /**
   * Returns the lines of {@code output}, each after {@code prefix} and with the colors that earlier
   * lines have left active. Text after a carriage return replaces its line.
   */
  public static List<String> formatLines(String output, String prefix) {
    List<String> lines = new ArrayList<>();
    scanLines(new Scanner(output), prefix, lines::add);
    return lines;
  }

  /** Like {@link #formatLines(String, String)}, but passes on each line as soon as it is read. */
  public static void printLines(InputStream output, Consumer<String> printLine) throws IOException {
    try (Scanner scanner = new Scanner(new InputStreamReader(output, UTF_8))) {
      scanLines(scanner, "", printLine);
      if (scanner.ioException() != null) {
        throw scanner.ioException();
      }
    }
  }

  private static void scanLines(Scanner output, String prefix, Consumer<String> printLine) {
    Deque<String> activeStyles = new ArrayDeque<>();
    output
        .findAll(LINE)
        .map(match -> match.group())
        .forEachOrdered(
            line -> {
              String text = extractVisibleText(line.replace("\n", ""), activeStyles);
              if (!text.isEmpty() || line.endsWith("\n")) {
                printLine.accept((text.contains("\033") ? TerminalText.RESET : "") + prefix + text);
              }
            });
  }

  private static String extractVisibleText(String line, Deque<String> activeStyles) {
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
