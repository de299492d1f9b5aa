package dev.freezeframe.ninja.plan;

import dev.freezeframe.ninja.manifest.BuildEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The paths that many independent tasks write, and that no task needs from another. */
public final class ScratchGlobs {
  private static final String PYTHON_CACHE = "__pycache__";

  private ScratchGlobs() {}

  public static List<String> listGlobs(List<BuildEdge> edges, boolean runsTests) {
    List<String> globs = new ArrayList<>();
    if (runsTests) {
      // The rest of "Testing" may be the build directory of a source directory with that name.
      globs.add("Testing/Temporary");
      globs.add("meson-logs/testlog*");
    }
    if (edges.parallelStream().noneMatch(ScratchGlobs::compilesPython)) {
      globs.add("{,**/}" + PYTHON_CACHE);
    }
    return globs;
  }

  private static boolean compilesPython(BuildEdge edge) {
    if (edge.isPhony()) {
      return false;
    }
    String command = edge.statement().getCommand();
    return Stream.of("compileall", "py_compile").anyMatch(command::contains)
        || edge.outputs().stream().anyMatch(output -> output.contains(PYTHON_CACHE));
  }
}
