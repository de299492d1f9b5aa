package dev.freezeframe.coordinator.inspection;

import dev.freezeframe.coordinator.epoch.Acknowledgements;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.PartCopy;
import dev.freezeframe.protocol.TaskState;
import java.util.Optional;

/** The parts and messages of a run's current cut that came with its acknowledgements. */
public final class LeaderCopies {
  private final RunView run;
  private final Acknowledgements acknowledgements;
  private final PartValidity validity;

  public LeaderCopies(RunView run, Acknowledgements acknowledgements) {
    this.run = run;
    this.acknowledgements = acknowledgements;
    this.validity = new PartValidity(run);
  }

  PartValidity getValidity() {
    return validity;
  }

  Optional<CutPart> findPart(int task, PartFetcher.Detail detail) {
    return findCopy(task)
        .filter(copy -> detail == PartFetcher.Detail.COUNTERS || !copy.getOmitsVariables())
        .map(
            copy ->
                copy.getPart().toBuilder()
                    .setAttempt(run.getCurrentAttempt(task))
                    .setEpoch(run.header().getEpoch())
                    .setIsCopy(true)
                    .build());
  }

  /** Returns the last messages of the channel, if its sender's acknowledgement has any. */
  Optional<PartCopy.LogTail> findTail(int sender, int receiver) {
    return findCopy(sender).stream()
        .flatMap(copy -> copy.getTailsList().stream())
        .filter(tail -> tail.getReceiver() == receiver)
        .findFirst();
  }

  public Optional<PartCopy> findCopy(int task) {
    return run.tasks().get(task).getPhase() == TaskState.Phase.ASSIGNED && !RunCut.isLive(run)
        ? acknowledgements.findPartCopy(
            run.getCurrentAttempt(task), validity.getMinEpoch(task), run.header().getEpoch())
        : Optional.empty();
  }
}
