package dev.freezeframe.worker.time;

import dev.freezeframe.worker.disturbance.Disturbance;
import java.io.IOException;
import java.util.function.Consumer;

/** Reports the ways in which a task can notice its stops despite virtual time. Thread-safe. */
final class Leaks {
  private volatile Consumer<Disturbance> listener = _ -> {};

  void setListener(Consumer<Disturbance> newListener) {
    listener = newListener;
  }

  void report(String description, boolean affectsSuccess) {
    listener.accept(new Disturbance(description, affectsSuccess));
  }

  /** The task can have seen a stop or a timeout, after which it may wait forever. */
  void reportVisibleStop(String description) {
    listener.accept(new Disturbance(description, /* affectsSuccess= */ true, /* mayHang= */ true));
  }

  /** The attempt's result does not count. */
  void reportLeak(String description) {
    report(description, /* affectsSuccess= */ true);
  }

  /** {@code predicate} continues a sentence whose subject is the process of {@code threadId}. */
  void reportLeak(int threadId, String predicate) {
    reportLeak(TaskAccess.describeProcess(threadId) + " " + predicate);
  }

  /** The attempt's result counts only if it is a success. */
  void reportPossibleFailure(int threadId, String predicate) {
    report(TaskAccess.describeProcess(threadId) + " " + predicate, /* affectsSuccess= */ false);
  }

  /** A thread that has been killed observes nothing. */
  void reportFailure(int threadId, IOException failure) {
    if (!TaskAccess.hasExited(threadId)) {
      reportLeak(describeFailure(threadId, failure));
    }
  }

  static String describeFailure(int threadId, IOException failure) {
    return "the clocks of %s cannot be stopped: %s"
        .formatted(TaskAccess.describeProcess(threadId), failure.getMessage());
  }
}
