package dev.freezeframe.ninja.plan;

import java.util.List;

/** The paths that many independent tasks write, and that no task needs from another. */
public final class ScratchGlobs {
  private ScratchGlobs() {}

  public static List<String> listGlobs(boolean runsTests) {
    // A test can leave files for another one beside those of CTest.
    return runsTests
        ? List.of(
            "Testing/Temporary/LastTest*",
            "Testing/Temporary/CTestCostData.txt*",
            "Testing/Temporary/CTestCheckpoint.txt",
            "meson-logs/testlog*")
        : List.of();
  }
}
