package dev.freezeframe.client.text;

import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Keeps task IDs, logs and payloads from being interpreted by a terminal. */
public final class TerminalText {
  /** Resets the colors. Only a line that starts with it, as in {@link TaskOutputText}, has any. */
  public static final String RESET = "\033[0m";

  private static final String STYLE_PARAMETER =
      "(?:[34]8;5;\\d{1,3}|[34]8;2(?:;\\d{1,3}){3}|0?[0-479]|2[1-479]|[34][0-79]|(?:9|10)[0-7]|)";

  /** Selects colors and emphasis, but not concealment, blinking or another character set. */
  static final Pattern STYLE =
      Pattern.compile("\033\\[" + STYLE_PARAMETER + "(?:;" + STYLE_PARAMETER + "){0,15}m");

  private TerminalText() {}

  /** Inserts {@code prefix} before a line of a task's output, which keeps its colors. */
  static String prefixOutputLine(String prefix, String line) {
    return line.startsWith(RESET) ? RESET + prefix + line.substring(RESET.length()) : prefix + line;
  }

  /** Renders each line and joins the lines with line feeds. */
  public static String renderLines(List<String> lines, boolean showsColors) {
    return lines.stream().map(line -> renderLine(line, showsColors)).collect(joining("\n"));
  }

  /** Escapes a line, but keeps or removes the colors of a task's output. */
  public static String renderLine(String line, boolean showsColors) {
    return line.startsWith(RESET)
        ? escapeAroundStyles(line.substring(RESET.length()) + RESET, showsColors)
        : escapeText(line);
  }

  /**
   * Like {@link #escapeText}, but keeps or removes the sequences that select colors and emphasis.
   */
  public static String escapeAroundStyles(String text, boolean keepsStyles) {
    String[] parts = STYLE.splitWithDelimiters(text, -1);
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < parts.length; index++) {
      if (index % 2 == 0) {
        escaped.append(escapeText(parts[index]));
      } else if (keepsStyles) {
        escaped.append(parts[index]);
      }
    }
    return escaped.toString();
  }

  /** Replaces control characters other than tab, and bidirectional overrides, with escapes. */
  public static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\n') {
        escaped.append("\\n");
      } else if (character != '\t' && Character.isISOControl(character)) {
        escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) character));
      } else if (isBidirectionalControl(character)) {
        escaped.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  private static boolean isBidirectionalControl(char character) {
    return (character >= 0x202a && character <= 0x202e)
        || (character >= 0x2066 && character <= 0x2069);
  }
}
