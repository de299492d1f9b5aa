package dev.freezeframe.ninja.manifest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The canonical paths of a build statement, as written: relative to the build directory, or
 * absolute.
 */
public record EdgePaths(
    List<String> explicitOutputs,
    List<String> implicitOutputs,
    List<String> explicitInputs,
    List<String> implicitInputs,
    List<String> orderOnlyInputs,
    List<String> validations) {
  public List<String> listOutputs() {
    return concatenatePaths(explicitOutputs, implicitOutputs);
  }

  /** Returns the explicit and implicit inputs. */
  public List<String> listInputs() {
    return concatenatePaths(explicitInputs, implicitInputs);
  }

  static List<String> concatenatePaths(List<String> first, List<String> second) {
    if (second.isEmpty()) {
      return first;
    }
    List<String> paths = new ArrayList<>(first);
    paths.addAll(second);
    return Collections.unmodifiableList(paths);
  }
}
