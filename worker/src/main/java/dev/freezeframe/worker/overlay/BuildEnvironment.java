package dev.freezeframe.worker.overlay;

import dev.freezeframe.worker.sandbox.SandboxLauncher;
import java.util.HashMap;
import java.util.Map;

/** The variables that the tasks of a Ninja build get besides their own. */
public final class BuildEnvironment {
  private BuildEnvironment() {}

  public static Map<String, String> addVariables(Map<String, String> environment) {
    Map<String, String> extended = new HashMap<>(GitRepositories.configureGit(environment));
    // All importers of a module would write its cache, and would be ordered as conflicting writers.
    // It does not affect compileall and py_compile.
    extended.putIfAbsent("PYTHONDONTWRITEBYTECODE", "1");
    // A shared server would read and write the files of the task that has started it.
    extended.putIfAbsent(
        "SCCACHE_SERVER_UDS",
        SandboxLauncher.WORKING_DIRECTORY.resolve("sccache.socket").toString());
    return extended;
  }
}
