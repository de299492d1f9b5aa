package dev.freezeframe.action;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Splits a shell command that consists only of words and {@code &&}. */
final class SimpleCommands {
  private static final String OPERATORS = ";&|<>(){}#\n";
  private static final String EXPANSIONS = "$`";

  private SimpleCommands() {}

  /**
   * Returns the words of each command, without quotes and backslashes, or nothing if {@code text}
   * has another operator, a variable or a substitution.
   */
  static Optional<List<List<String>>> splitCommands(String text) {
    List<List<String>> commands = new ArrayList<>();
    commands.add(new ArrayList<>());
    StringBuilder word = new StringBuilder();
    char quote = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (isOrdinary(character)) {
        int start = index;
        while (index + 1 < text.length() && isOrdinary(text.charAt(index + 1))) {
          index++;
        }
        word.append(text.substring(start, index + 1));
      } else if (quote != 0 && character == quote) {
        quote = 0;
      } else if (quote == '\'') {
        word.append(character);
      } else if (character == '\\' && index + 1 < text.length()) {
        word.append(text.charAt(++index));
      } else if (EXPANSIONS.indexOf(character) >= 0) {
        return Optional.empty();
      } else if (quote == '"') {
        word.append(character);
      } else if (character == '"' || character == '\'') {
        quote = character;
      } else if (character == ' ' || character == '\t') {
        endWord(word, commands.getLast());
      } else if (text.startsWith("&&", index)) {
        endWord(word, commands.getLast());
        commands.add(new ArrayList<>());
        index++;
      } else if (OPERATORS.indexOf(character) >= 0) {
        return Optional.empty();
      } else {
        word.append(character);
      }
    }
    endWord(word, commands.getLast());
    return quote != 0 || commands.stream().anyMatch(List::isEmpty)
        ? Optional.empty()
        : Optional.of(commands);
  }

  /** Covers most characters of a command, and none with a meaning. */
  private static boolean isOrdinary(char character) {
    return (character >= 'a' && character <= 'z')
        || (character >= '+' && character <= ':')
        || (character >= 'A' && character <= 'Z')
        || character == '_'
        || character == '=';
  }

  private static void endWord(StringBuilder word, List<String> command) {
    if (!word.isEmpty()) {
      command.add(word.toString());
      word.setLength(0);
    }
  }
}
