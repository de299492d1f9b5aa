package dev.freezeframe.simulator.fleet;

import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.attempt.TaskEndpoint;
import dev.freezeframe.worker.attempt.TaskExecution;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A task without processes, files or channels, on which every operation completes at once. */
final class InstantTask implements TaskExecution, TaskEndpoint {
  private final TaskExecution.Listener listener;
  private final boolean endless;

  InstantTask(TaskExecution.Listener listener, boolean endless) {
    this.listener = listener;
    this.endless = endless;
  }

  @Override
  public void prepare(Runnable onPrepared) {
    onPrepared.run();
  }

  @Override
  public void launch(Runnable onLaunched) {
    onLaunched.run();
    if (!endless) {
      listener.onTerminated(Termination.newBuilder().setExitCode(0).build());
    }
  }

  @Override
  public void stop(Runnable onStopped) {
    onStopped.run();
  }

  @Override
  public void thaw() {}

  @Override
  public void kill() {
    listener.onTerminated(Termination.newBuilder().setCause(Termination.Cause.SIGNAL).build());
  }

  @Override
  public void save(Termination termination, Consumer<AttemptResult> onSaved) {
    onSaved.accept(AttemptResult.newBuilder().setTermination(termination).build());
  }

  @Override
  public void destroy(Runnable onReaped) {
    onReaped.run();
  }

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
  public void recordCut(long epoch, Consumer<List<Integer>> onRecorded) {
    onRecorded.accept(List.of());
  }

  @Override
  public Map<String, String> getVariables() {
    return Map.of();
  }

  @Override
  public long getReceiveWaitNanos() {
    return 0;
  }
}
