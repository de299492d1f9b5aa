package dev.freezeframe.ninja.plan;

import java.util.List;

/** The paths that many independent tasks write, and that no task needs from another. */
public final class ScratchGlobs {
  private ScratchGlobs() {}

  public static List<String> listGlobs(boolean runsTests) {
    // The rest of "Testing" may be the build directory of a source directory with that name.
    return runsTests ? List.of("Testing/Temporary", "meson-logs/testlog*") : List.of();
  }
}
