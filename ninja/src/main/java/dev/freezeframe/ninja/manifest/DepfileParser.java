package dev.freezeframe.ninja.manifest;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Parses the subset of Makefile syntax in which compilers list the files that they have read. */
public final class DepfileParser {
  private final String text;
  private final Set<String> inputs = new LinkedHashSet<>();
  private final StringBuilder path = new StringBuilder();
  private int offset;
  private boolean hasTarget;
  private boolean readingInputs;

  private DepfileParser(String text) {
    this.text = text.replace("\r\n", "\n") + "\n\n";
  }

  /**
   * Returns the prerequisites of all rules, as written.
   *
   * @throws IllegalArgumentException if {@code text} is not a depfile
   */
  public static List<String> parseInputs(String text) {
    DepfileParser parser = new DepfileParser(text);
    while (parser.offset < parser.text.length()) {
      parser.readCharacter();
    }
    return List.copyOf(parser.inputs);
  }

  private void readCharacter() {
    char character = text.charAt(offset++);
    switch (character) {
      case ' ', '\t' -> endPath();
      case '\n' -> endRule();
      case '\\' -> readBackslashes();
      case '\0' -> throw new IllegalArgumentException("the depfile contains a NUL character");
      case '$' -> {
        offset += text.charAt(offset) == '$' ? 1 : 0;
        path.append('$');
      }
      default -> {
        if (character == ':' && !readingInputs && isAtSeparator()) {
          endPath();
          readingInputs = true;
        } else {
          readLiteral();
        }
      }
    }
  }

  /** Appends the character that has just been read, and the ordinary ones after it. */
  private void readLiteral() {
    int end = offset;
    while (isOrdinary(text.charAt(end))) {
      end++;
    }
    path.append(text.substring(offset - 1, end));
    offset = end;
  }

  private static boolean isOrdinary(char character) {
    return character > '$' && character != ':' && character != '\\';
  }

  private boolean isAtSeparator() {
    return " \t\n".indexOf(text.charAt(offset)) >= 0 || text.startsWith("\\\n", offset);
  }

  /** Backslashes are literal except before a space, "#", ":" or the end of the line. */
  private void readBackslashes() {
    int count = 1;
    for (; text.charAt(offset) == '\\'; offset++) {
      count++;
    }
    switch (text.charAt(offset)) {
      case ' ' -> {
        path.repeat('\\', count / 2).repeat(' ', count % 2);
        offset += count % 2;
      }
      case '#', ':' -> path.repeat('\\', count - 1).append(text.charAt(offset++));
      case '\n' -> {
        path.repeat('\\', count - 1);
        offset++;
        endPath();
      }
      default -> path.repeat('\\', count);
    }
  }

  private void endPath() {
    if (!path.isEmpty() && readingInputs) {
      inputs.add(path.toString());
    }
    hasTarget |= !path.isEmpty();
    path.setLength(0);
  }

  private void endRule() {
    endPath();
    if (hasTarget && !readingInputs) {
      throw new IllegalArgumentException("a line of the depfile has no \":\"");
    }
    hasTarget = false;
    readingInputs = false;
  }
}
