package dev.freezeframe.cli.debugger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PromptSyntaxTest {
  private final CommandTable commands =
      new CommandTable(
          List.of(
              PromptCommand.of("continue, c", "[&]", "", _ -> {}),
              PromptCommand.of("step, s", "[TASK]", "", _ -> {}),
              PromptCommand.of("status", "", "", _ -> {}),
              PromptCommand.of("info tasks", "[GLOB] [--state S] [--sort KEY]", "", _ -> {})));
  private final CommandCompleter completer =
      new CommandCompleter(commands, _ -> List.of("link/app"));

  @ParameterizedTest
  @CsvSource({
    "c&, continue, &",
    "cont, continue, ''",
    "s a b, step, a b",
    "i ta  l*, info tasks, l*"
  })
  void findsCommandByAliasOrPrefix(String line, String expectedName, String expectedArguments) {
    CommandTable.Invocation invocation = commands.parseLine(line);

    assertThat(invocation.command().names()).startsWith(expectedName);
    assertThat(invocation.argumentText()).isEqualTo(expectedArguments);
  }

  @Test
  void refusesAmbiguousAndUnknownCommands() {
    assertThatThrownBy(() -> commands.parseLine("st")).hasMessageEndingWith("step, status");
    assertThatThrownBy(() -> commands.parseLine("jump")).hasMessageStartingWith("unknown command");
  }

  @ParameterizedTest
  @CsvSource({
    "in, info",
    "'info ', tasks",
    "s li, link/app",
    "info tasks --so, --sort",
    "info tasks --state fr, frozen"
  })
  void completesLastWord(String line, String expected) {
    assertThat(completer.completeWord(List.of(line.split(" ", -1)))).containsExactly(expected);
  }

  @Test
  void splitsWordsLikeShell() {
    assertThat(ShellWords.splitWords("--env LIBS=\"-lm -lz\"  'a \\n \"b\"' c\\ d \"\\\"\\n\" ''"))
        .containsExactly("--env", "LIBS=-lm -lz", "a \\n \"b\"", "c d", "\"\\n", "");
    assertThatThrownBy(() -> ShellWords.splitWords("a'b")).hasMessageStartingWith("unclosed quote");
  }
}
