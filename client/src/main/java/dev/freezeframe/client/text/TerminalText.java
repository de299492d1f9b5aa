package dev.freezeframe.client.text;

import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import java.util.List;

/** Keeps task IDs, logs and payloads from being interpreted by a terminal. */
public final class TerminalText {
  private TerminalText() {}

  /** Escapes each line and joins the lines with line feeds. */
  public static String escapeLines(List<String> lines) {
    return lines.stream().map(TerminalText::escape).collect(joining("\n"));
  }

  /** Replaces control characters other than tab, and bidirectional overrides, with escapes. */
  public static String escape(String text) {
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
