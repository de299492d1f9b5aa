package dev.freezeframe.cli.debugger;

import dev.freezeframe.cli.command.CommandDispatcher;
import dev.freezeframe.cli.command.CommandException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;

/** The text after a command's name. */
record PromptArguments(String text, String usage) {
  List<String> requireWords(int minCount, int maxCount) {
    List<String> words = ShellWords.splitWords(text);
    if (words.size() < minCount || words.size() > maxCount) {
      throw createUsageError();
    }
    return words;
  }

  Optional<String> findOnlyWord() {
    return requireWords(0, 1).stream().findFirst();
  }

  int parseNumber(String word) {
    if (!word.matches("\\d{1,9}")) {
      throw createUsageError();
    }
    return Integer.parseInt(word);
  }

  /**
   * Sets the picocli options of {@code options} and returns the one other word, if there is one.
   */
  Optional<String> parseOptions(Object options) {
    CommandLine parser =
        new CommandLine(options).setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
    parser.registerConverter(Duration.class, CommandDispatcher::convertDuration);
    parser
        .getCommandSpec()
        .addPositional(
            CommandLine.Model.PositionalParamSpec.builder()
                .index("0")
                .arity("0..1")
                .type(String.class)
                .build());
    return Optional.ofNullable(
        parser
            .parseArgs(ShellWords.splitWords(text).toArray(String[]::new))
            .matchedPositionalValue(0, null));
  }

  CommandException createUsageError() {
    return CommandException.forInvalidInput("usage: " + usage);
  }
}
