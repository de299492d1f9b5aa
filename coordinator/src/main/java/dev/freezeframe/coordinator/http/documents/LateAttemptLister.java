package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.task.TaskInfo.LateAttempt;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.TaskState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the moves and duplicates in a task's history. */
final class LateAttemptLister {
  private LateAttemptLister() {}

  /** Returns null if there are none. */
  static @Nullable List<LateAttempt> listLateAttempts(TaskState state) {
    List<AttemptState> attempts = new ArrayList<>(state.getEarlierList());
    attempts.add(state.getCurrent());
    List<LateAttempt> lateAttempts = new ArrayList<>();
    for (int index = 0; index < attempts.size(); index++) {
      AttemptState attempt = attempts.get(index);
      int number = attempt.getNumber();
      String worker = attempt.getWorker().getWorker();
      if (attempt.getWasDuplicated()) {
        // A discarded duplicate leaves a gap in the numbers.
        boolean isReplaced =
            index + 1 < attempts.size() && attempts.get(index + 1).getNumber() == number + 1;
        lateAttempts.add(
            new LateAttempt(
                number,
                isReplaced ? LateAttempt.Outcome.REPLACED : LateAttempt.Outcome.DUPLICATED,
                worker));
      } else if (attempt.getSupersessionCause() == AttemptState.SupersessionCause.MOVED) {
        lateAttempts.add(new LateAttempt(number, LateAttempt.Outcome.MOVED, worker));
      }
    }
    return lateAttempts.isEmpty() ? null : lateAttempts;
  }
}
