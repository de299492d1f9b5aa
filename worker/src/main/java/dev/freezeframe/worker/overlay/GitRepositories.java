package dev.freezeframe.worker.overlay;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Makes Git work on a copy of a work tree. Its index caches the inode number, owner and ctime of
 * each file, of which a layer has other ones.
 */
public final class GitRepositories {
  /** In the format in which {@code git -c} passes its options to child processes. */
  private static final String CONFIGURATION = "'core.checkStat=minimal' 'core.trustctime=false'";

  private GitRepositories() {}

  /**
   * Returns an environment in which Git compares only sizes and modification times, which layers
   * preserve.
   */
  public static Map<String, String> configureGit(Map<String, String> environment) {
    Map<String, String> configured = new HashMap<>(environment);
    configured.merge(
        "GIT_CONFIG_PARAMETERS", CONFIGURATION, (own, added) -> (added + " " + own).strip());
    return configured;
  }

  /**
   * Returns whether a change would only harm the submitter's repository: the lock file of a killed
   * command, or an index that has been refreshed with the {@code stat} data of this sandbox.
   */
  static boolean isSideEffect(UpperLayer.Change change, UpperLayer upper) throws IOException {
    String path = "/" + change.path();
    if (change.file().isEmpty()) {
      return false;
    }
    if (path.endsWith("/index")) {
      Optional<Path> original = upper.findOriginal(change.path());
      return original.isPresent() && GitIndex.stageSameContent(original.get(), change.file().get());
    }
    return path.endsWith(".lock") && path.contains("/.git/");
  }
}
