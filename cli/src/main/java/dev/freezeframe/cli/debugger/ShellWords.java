package dev.freezeframe.cli.debugger;

import dev.freezeframe.cli.command.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits text as a POSIX shell does, without any expansion. JLine's parser would keep the quotes of
 * {@code LIBS="-lm -lz"}.
 */
final class ShellWords {
  private static final Pattern WORD_PART =
      Pattern.compile(
          "'(?<single>[^']*+)'|\"(?<double>(?:[^\"\\\\]++|\\\\.)*+)\"|\\\\(?<escaped>.)|[^\\s'\"\\\\]++");

  private ShellWords() {}

  static List<String> splitWords(String text) {
    List<String> words = new ArrayList<>();
    Matcher part = WORD_PART.matcher(text);
    int index = 0;
    while (index < text.length()) {
      int wordStart = index;
      StringBuilder word = new StringBuilder();
      for (; part.region(index, text.length()).lookingAt(); index = part.end()) {
        word.append(unquotePart(part));
      }
      if (index > wordStart) {
        words.add(word.toString());
      } else if (Character.isWhitespace(text.charAt(index))) {
        index++;
      } else {
        throw CommandException.forInvalidInput(
            "unclosed quote or escape: " + text.substring(index));
      }
    }
    return words;
  }

  private static String unquotePart(Matcher part) {
    return switch (part.group().charAt(0)) {
      case '\'' -> part.group("single");
      case '"' -> part.group("double").replaceAll("\\\\([\"\\\\$`])", "$1");
      case '\\' -> part.group("escaped");
      default -> part.group();
    };
  }
}
