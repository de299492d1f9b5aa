package dev.freezeframe.ninja.suite;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TestLogParserTest {
  @Test
  void readsCTestResultsButNotThoseOfANestedCTest() {
    String log =
        """
        Test project /build
            Start 1: two words
         1/12 Test  #1: two words ......   Passed    0.25 sec
         2/12 Test  #2: flaky ..........***Timeout   1.00 sec
        Test project /build/inner
        1/1 Test #1: inner ...***Failed    0.00 sec
        Total Test time (real) =   0.01 sec
              Test  #2: flaky ..........   Passed    0.50 sec
         3/12 Test  #3: crash. .........***Exception: SegFault  0.00 sec
         4/12 Test  #4: off ............***Not Run (Disabled)   0.00 sec
         5/12 Test  #5: missing ........***Not Run   0.00 sec
        """;

    assertThat(describeTests(TestLogParser.parseLog(log, /* isMeson= */ false)))
        .containsExactly(
            "two words PASSED 0.25",
            "flaky FLAKY 1.5",
            "crash. FAILED 0.0",
            "off SKIPPED 0.0",
            "missing FAILED 0.0");
  }

  @Test
  void readsEachMesonResultOnce() {
    String log =
        """
        1/4 p:s / same OK              0.04s
        2/4 p:s / same FAIL            0.03s   exit status 1
        ――― ✀  ―――
        1/1 inner OK 0.01s
        ――――――――――
        3/4 p / skip   SKIP            0.03s   exit status 77
        4/4 p / known  EXPECTEDFAIL    0.02s   exit status 1

        Summary of Failures:

        2/4 p:s / same FAIL            0.03s   exit status 1
        """;

    assertThat(describeTests(TestLogParser.parseLog(log, /* isMeson= */ true)))
        .containsExactly(
            "p:s / same PASSED 0.04",
            "p:s / same FAILED 0.03",
            "p / skip SKIPPED 0.03",
            "p / known PASSED 0.02");
  }

  private static List<String> describeTests(List<TestResult> tests) {
    return tests.stream()
        .map(test -> test.name() + " " + test.getVerdict() + " " + test.sumSeconds())
        .toList();
  }
}
