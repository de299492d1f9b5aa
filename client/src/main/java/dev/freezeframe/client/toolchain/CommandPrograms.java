package dev.freezeframe.client.toolchain;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the programs that a shell command starts, as far as its text shows. */
final class CommandPrograms {
  private static final String OPERATORS = ";&|()`\n";

  /** Words that another command follows, and that are no program themselves. */
  private static final Set<String> PREFIX_KEYWORDS =
      Set.of("!", "{", "command", "do", "elif", "else", "exec", "if", "then", "until", "while");

  /** Programs that run their first argument. */
  private static final Set<String> LAUNCHERS =
      Set.of("ccache", "distcc", "env", "icecc", "nice", "sccache", "time");

  /** The shell handles these itself, although some also exist as programs. */
  private static final Set<String> BUILTINS =
      Set.of(
          "cd", "done", "echo", "esac", "exit", "false", "fi", "for", "kill", "printf", "pwd",
          "test", "true");

  private static final Pattern ASSIGNMENT_OR_OPTION =
      Pattern.compile("\\w+=.*|-.*", Pattern.DOTALL);

  /** A bare name or an absolute path. A relative one lies in the uploaded directories. */
  private static final Pattern PROGRAM = Pattern.compile("[A-Za-z_][\\w.+-]*|/[^$*?<>\\x00]+");

  private CommandPrograms() {}

  /** Returns distinct names and absolute paths, in their order in {@code command}. */
  static List<String> listPrograms(String command) {
    List<String> programs = new ArrayList<>();
    boolean expectsProgram = true;
    for (int start = 0; start < command.length(); ) {
      char first = command.charAt(start);
      if (isDelimiter(first)) {
        expectsProgram |= OPERATORS.indexOf(first) >= 0;
        start++;
        continue;
      }
      int end = findWordEnd(command, start);
      if (expectsProgram) {
        String word = command.substring(start, end).replaceAll("[\"'\\\\]", "");
        boolean isPrefix =
            PREFIX_KEYWORDS.contains(word) || ASSIGNMENT_OR_OPTION.matcher(word).matches();
        if (!isPrefix && isProgram(word) && !programs.contains(word)) {
          programs.add(word);
        }
        expectsProgram = isPrefix || LAUNCHERS.contains(getFileName(word));
      }
      start = end;
    }
    return programs;
  }

  static String getFileName(String program) {
    return program.substring(program.lastIndexOf('/') + 1);
  }

  private static boolean isProgram(String word) {
    return PROGRAM.matcher(word).matches() && !BUILTINS.contains(word);
  }

  private static boolean isDelimiter(char symbol) {
    return symbol == ' ' || symbol == '\t' || OPERATORS.indexOf(symbol) >= 0;
  }

  private static int findWordEnd(String command, int start) {
    char quote = 0;
    int end = start;
    for (; end < command.length() && (quote != 0 || !isDelimiter(command.charAt(end))); end++) {
      char symbol = command.charAt(end);
      if (symbol == '\\' && quote != '\'') {
        end++;
      } else if (quote == 0 && (symbol == '\'' || symbol == '"')) {
        quote = symbol;
      } else if (symbol == quote) {
        quote = 0;
      }
    }
    return Math.min(end, command.length());
  }
}
