package dev.freezeframe.simulator.fleet;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.worker.attempt.CopyBudget;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.attempt.TaskEndpoint.Gate;
import java.util.Map;

/** The endpoint of a task that never calls the task API. */
public class ChannelFreeEndpoint implements TaskEndpoint {
  @Override
  public void updateSource(ChannelSource source) {}

  @Override
  public void openGate(Gate gate) {}

  @Override
  public void closeGate() {}

  @Override
  public void awaitSafepoint(Runnable onSafepoint) {
    onSafepoint.run();
  }

  @Override
  public void recordCut(Epoch epoch) {}

  @Override
  public void describeCut(Acknowledgement.Builder acknowledgement, CopyBudget budget) {}

  @Override
  public Map<String, String> getVariables() {
    return Map.of();
  }

  @Override
  public boolean isPolling() {
    return false;
  }

  @Override
  public long getReceiveWaitNanos() {
    return 0;
  }
}
