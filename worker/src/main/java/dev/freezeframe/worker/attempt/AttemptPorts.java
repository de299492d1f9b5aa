package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.AttemptId;

/**
 * Everything that one attempt does to the outside world.
 *
 * <p>The methods of both ports are called on the control thread and must not block. Callbacks and
 * listeners may be invoked on any thread, also before the call returns.
 */
public record AttemptPorts(TaskExecution execution, TaskEndpoint endpoint) {
  /** Creates the ports of a newly assigned attempt, without doing I/O. */
  public interface Factory {
    AttemptPorts createPorts(
        AttemptId attempt,
        TaskExecution.Listener executionListener,
        TaskEndpoint.Listener endpointListener);
  }
}
