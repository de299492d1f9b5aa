package dev.freezeframe.worker.disturbance;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds the commands that a Python script starts, and translates them to shell scripts. */
final class PythonCommands {
  /** No expansion resolves this word, so it stands for any program or argument. */
  private static final String UNKNOWN_WORD = "$";

  private static final String LITERAL = "(?:\"[^\"\\\\\\n]*+\"|'[^'\\\\\\n]*+')";
  private static final Pattern LITERAL_PATTERN = Pattern.compile(LITERAL);

  /**
   * Group 1 is a command line. Group 2 is the literals with which an argument list begins, and
   * group 3 is present if no other argument follows them.
   */
  private static final Pattern PROCESS_START =
      Pattern.compile(
          """
          (?: \\b(?:os|posix)\\.(?:popen|system|exec[lv]p?e?|spawn[lv]p?e?|posix_spawnp?)
            | \\bsubprocess\\.(?:run|call|check_call|check_output|Popen|get(?:status)?output) )\\b
          (?: \\(\\s* (?: (LITERAL) (?=\\s*[,)])
                        | \\[ ((?:\\s*LITERAL\\s*(?:,|(?=]))){1,100}+) (\\s*]\\s*[,)])? ) )?
          | \\bfrom\\ +subprocess\\ +import\\b | \\b(?:os|subprocess)\\ +as\\b
          | \\bfrom\\ +os\\ +import\\b [^\\n;]{0,200} (?:popen|system|exec|spawn|[*(])
          """
              .replace("LITERAL", LITERAL),
          Pattern.COMMENTS);

  private static final MemoizedFunction<List<String>> SEARCH =
      new MemoizedFunction<>(
          source ->
              new ScriptText(source)
                  .listMatches(PROCESS_START)
                  .map(PythonCommands::translateCommand)
                  .distinct()
                  .toList());

  private PythonCommands() {}

  static List<String> listCommands(String source) {
    return SEARCH.apply(source);
  }

  private static String translateCommand(MatchResult start) {
    if (start.group(1) != null) {
      return removeQuotes(start.group(1));
    } else if (start.group(2) == null) {
      return UNKNOWN_WORD;
    }
    return LITERAL_PATTERN
        .matcher(start.group(2))
        .results()
        .map(word -> "'" + removeQuotes(word.group()).replace("'", "'\\''") + "'")
        .collect(joining(" ", "", start.group(3) != null ? "" : " " + UNKNOWN_WORD));
  }

  private static String removeQuotes(String literal) {
    return literal.substring(1, literal.length() - 1);
  }
}
