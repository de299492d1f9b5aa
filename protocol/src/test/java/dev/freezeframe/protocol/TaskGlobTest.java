package dev.freezeframe.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskGlobTest {
  @ParameterizedTest
  @CsvSource({
    "link/app, link/app, true",
    "link/*, link/lib/core, true",
    "*, a, true",
    "a*, a, true",
    "*.o, main.obj, false",
    "link/?, link/😀, true",
    "link/?, link/, false",
    "Link/*, link/app, false",
    "a.c, abc, false",
    "[a], [a], true",
    "*a*b, aXbYb, true"
  })
  void matchesWholeTaskNames(String glob, String taskName, boolean expected) {
    assertThat(TaskGlob.matches(glob, taskName)).isEqualTo(expected);
  }
}
