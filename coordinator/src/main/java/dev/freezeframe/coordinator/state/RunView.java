package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.util.List;

/**
 * The replicated state of one run at one instant. It is immutable and cheap to take.
 *
 * @param tasks by task index
 * @param history one event for each epoch, in order
 */
public record RunView(
    RunHeader header, TaskGraph graph, List<TaskState> tasks, List<EpochEvent> history) {
  public AttemptId getCurrentAttempt(int task) {
    return Identifiers.createAttemptId(
        header.getId(), task, tasks.get(task).getCurrent().getNumber());
  }

  public EpochEvent getEvent(long epoch) {
    return history.get(Math.toIntExact(epoch - history.getFirst().getEpoch()));
  }
}
