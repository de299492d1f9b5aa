package dev.freezeframe.ninja.manifest;

import java.util.List;
import java.util.Optional;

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
    List<String> validations,
    Optional<String> dyndep) {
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

  public boolean isGenerator() {
    return !statement.expandVariable("generator").isEmpty();
  }

  public boolean hasDepfile() {
    return !statement.expandPathVariable("depfile").isEmpty();
  }

  /** Returns this edge with more order-only inputs, such as those that its depfile has listed. */
  BuildEdge withDiscoveredInputs(List<String> discoveredInputs) {
    if (discoveredInputs.isEmpty()) {
      return this;
    }
    List<String> allInputs = EdgePaths.concatenatePaths(orderOnlyInputs, discoveredInputs);
    return new BuildEdge(index, statement, outputs, inputs, allInputs, validations, dyndep);
  }

  /** Returns the inputs of all kinds, whose producers must finish first. */
  public List<String> listPrerequisites() {
    return EdgePaths.concatenatePaths(inputs, orderOnlyInputs);
  }
}
