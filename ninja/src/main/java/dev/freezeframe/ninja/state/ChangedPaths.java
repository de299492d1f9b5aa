package dev.freezeframe.ninja.state;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Tells which paths can have another answer after some paths have changed. Immutable. */
public final class ChangedPaths {
  private final Set<String> paths;
  private final Set<String> directories = new HashSet<>();

  /** Spares {@link #mayAffect} from copying and hashing most prefixes of a path. */
  private final BitSet pathLengths = new BitSet();

  /** {@code paths} are absolute and normalized. */
  public ChangedPaths(Collection<String> paths) {
    this.paths = new HashSet<>(paths);
    for (String path : paths) {
      pathLengths.set(path.length());
      int end = path.lastIndexOf('/');
      while (end > 0 && directories.add(path.substring(0, end))) {
        end = path.lastIndexOf('/', end - 1);
      }
    }
  }

  /** Returns whether {@code path} is at, above or below a changed path. */
  boolean mayAffect(String path) {
    for (int end = pathLengths.previousSetBit(path.length());
        end > 0;
        end = pathLengths.previousSetBit(end - 1)) {
      if ((end == path.length() || path.charAt(end) == '/')
          && paths.contains(path.substring(0, end))) {
        return true;
      }
    }
    return directories.contains(path);
  }
}
