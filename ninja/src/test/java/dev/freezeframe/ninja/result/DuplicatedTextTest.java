package dev.freezeframe.ninja.result;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DuplicatedTextTest {
  private static final String SOURCE =
      """
      #include <a.h>
      #include <b.h>

      int f(void) {
        return 1;
      }

      int g(void) {
        return 1;
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(?m)^(?=.)|patched-",
        "\\A|'#include <c.h>\n'",
        "#include <a.h>\\n|'$0#include <c.h>\n'",
        "#include <b.h>|'#include <c.h>\n\n#include <d.h>\n$0'",
        "return 1|$0 + 10",
        "int|static $0",
        "(?s)\\A.*\\z|'#ifndef A\n$0#endif\n'",
        "\\z|'int h(void);\n'"
      })
  void recognizesOnlyTheSecondApplicationOfAPatch(String pattern, String replacement) {
    String once = SOURCE.replaceAll(pattern, replacement);
    String twice = once.replaceAll(pattern, replacement);

    assertThat(new DuplicatedText(SOURCE, once).explainsAnyHunk()).isFalse();
    assertThat(new DuplicatedText(once, twice).explainsWholeChange()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "count 10|count 1010",
        "version 1.1|version 1.1.1",
        "'{0x00, 0x01}'|'{0x00, 0x00, 0x01}'",
        "'{\n  a\n}'|'{\n\n    a\n}'",
        "adress|address",
        "'a.c\nend\n'|'a.c\nb.c\nend\n'",
        "'same\nsame\n'|'same\n'",
        "same|same"
      })
  void ignoresTheChangesOfCountersFormattersAndGenerators(String before, String after) {
    assertThat(new DuplicatedText(before, after).explainsWholeChange()).isFalse();
    assertThat(new DuplicatedText(before, after).explainsAnyHunk()).isFalse();
  }

  @Test
  void findsADuplicatedHunkAmongOtherChanges() {
    var text = new DuplicatedText("old\nanchor\nadded\nend\n", "new\nanchor\nadded\nadded\nend\n");

    assertThat(text.explainsWholeChange()).isFalse();
    assertThat(text.explainsAnyHunk()).isTrue();
  }

  @Test
  @Timeout(60)
  void periodicTextTakesLinearTime() {
    String run = "a".repeat(1 << 20);

    assertThat(new DuplicatedText(run + "b", run + run + "c").explainsWholeChange()).isFalse();
    assertThat(new DuplicatedText(run + "bb", run + "c" + run).explainsWholeChange()).isFalse();
  }
}
