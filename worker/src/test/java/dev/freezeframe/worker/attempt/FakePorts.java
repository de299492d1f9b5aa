package dev.freezeframe.worker.attempt;

import dev.freezeframe.protocol.Acknowledgement;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Launches immediately, leaves the start event to the test and records a kill. */
final class FakePorts implements TaskExecution, TaskEndpoint {
  boolean killed;
  boolean gateOpen;
  boolean thawed;
  boolean postponesLaunch;
  Runnable onLaunched = () -> {};
  boolean postponesThaw;
  Runnable onThawed = () -> {};
  Runnable onSourceAccess = () -> {};
  Runnable onSourcesChecked = () -> {};
  Duration frozenSenderTime = Duration.ZERO;

  @Override
  public long getUnconfirmedWaitNanos() {
    return frozenSenderTime.toNanos();
  }

  @Override
  public boolean tryAwaitThaw(Runnable callback) {
    onThawed = callback;
    return postponesThaw;
  }

  @Override
  public void prepareLaunch(Runnable onPrepared) {
    onPrepared.run();
  }

  @Override
  public void launchCommand(Runnable callback) {
    onLaunched = callback;
    if (!postponesLaunch) {
      callback.run();
    }
  }

  @Override
  public void guardSources(List<String> paths, Runnable onAccess, Runnable onChecked) {
    onSourceAccess = onAccess;
    onSourcesChecked = onChecked;
  }

  @Override
  public void killProcesses() {
    killed = true;
  }

  @Override
  public void stopProcesses(Runnable onStopped) {}

  @Override
  public void thawProcesses() {
    thawed = true;
  }

  @Override
  public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {}

  @Override
  public void destroySandbox(Runnable onReaped) {}

  @Override
  public void updateSource(ChannelSource source) {}

  @Override
  public void openGate(Gate gate) {
    gateOpen = true;
  }

  @Override
  public void closeGate() {
    gateOpen = false;
  }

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
