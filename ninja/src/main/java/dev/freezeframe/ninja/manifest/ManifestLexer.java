package dev.freezeframe.ninja.manifest;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits one manifest file into names, symbols and templates. Every read skips the spaces after it.
 */
final class ManifestLexer {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;
  private static final char END_OF_FILE = '\0';

  private final Path file;
  private final String text;
  private int offset;
  private int line = 1;

  ManifestLexer(Path file, String text) {
    this.file = file;
    this.text = text.replace("\r\n", "\n");
    this.offset = text.startsWith("\uFEFF") ? 1 : 0;
    skipBlankLines();
  }

  ManifestLocation getLocation() {
    return new ManifestLocation(file, line);
  }

  boolean isAtEnd() {
    return offset == text.length();
  }

  /** At the start of a line, consumes its indentation and returns whether it has any. */
  boolean acceptIndentation() {
    boolean indented = peekCharacter(0) == ' ';
    skipSpaces();
    return indented;
  }

  /** Consumes {@code symbol} if it comes next and does not begin a longer symbol. */
  boolean acceptSymbol(String symbol) {
    boolean beginsLongerSymbol =
        symbol.equals("|") && (peekCharacter(1) == '|' || peekCharacter(1) == '@');
    if (beginsLongerSymbol || !text.startsWith(symbol, offset)) {
      return false;
    }
    offset += symbol.length();
    skipSpaces();
    return true;
  }

  void expectSymbol(String symbol) {
    if (!acceptSymbol(symbol)) {
      throw createMismatch("\"" + symbol + "\"");
    }
  }

  void expectEndOfLine() {
    if (!isAtEnd() && peekCharacter(0) != '\n') {
      throw createMismatch("the end of the line");
    }
    skipBlankLines();
  }

  String readName(String description) {
    String name = readNameCharacters(/* allowsDots= */ true);
    if (name.isEmpty()) {
      throw createMismatch(description);
    }
    skipSpaces();
    return name;
  }

  void expectName(String expected) {
    String name = readName("\"" + expected + "\"");
    if (!name.equals(expected)) {
      throw getLocation().createError("expected \"" + expected + "\", found \"" + name + "\"");
    }
  }

  /** Reads the rest of the line. */
  Template readValue() {
    Template value = readTemplate(/* isPath= */ false);
    expectEndOfLine();
    return value;
  }

  /** Reads paths up to the next symbol or the end of the line. */
  List<Template> readPaths() {
    List<Template> paths = new ArrayList<>();
    while (true) {
      Template path = readTemplate(/* isPath= */ true);
      if (path.isEmpty()) {
        return paths;
      }
      paths.add(path);
      skipSpaces();
    }
  }

  private Template readTemplate(boolean isPath) {
    List<Template.Part> parts = new ArrayList<>(1);
    while (!isTerminator(peekCharacter(0), isPath)) {
      if (peekCharacter(0) != '$') {
        parts.add(readLiteral(isPath));
      } else if (peekCharacter(1) == '\n') {
        skipSpaces();
      } else {
        offset++;
        parts.add(readEscape());
      }
    }
    return new Template(parts);
  }

  /** Most of a manifest passes through this loop, largely before it has been optimized. */
  private Template.Part readLiteral(boolean isPath) {
    int end = offset;
    for (int length = text.length(); end < length; end++) {
      char character = text.charAt(end);
      if (character == '$' || isTerminator(character, isPath)) {
        break;
      }
      if (character == REPLACEMENT_CHARACTER) {
        throw getLocation().createError("the line is not valid UTF-8");
      }
    }
    String literal = text.substring(offset, end);
    offset = end;
    return new Template.Part(literal, false);
  }

  private static boolean isTerminator(char character, boolean isPath) {
    return character == '\n' || character == END_OF_FILE || (isPath && isPathSeparator(character));
  }

  private static boolean isPathSeparator(char character) {
    return character == ' ' || character == ':' || character == '|';
  }

  private Template.Part readEscape() {
    char first = peekCharacter(0);
    if (first == '$' || first == ' ' || first == ':') {
      offset++;
      return new Template.Part(String.valueOf(first), false);
    }
    if (first == '^') {
      offset++;
      return new Template.Part("\n", false);
    }
    if (isSimpleNameCharacter(first)) {
      return new Template.Part(readNameCharacters(/* allowsDots= */ false), true);
    }
    if (first == '{') {
      offset++;
      String name = readNameCharacters(/* allowsDots= */ true);
      if (!name.isEmpty() && peekCharacter(0) == '}') {
        offset++;
        return new Template.Part(name, true);
      }
    }
    throw getLocation()
        .createError("invalid escape after \"$\"; a literal dollar sign is written \"$$\"");
  }

  private String readNameCharacters(boolean allowsDots) {
    int start = offset;
    while (isSimpleNameCharacter(peekCharacter(0)) || (allowsDots && peekCharacter(0) == '.')) {
      offset++;
    }
    return text.substring(start, offset);
  }

  /** Skips spaces and escaped line ends. */
  private void skipSpaces() {
    while (true) {
      if (peekCharacter(0) == ' ') {
        offset++;
      } else if (peekCharacter(0) == '$' && peekCharacter(1) == '\n') {
        offset += 2;
        line++;
      } else {
        return;
      }
    }
  }

  /** Moves to the start of the next line that is neither blank nor a comment. */
  private void skipBlankLines() {
    while (!isAtEnd()) {
      int contentOffset = offset;
      while (text.startsWith(" ", contentOffset)) {
        contentOffset++;
      }
      if (contentOffset < text.length() && "#\n".indexOf(text.charAt(contentOffset)) < 0) {
        return;
      }
      int lineEnd = text.indexOf('\n', contentOffset);
      offset = lineEnd < 0 ? text.length() : lineEnd + 1;
      line++;
    }
  }

  private char peekCharacter(int distance) {
    return offset + distance < text.length() ? text.charAt(offset + distance) : END_OF_FILE;
  }

  private RuntimeException createMismatch(String expected) {
    String found =
        switch (peekCharacter(0)) {
          case END_OF_FILE -> isAtEnd() ? "the end of the file" : "a NUL character";
          case '\n' -> "the end of the line";
          case '\t' -> "a tab";
          default -> "\"" + Character.toString(text.codePointAt(offset)) + "\"";
        };
    return getLocation().createError("expected " + expected + ", found " + found);
  }

  private static boolean isSimpleNameCharacter(int character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || (character >= '0' && character <= '9')
        || character == '_'
        || character == '-';
  }
}
