package dev.freezeframe.worker.disturbance;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The simple commands of a shell script. Syntax that the parser does not know yields commands that
 * cannot be resolved, which costs only a rerun.
 *
 * @param variables the value of each variable that the script assigns, or {@code $} if it has
 *     several
 */
record ShellCommands(
    List<Command> commands, Set<String> functionNames, Map<String, String> variables) {
  /**
   * One command, without its assignments and redirections.
   *
   * @param words not empty; without quotes, and not expanded
   * @param repeatable whether it is in a loop or a function
   */
  record Command(List<String> words, boolean repeatable) {}

  private static final MemoizedFunction<ShellCommands> PARSER =
      new MemoizedFunction<>(source -> new Parser(source).parseScript());

  static ShellCommands parseScript(String source) {
    return PARSER.apply(source);
  }

  private static final class Parser {
    private static final int MAX_NESTING_DEPTH = 64;
    private static final Pattern ASSIGNMENT = Pattern.compile("(?s)(\\w+)\\+?=(.*)");
    private static final Pattern FUNCTION_HEADER =
        Pattern.compile(
            "function[ \\t]+([\\w:.-]+)([ \\t]*\\(\\))?|([\\w:.-]+)[ \\t]*\\([ \\t]*\\)");
    private static final Pattern REDIRECTION = Pattern.compile("\\d*(<<<|<<-?|[<>][>&|]?)[ \\t]*");
    private static final Set<String> PREFIX_KEYWORDS =
        Set.of("if", "then", "else", "elif", "fi", "do", "!", "time");

    private final String source;
    private final List<Command> commands = new ArrayList<>();
    private final Set<String> functionNames = new HashSet<>();
    private final Map<String, String> variables = new HashMap<>();
    private final List<String> hereDocumentDelimiters = new ArrayList<>();
    private int index;
    private int nestingDepth;
    private int loopDepth;
    private int braceDepth;

    /** The value of {@code braceDepth} outside the function being defined, or -1. */
    private int functionDepth = -1;

    Parser(String source) {
      this.source = source;
    }

    ShellCommands parseScript() {
      while (index < source.length()) {
        parseList(')');
      }
      return new ShellCommands(
          List.copyOf(commands), Set.copyOf(functionNames), Map.copyOf(variables));
    }

    /** Consumes commands, and the {@code terminator} that follows them. */
    private void parseList(char terminator) {
      if (++nestingDepth > MAX_NESTING_DEPTH) {
        commands.add(new Command(List.of("$"), /* repeatable= */ true));
        index = source.length();
      }
      while (index < source.length() && !tryConsume(String.valueOf(terminator))) {
        if (tryConsume("\n")) {
          skipHereDocuments();
        } else if (tryConsume("#")) {
          skipTo("\n");
        } else if (tryConsume(";;")) {
          skipCasePattern();
        } else if (tryConsume("((")) {
          parseArithmetic();
        } else if (tryConsume("(")) {
          parseList(')');
        } else if (" \t;&|)".indexOf(source.charAt(index)) >= 0) {
          index++;
        } else {
          parseCommand(terminator);
        }
      }
      nestingDepth--;
    }

    private void parseCommand(char terminator) {
      Matcher header = matchAtIndex(FUNCTION_HEADER);
      if (header.lookingAt()) {
        functionNames.add(header.group(1) != null ? header.group(1) : header.group(3));
        functionDepth = functionDepth < 0 ? braceDepth : functionDepth;
        index = header.end();
        return;
      }
      List<String> words = new ArrayList<>();
      while (index < source.length() && !isAtCommandEnd(words, terminator)) {
        Matcher redirection = matchAtIndex(REDIRECTION);
        if (tryConsume(" ") || tryConsume("\t") || tryConsume("\\\n")) {
          continue;
        } else if (redirection.lookingAt()) {
          index = redirection.end();
          String target = parseWord(terminator);
          if (redirection.group(1).matches("<<-?")) {
            hereDocumentDelimiters.add(target);
          }
          continue;
        }
        int startIndex = index;
        String word = parseWord(terminator);
        // An operator inside "[[ ]]" is no word.
        index = Math.max(index, startIndex + 1);
        if (words.isEmpty() && applyKeyword(word)) {
          return;
        }
        if (!(tryAssign(word) && words.isEmpty())) {
          words.add(word);
        }
        if (words.size() == 3 && words.getFirst().equals("case")) {
          skipCasePattern();
          return;
        }
      }
      if (!words.isEmpty()) {
        commands.add(new Command(List.copyOf(words), loopDepth > 0 || functionDepth >= 0));
      }
      if (!words.isEmpty() && List.of("for", "select").contains(words.getFirst())) {
        loopDepth++;
      }
    }

    private boolean isAtCommandEnd(List<String> words, char terminator) {
      boolean inTest = !words.isEmpty() && words.getFirst().equals("[[") && !words.contains("]]");
      char next = source.charAt(index);
      return !inTest && (next == terminator || "\n;&|()#".indexOf(next) >= 0);
    }

    private boolean applyKeyword(String word) {
      switch (word) {
        case "while", "until" -> loopDepth++;
        case "done" -> loopDepth = Math.max(0, loopDepth - 1);
        case "{" -> braceDepth++;
        case "}" -> functionDepth = --braceDepth <= functionDepth ? -1 : functionDepth;
        default -> {
          return PREFIX_KEYWORDS.contains(word);
        }
      }
      return true;
    }

    private boolean tryAssign(String word) {
      Matcher assignment = ASSIGNMENT.matcher(word);
      if (!assignment.matches()) {
        return false;
      }
      variables.merge(assignment.group(1), assignment.group(2), (_, _) -> "$");
      return true;
    }

    /** A substitution appears in the result as {@code $}, which no expansion removes. */
    private String parseWord(char terminator) {
      var word = new StringBuilder();
      boolean quoted = false;
      while (index < source.length()) {
        char next = source.charAt(index);
        if (!quoted && (next == terminator || " \t\n;&|()<>".indexOf(next) >= 0)) {
          break;
        } else if (tryConsume("\"")) {
          quoted = !quoted;
        } else if (!quoted && tryConsume("'")) {
          word.append(skipTo("'"));
          tryConsume("'");
        } else if (tryParseSubstitution()) {
          word.append("$ ");
        } else {
          index += next == '\\' && index + 1 < source.length() ? 1 : 0;
          word.append(source.charAt(index++));
        }
      }
      return word.toString();
    }

    private boolean tryParseSubstitution() {
      if (tryConsume("$((")) {
        parseArithmetic();
      } else if (tryConsume("$(")) {
        parseList(')');
      } else if (tryConsume("`")) {
        parseList('`');
      } else {
        return false;
      }
      return true;
    }

    private void parseArithmetic() {
      int openCount = 2;
      while (openCount > 0 && index < source.length()) {
        if (source.startsWith("$((", index) || !tryParseSubstitution()) {
          char next = source.charAt(index++);
          openCount += next == '(' ? 1 : next == ')' ? -1 : 0;
        }
      }
    }

    private void skipCasePattern() {
      while (index < source.length() && Character.isWhitespace(source.charAt(index))) {
        index++;
      }
      if (!tryConsume("esac")) {
        skipTo(")");
        tryConsume(")");
      }
    }

    private void skipHereDocuments() {
      while (!hereDocumentDelimiters.isEmpty() && index < source.length()) {
        if (skipTo("\n").strip().equals(hereDocumentDelimiters.getFirst())) {
          hereDocumentDelimiters.removeFirst();
        }
        tryConsume("\n");
      }
    }

    /** Returns the text before the next {@code delimiter}, or the rest of the script. */
    private String skipTo(String delimiter) {
      int startIndex = index;
      int delimiterIndex = source.indexOf(delimiter, index);
      index = delimiterIndex < 0 ? source.length() : delimiterIndex;
      return source.substring(startIndex, index);
    }

    private boolean tryConsume(String token) {
      boolean found = source.startsWith(token, index);
      index += found ? token.length() : 0;
      return found;
    }

    private Matcher matchAtIndex(Pattern pattern) {
      return pattern.matcher(source).region(index, source.length());
    }
  }
}
