package dev.freezeframe.workflow.ninja;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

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
    String name = readWhile(character -> isSimpleNameCharacter(character) || character == '.');
    if (name.isEmpty()) {
      throw createMismatch(description);
    }
    skipSpaces();
    return name;
  }

  /** Reads the rest of the line. */
  Template readValue() {
    Template value = readTemplate("\n\0");
    expectEndOfLine();
    return value;
  }

  /** Reads paths up to the next symbol or the end of the line. */
  List<Template> readPaths() {
    List<Template> paths = new ArrayList<>();
    while (true) {
      Template path = readTemplate("\n\0 :|");
      if (path.isEmpty()) {
        return paths;
      }
      paths.add(path);
      skipSpaces();
    }
  }

  private Template readTemplate(String terminators) {
    List<Template.Part> parts = new ArrayList<>();
    while (terminators.indexOf(peekCharacter(0)) < 0) {
      if (peekCharacter(0) != '$') {
        parts.add(readLiteral(terminators));
      } else if (peekCharacter(1) == '\n') {
        skipSpaces();
      } else {
        offset++;
        parts.add(readEscape());
      }
    }
    return new Template(parts);
  }

  private Template.Part readLiteral(String terminators) {
    String literal = readWhile(character -> character != '$' && terminators.indexOf(character) < 0);
    if (literal.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      throw getLocation().createError("the line is not valid UTF-8");
    }
    return new Template.Part(literal, false);
  }

  private Template.Part readEscape() {
    char first = peekCharacter(0);
    if (first == '$' || first == ' ' || first == ':') {
      offset++;
      return new Template.Part(String.valueOf(first), false);
    }
    if (isSimpleNameCharacter(first)) {
      return new Template.Part(readWhile(ManifestLexer::isSimpleNameCharacter), true);
    }
    if (first == '{') {
      offset++;
      String name = readWhile(character -> isSimpleNameCharacter(character) || character == '.');
      if (!name.isEmpty() && peekCharacter(0) == '}') {
        offset++;
        return new Template.Part(name, true);
      }
    }
    throw getLocation()
        .createError("invalid escape after \"$\"; a literal dollar sign is written \"$$\"");
  }

  private String readWhile(IntPredicate accepts) {
    int start = offset;
    while (!isAtEnd() && accepts.test(text.charAt(offset))) {
      offset++;
    }
    return text.substring(start, offset);
  }

  /** Skips spaces and escaped line ends. */
  private void skipSpaces() {
    while (true) {
      if (peekCharacter(0) == ' ') {
        offset++;
      } else if (text.startsWith("$\n", offset)) {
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
    return (character < 128 && Character.isLetterOrDigit(character))
        || character == '_'
        || character == '-';
  }
}
