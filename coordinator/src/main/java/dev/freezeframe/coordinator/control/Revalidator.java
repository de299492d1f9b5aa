package dev.freezeframe.coordinator.control;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reaches verdicts, for which it reads observations and files. */
@FunctionalInterface
public interface Revalidator {
  /** Tasks of {@code run} whose verdicts are due, and the registered workers. */
  record Request(RunView run, List<Integer> tasks, Map<WorkerId, WorkerState> workers) {}

  /**
   * Calls back once, on any thread, and must not block. A task without a verdict is requested again
   * later. There is one request at a time for each run.
   */
  void reachVerdicts(Request request, Consumer<List<Verdict>> onReached);
}
