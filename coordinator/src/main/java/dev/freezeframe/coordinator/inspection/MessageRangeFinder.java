package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.api.inspection.MessageRange;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.AttemptId;
import java.util.List;

/** Finds the messages that a restart would replay or discard. */
@FunctionalInterface
public interface MessageRangeFinder {
  /** Returns quickly, leaving out the channels of workers that do not answer. */
  List<MessageRange> findMessageRanges(RunView run, List<AttemptId> superseded)
      throws InterruptedException;
}
