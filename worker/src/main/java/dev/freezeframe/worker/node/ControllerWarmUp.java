package dev.freezeframe.worker.node;

import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.CoordinatorFrame;
import dev.freezeframe.protocol.DesiredState;
import dev.freezeframe.protocol.EpochReport;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.ManualControlThread;
import dev.freezeframe.protocol.RelayTarget;
import dev.freezeframe.protocol.RelayedDirective;
import dev.freezeframe.protocol.RunDirective;
import dev.freezeframe.protocol.RunUpdate;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.Topology;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerFrame;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.worker.attempt.AttemptPorts;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.channel.AttemptEndpoint;
import dev.freezeframe.worker.control.WorkerController;
import dev.freezeframe.worker.control.WorkerPorts;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Pauses and resumes attempts without processes on a private controller, so that the first real
 * pause runs compiled code. The stop of real processes has a warm-up of its own.
 */
final class ControllerWarmUp {
  private static final String NAME = "warm-up";
  private static final long TERM = 1;
  private static final long SESSION = 1;

  /** Passes the threshold of the JIT compiler even for methods that run once per pause. */
  private static final int CYCLE_COUNT = 100;

  private final ManualControlThread thread = new ManualControlThread();
  private final WorkerController controller;
  private long sequence;
  private long epoch;
  private int acknowledgementCount;

  private ControllerWarmUp(AttemptEndpoint.Factory endpoints) {
    controller =
        new WorkerController(
            WorkerDescriptor.newBuilder()
                .setIncarnation(Incarnation.newBuilder().setWorker(NAME))
                .build(),
            Duration.ofDays(1),
            thread,
            new DisconnectedPorts(),
            (attempt, _, listener) -> {
              AttemptEndpoint endpoint = endpoints.createEndpoint(attempt, listener);
              return new AttemptPorts(new EmptyExecution(endpoint), endpoint.getTaskEndpoint());
            },
            (_, _, _) -> {});
  }

  /** Runs every cycle on the calling thread. */
  static void runCycles(AttemptEndpoint.Factory endpoints) throws IOException {
    ControllerWarmUp warmUp = new ControllerWarmUp(endpoints);
    AttemptId attempt = Identifiers.createAttemptId(NAME, 1, 1);
    warmUp.deliverFrame(CoordinatorFrame.newBuilder().setOfferedSession(SESSION));
    warmUp.resumeRun(
        RunUpdate.newBuilder().addAssignments(Assignment.newBuilder().setAttempt(attempt)));
    for (int cycle = 0; cycle < CYCLE_COUNT; cycle++) {
      warmUp.pauseRun();
      warmUp.resumeRun(RunUpdate.newBuilder());
    }
    warmUp.resumeRun(RunUpdate.newBuilder().addRemoved(attempt));
    if (warmUp.acknowledgementCount != CYCLE_COUNT) {
      throw new IllegalStateException(
          "the warm-up acknowledged %d of %d pauses"
              .formatted(warmUp.acknowledgementCount, CYCLE_COUNT));
    }
  }

  /** Pauses are relayed and resumes are direct, which covers both routes. */
  private void pauseRun() throws IOException {
    deliverFrame(
        CoordinatorFrame.newBuilder()
            .setRelayed(
                RelayedDirective.newBuilder()
                    .setDirective(createDirective(RunDirective.Mode.PAUSED))
                    .addTargets(
                        RelayTarget.newBuilder()
                            .setWorker(NAME)
                            .setSession(SESSION)
                            .setAfterSequence(sequence))));
  }

  private void resumeRun(RunUpdate.Builder update) throws IOException {
    deliverFrame(
        CoordinatorFrame.newBuilder()
            .setDesired(
                DesiredState.newBuilder()
                    .setSession(SESSION)
                    .setSequence(++sequence)
                    .setLeaseStartNanos(0)
                    .addRuns(update.setDirective(createDirective(RunDirective.Mode.RUNNING)))));
  }

  private RunDirective createDirective(RunDirective.Mode mode) {
    epoch++;
    return RunDirective.newBuilder()
        .setRun(NAME)
        .setVersion(epoch)
        .setEpoch(epoch)
        .setMode(mode)
        .build();
  }

  private void deliverFrame(CoordinatorFrame.Builder frame) throws IOException {
    controller.onCoordinatorFrame(
        NAME, CoordinatorFrame.parseFrom(frame.setTerm(TERM).build().toByteArray()));
    thread.runDueActions();
  }

  /** Serializes each frame for the leader and discards every effect. */
  private final class DisconnectedPorts implements WorkerPorts {
    @Override
    public void sendToCoordinator(String coordinator, WorkerFrame frame) {
      var _ = frame.toByteArray();
      for (EpochReport report : frame.getRelayed().getReportsList()) {
        acknowledgementCount += report.getAcknowledgementsCount();
      }
    }

    @Override
    public void sendToChild(WorkerId worker, CoordinatorFrame frame) {}

    @Override
    public void sendToRelay(EpochReport report) {}

    @Override
    public void applyTopology(Topology topology) {}

    @Override
    public void setLeader(String coordinator) {}

    @Override
    public void extendLease(long expiryNanos) {}
  }

  /** Completes each step at once and never terminates. */
  private record EmptyExecution(AttemptEndpoint endpoint) implements TaskExecution {
    @Override
    public void prepareLaunch(Runnable onPrepared) {
      onPrepared.run();
    }

    @Override
    public void launchCommand(Runnable onLaunched) {
      onLaunched.run();
    }

    @Override
    public void stopProcesses(Runnable onStopped) {
      onStopped.run();
    }

    @Override
    public void thawProcesses() {}

    @Override
    public void killProcesses() {}

    @Override
    public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {}

    @Override
    public void destroySandbox(Runnable onReaped) {
      endpoint.destroy();
      onReaped.run();
    }
  }
}
