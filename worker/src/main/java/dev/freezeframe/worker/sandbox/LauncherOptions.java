package dev.freezeframe.worker.sandbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The configuration of a {@link SandboxLauncher}.
 *
 * @param dataDirectory the worker's data directory; the launcher owns its {@code launcher} child
 * @param hiddenPaths existing files and directories that appear empty to tasks in namespaces
 * @param cgroupDirectory a delegated cgroup v2 directory, for threads that cannot be traced
 * @param mode whether sandboxes use namespaces
 */
public record LauncherOptions(
    Path dataDirectory, HiddenPaths hiddenPaths, Optional<Path> cgroupDirectory, SandboxMode mode) {
  /** Is asked anew for each sandbox. */
  @FunctionalInterface
  public interface HiddenPaths {
    List<Path> listPaths() throws IOException;
  }
}
