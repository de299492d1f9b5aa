package dev.freezeframe.ninja.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import dev.freezeframe.ninja.manifest.DyndepParser.Dyndeps;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class DyndepParserTest {
  private static final String VERSION = "ninja_dyndep_version = 1\n";

  @Test
  void returnsUnifiedPathsByOutput() {
    assertThat(
            parseDyndeps(
                """
                # generated
                ninja_dyndep_version = 1.0
                build ./a.o | a$ b.mod /p/build/c.mod: dyndep
                  restat = 1

                build b.o: dyndep | d/../c.mod ../e.mod
                """))
        .containsExactly(
            entry("a.o", new Dyndeps(List.of(), List.of("a b.mod", "c.mod"))),
            entry("b.o", new Dyndeps(List.of("c.mod", "/p/e.mod"), List.of())));
  }

  static Stream<Arguments> listInvalidFiles() {
    return Stream.of(
        Arguments.of("", "1: expected \"ninja_dyndep_version\", found the end of the file"),
        Arguments.of("build a: dyndep\n", "1: expected \"ninja_dyndep_version\", found \"build\""),
        Arguments.of("ninja_dyndep_version = 1.1\n", "1: ninja_dyndep_version is \"1.1\""),
        Arguments.of(VERSION + "build a b: dyndep\n", "2: expected one explicit output, found 2"),
        Arguments.of(VERSION + "build a: cc\n", "2: expected \"dyndep\", found \"cc\""),
        Arguments.of(VERSION + "build a: dyndep b\n", "2: expected the end of the line"),
        Arguments.of(VERSION + "build a: dyndep || b\n", "2: expected the end of the line"),
        Arguments.of(VERSION + "build a: dyndep\n  pool = p\n", "3: expected \"restat\""),
        Arguments.of(VERSION + "build a: dyndep\nbuild ./a: dyndep\n", "3: \"a\" has more than"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidFiles")
  void namesFileLineAndCause(String text, String expectedError) {
    assertThatThrownBy(() -> parseDyndeps(text))
        .isInstanceOf(InvalidWorkflowException.class)
        .hasMessageStartingWith("/p/build/x.dd:" + expectedError);
  }

  private static Map<String, Dyndeps> parseDyndeps(String text) {
    return DyndepParser.parseDyndeps("/p/build", "x.dd", text);
  }
}
