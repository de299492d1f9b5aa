package dev.freezeframe.worker.disturbance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ShellCommandsTest {
  /** A command that can be repeated has the suffix {@code *}. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '~',
      textBlock =
          """
          : && c++ -o 'a;b' "c|d" 2>&1 >log && : => : c++ :
          A=1 first | second & (third; fourth) # fifth => first second third fourth
          end=$(($(now) + 12)); echo "`first $(second)`" => now second first echo
          until first; do second; done; third => first* second* third
          for name in $(first); do second; done; third => first for second* third
          run() { first; }; run => first* run
          case $1 in a|b) first ;; *) second ;; esac; third => first second third
          if [[ a < b && c ]]; then first; fi; ((a > 1)) => [[ first
          first <<'END'\\nsecond\\nEND\\nthird => first third
          """)
  void listsCommands(String script, String expectedNames) {
    assertThat(
            ShellCommands.parseScript(script.replace("\\n", "\n")).commands().stream()
                .map(command -> command.words().getFirst() + (command.repeatable() ? "*" : ""))
                .collect(joining(" ")))
        .isEqualTo(expectedNames);
  }

  @Test
  void parsesMalformedScripts() {
    String[] tokens = "( ) $( $(( ` ' \" \\ \n # ; ;; << < & | [[ case a = { } f()".split(" ", -1);
    var random = new Random(1);
    for (int index = 0; index < 2000; index++) {
      String script =
          random
              .ints(20, 0, 2 * tokens.length)
              .mapToObj(token -> token < tokens.length ? tokens[token] : " ")
              .collect(joining());
      assertThat(ShellCommands.parseScript(script).commands())
          .noneMatch(command -> command.words().isEmpty());
    }
  }
}
