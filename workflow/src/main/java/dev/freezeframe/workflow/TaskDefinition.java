package dev.freezeframe.workflow;

import dev.freezeframe.protocol.TaskPlan;
import java.util.List;

/**
 * A task as its file declares it.
 *
 * @param plan everything that does not refer to another task or to a file
 */
record TaskDefinition(
    TaskPlan plan, List<Node.Scalar> inputs, List<Node.Scalar> needs, List<Node.Scalar> sendsTo) {}
