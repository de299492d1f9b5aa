package dev.freezeframe.workflow.ninja;

import java.util.List;
import java.util.stream.Stream;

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
    return Stream.concat(explicitOutputs.stream(), implicitOutputs.stream()).toList();
  }

  /** Returns the explicit and implicit inputs. */
  public List<String> listInputs() {
    return Stream.concat(explicitInputs.stream(), implicitInputs.stream()).toList();
  }
}
