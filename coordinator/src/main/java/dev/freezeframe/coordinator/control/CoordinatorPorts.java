package dev.freezeframe.coordinator.control;

import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerId;
import java.util.List;
import java.util.function.Consumer;

/**
 * The effects of a {@link Coordinator}. All methods are called on the control thread and must not
 * block.
 */
public interface CoordinatorPorts {
  /**
   * Appends to the Raft log if this replica still leads in {@code batch.getTerm()}. Batches commit
   * in the order proposed. If one is dropped, leadership must end.
   */
  void proposeBatch(RecordBatch batch);

  /**
   * Confirms with a quorum, in an exchange that begins after this call, that this replica leads.
   * Calls back once on the control thread: with true after every entry committed before the call
   * has been applied, or with false if that could not be confirmed.
   */
  void confirmLeadership(Consumer<Boolean> onResult);

  /** Sends over the worker's control connection, or drops the frame if there is none. */
  void sendToWorker(WorkerId worker, CoordinatorFrame frame);

  /** See {@link Revalidator#reachVerdicts}. */
  void reachVerdicts(Revalidator.Request request, Consumer<List<Verdict>> onReached);

  /**
   * Runs a long computation, on another thread if there is one. An exception must stop the node.
   */
  default void executeInBackground(Runnable computation) {
    computation.run();
  }

  /** Returns the wall-clock time, which is only ever displayed. */
  long getWallTimeMs();
}
