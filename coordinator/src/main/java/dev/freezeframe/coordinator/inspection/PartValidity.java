package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.EpochEvent;
import java.util.HashMap;
import java.util.Map;

/**
 * Which recorded parts are those of a run's current cut. A task executes no call from the start of
 * a pause until its own step or the resume, so its part stays the same through the epochs of
 * restarts and of other tasks' steps.
 */
final class PartValidity {
  private final long firstEpoch;
  private final Map<Integer, Long> lastStepEpochs = new HashMap<>();

  PartValidity(RunView run) {
    firstEpoch =
        run.header().hasPause() ? run.header().getPause().getFirstEpoch() : run.header().getEpoch();
    run.history().reversed().stream()
        .takeWhile(event -> event.getEpoch() >= firstEpoch)
        .filter(event -> event.getKind() == EpochEvent.Kind.STEP)
        .forEach(event -> lastStepEpochs.putIfAbsent(event.getTask(), event.getEpoch()));
  }

  /** Returns the earliest epoch whose part of {@code task} is still valid. */
  long getMinEpoch(int task) {
    Long stepEpoch = lastStepEpochs.get(task);
    return stepEpoch == null ? firstEpoch : stepEpoch + 1;
  }
}
