package dev.freezeframe.ninja.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;

/** The depfiles that GCC and Clang write. */
class DepfileParserTest {
  @Test
  void readsContinuationsAndPhonyRules() {
    assertThat(
            DepfileParser.parseInputs(
                "a.o b.o:\\\n a.c \\\r\n\t/usr/x.h\n\n/usr/x.h:\nc.o : a.c y.h"))
        .containsExactly("a.c", "/usr/x.h", "y.h");
  }

  @Test
  void decodesEscapes() {
    assertThat(DepfileParser.parseInputs("o\\:1: a\\ b c\\#d e$$f g\\h i:j k\\\\ l"))
        .containsExactly("a b", "c#d", "e$f", "g\\h", "i:j", "k\\", "l");
  }

  @Test
  void refusesALineWithoutColon() {
    assertThatThrownBy(() -> DepfileParser.parseInputs("a.o a.c\n"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void arbitraryTextIsParsedOrRefused() {
    Random random = new Random(1);
    String alphabet = "a:\\ \n\r$#";
    for (int count = 0; count < 20_000; count++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(12), 0, alphabet.length())
          .forEach(index -> text.append(alphabet.charAt(index)));
      try {
        assertThat(DepfileParser.parseInputs(text.toString())).doesNotContain("");
      } catch (IllegalArgumentException e) {
        assertThat(e).hasMessageContaining("has no \":\"");
      }
    }
  }
}
