package dev.freezeframe.worker.overlay;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes Git work on a copy of a work tree. Its index caches the inode number, owner and ctime of
 * each file, of which a layer has other ones.
 */
final class GitRepositories {
  /** In the format in which {@code git -c} passes its options to child processes. */
  private static final String CONFIGURATION = "'core.checkStat=minimal' 'core.trustctime=false'";

  private GitRepositories() {}

  /**
   * Returns an environment in which Git compares only sizes and modification times, which layers
   * preserve.
   */
  static Map<String, String> configureGit(Map<String, String> environment) {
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
    String name = path.substring(path.lastIndexOf('/') + 1);
    String directory = change.path().substring(0, change.path().length() - name.length());
    // A refresh of a split index also touches, writes and deletes its shared parts.
    if (name.equals("index") || name.startsWith(GitIndex.SHARED_INDEX_PREFIX)) {
      return GitIndex.stageSameContent(
          file -> upper.findOriginal(directory + file),
          file -> upper.findCurrent(directory + file));
    }
    return change.file().isPresent() && path.endsWith(".lock") && path.contains("/.git/");
  }
}
