package dev.freezeframe.action;

import dev.freezeframe.protocol.TaskGlob;
import java.util.List;

/** Selects the outputs of a Ninja build that a client downloads, by their paths in the plan. */
public record OutputGlobs(List<String> globs) {
  /** Returns whether a glob matches {@code path} or one of its parent directories. */
  public boolean selectsPath(String path) {
    return globs.stream()
        .anyMatch(glob -> TaskGlob.matches(glob, path) || TaskGlob.matches(glob + "/*", path));
  }
}
