package dev.freezeframe.worker.channel.endpoint;

import dev.freezeframe.protocol.CutPart;
import java.util.Map;

/**
 * A part without its attempt, epoch and processes. The variables are added outside the worker's
 * lock, since a task can have 500,000. Thread-safe.
 */
public final class PartSnapshot {
  private final CutPart withoutVariables;
  private final Map<String, String> variables;
  private final long variableBytes;

  PartSnapshot(CutPart withoutVariables, Variables variables) {
    this.withoutVariables = withoutVariables;
    this.variables = variables.getValues();
    this.variableBytes = variables.estimateSerializedBytes();
  }

  public CutPart buildPart() {
    return variables.isEmpty()
        ? withoutVariables
        : withoutVariables.toBuilder()
            .setEndpoint(withoutVariables.getEndpoint().toBuilder().putAllVariables(variables))
            .build();
  }

  CutPart getPartWithoutVariables() {
    return withoutVariables;
  }

  long getVariableBytes() {
    return variableBytes;
  }
}
