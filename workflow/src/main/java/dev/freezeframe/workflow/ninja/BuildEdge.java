package dev.freezeframe.workflow.ninja;

import java.util.List;

/**
 * An edge whose paths are distinct and in the form of {@link NinjaPaths#unifyPath}.
 *
 * @param index the edge's position in the manifest
 * @param inputs the explicit and implicit inputs
 */
public record BuildEdge(
    int index,
    NinjaEdge statement,
    List<String> outputs,
    List<String> inputs,
    List<String> orderOnlyInputs,
    List<String> validations) {
  /** Returns the first output, which is also the ID of the edge's task. */
  public String getName() {
    return outputs.getFirst();
  }

  public boolean isPhony() {
    return statement.isPhony();
  }

  public boolean hasRestat() {
    return !isPhony() && !statement.expandVariable("restat").isEmpty();
  }

  /** Returns this edge with the inputs that its depfile has listed. */
  public BuildEdge withDiscoveredInputs(List<String> discoveredInputs) {
    List<String> allInputs = EdgePaths.concatenatePaths(inputs, discoveredInputs);
    return new BuildEdge(index, statement, outputs, allInputs, orderOnlyInputs, validations);
  }

  /** Returns the inputs of all kinds, whose producers must finish first. */
  public List<String> listPrerequisites() {
    return EdgePaths.concatenatePaths(inputs, orderOnlyInputs);
  }
}
