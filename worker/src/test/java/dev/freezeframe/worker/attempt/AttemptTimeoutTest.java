package dev.freezeframe.worker.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.ChannelSource;
import dev.freezeframe.protocol.Epoch;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.WorkerReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Checks on virtual time which intervals count toward an attempt's timeout. */
class AttemptTimeoutTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ManualControlThread thread = new ManualControlThread();

  @Test
  void timeoutExcludesSandboxSetup() {
    var ports = new FakePorts();
    List<TaskExecution.Listener> listeners = new ArrayList<>();
    var attempt =
        new Attempt(
            Assignment.newBuilder()
                .setAttempt(Identifiers.createAttemptId("run", 0, 1))
                .setTimeoutMs(TIMEOUT.toMillis())
                .build(),
            new RunningContext(new SlotQueue(1, thread)),
            thread,
            (_, listener, _) -> {
              listeners.add(listener);
              return new AttemptPorts(ports, ports);
            },
            (_, _, _) -> {});

    advanceTime(attempt, TIMEOUT.multipliedBy(5));
    assertThat(ports.killed).as("killed during sandbox setup").isFalse();

    listeners.getFirst().onCommandStarted();
    advanceTime(attempt, TIMEOUT.minusMillis(1));
    assertThat(ports.killed).as("killed 1 ms before the timeout").isFalse();

    advanceTime(attempt, Duration.ofMillis(1));
    assertThat(ports.killed).as("killed at the timeout").isTrue();
  }

  private void advanceTime(Attempt attempt, Duration duration) {
    thread.advanceTime(duration);
    attempt.reconcile();
  }

  /** A running run on a worker with a valid lease. */
  private record RunningContext(SlotQueue slots) implements AttemptContext {
    @Override
    public RunDirective getDirective() {
      return RunDirective.newBuilder().setEpoch(1).setMode(RunDirective.Mode.RUNNING).build();
    }

    @Override
    public boolean hasLease() {
      return true;
    }

    @Override
    public WorkerReport.Builder getNextReport() {
      return WorkerReport.newBuilder();
    }

    @Override
    public WorkerReport.Builder getProgressReport() {
      return getNextReport();
    }

    @Override
    public SlotQueue getSlots() {
      return slots;
    }

    @Override
    public void onFreezeProgress() {}
  }

  /** Launches immediately, leaves the start event to the test and records a kill. */
  private static final class FakePorts implements TaskExecution, TaskEndpoint {
    private boolean killed;

    @Override
    public void prepareLaunch(Runnable onPrepared) {
      onPrepared.run();
    }

    @Override
    public void launchCommand(Runnable onLaunched) {
      onLaunched.run();
    }

    @Override
    public void killProcesses() {
      killed = true;
    }

    @Override
    public void stopProcesses(Runnable onStopped) {}

    @Override
    public void thawProcesses() {}

    @Override
    public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {}

    @Override
    public void destroySandbox(Runnable onReaped) {}

    @Override
    public void updateSource(ChannelSource source) {}

    @Override
    public void openGate(Gate gate) {}

    @Override
    public void closeGate() {}

    @Override
    public void awaitSafepoint(Runnable onSafepoint) {}

    @Override
    public void recordCut(Epoch epoch, Consumer<List<Integer>> onRecorded) {}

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
}
