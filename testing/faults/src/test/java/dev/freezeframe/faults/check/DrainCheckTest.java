package dev.freezeframe.faults.check;

import static dev.freezeframe.faults.check.Promise.DRAIN;

import dev.freezeframe.api.cluster.DrainStatus;
import dev.freezeframe.faults.history.Event.DiskLoss;
import dev.freezeframe.faults.history.Event.Drain;
import dev.freezeframe.faults.history.Interval;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class DrainCheckTest extends SampleHistoryFixture {
  @Test
  void acceptsIdleMachineWhoseArtifactsHaveTwoOtherCopies() throws IOException {
    putDrain(DrainStatus.State.DRAINED, 3900);
    history.putHolders(3500, "machine-1", "machine-2", "machine-3");
    expectNoViolation();
  }

  @Test
  void detectsArtifactThatNeedsDrainedMachine() throws IOException {
    putDrain(DrainStatus.State.DRAINED, 3900);
    history.putHolders(3500, "machine-1", "machine-2");
    expectViolation(DRAIN, "the artifact of source#1 was only on");
  }

  @Test
  void detectsDrainThatCountedCopyOnLostDisk() throws IOException {
    putDrain(DrainStatus.State.DRAINED, 3900);
    history.events.put("loss", new DiskLoss("machine-3", new Interval(2600, 2700)));
    history.putHolders(3500, "machine-1", "machine-2");
    expectViolation(DRAIN, "the artifact of source#1 was only on");
  }

  @Test
  void detectsTaskOnDrainedMachine() throws IOException {
    putDrain(DrainStatus.State.DRAINED, 4500);
    expectViolation(DRAIN, "source#2 was live on machine-1");
  }

  @Test
  void detectsDrainThatNeverCompletes() throws IOException {
    putDrain(DrainStatus.State.DRAINING, 3900);
    expectViolation(DRAIN, "the drain ended as DRAINING");
  }

  @Test
  void detectsDrainThatEndsWithoutUndo() throws IOException {
    putDrain(DrainStatus.State.ACTIVE, 3900);
    expectViolation(DRAIN, "the drain ended as ACTIVE");
  }

  private void putDrain(DrainStatus.State state, long undoMs) {
    history.events.put("drain", new Drain("machine-1", state, 3200, new Interval(3300, undoMs)));
  }
}
