package dev.freezeframe.worker.node;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.freezeframe.protocol.Assignment;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.ControlThread;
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
  private static final AttemptId ATTEMPT = Identifiers.createAttemptId(NAME, 1, 1);

  /** Passes the threshold of the JIT compiler even for methods that run once per pause. */
  private static final int CYCLE_COUNT = 300;

  /** The cycles outlast the start-up, during which the JVM drops most compilation requests. */
  private static final Duration CYCLE_INTERVAL = Duration.ofMillis(25);

  /**
   * Causes a partial report, whose classes only the slowest workers would otherwise have to load.
   */
  private static final Duration STOP_DURATION = Duration.ofSeconds(1);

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
              return new AttemptPorts(
                  new EmptyExecution(endpoint, thread), endpoint.getTaskEndpoint());
            },
            (_, _, _) -> {});
  }

  /**
   * Runs the first cycle, which loads classes, on the calling thread. The others run on {@code
   * controlThread}, because a freeze needs the lock of the channels that they take.
   */
  static void startCycles(AttemptEndpoint.Factory endpoints, ControlThread controlThread) {
    ControllerWarmUp warmUp = new ControllerWarmUp(endpoints);
    warmUp.deliverFrame(CoordinatorFrame.newBuilder().setOfferedSession(SESSION));
    warmUp.resumeRun(
        RunUpdate.newBuilder().addAssignments(Assignment.newBuilder().setAttempt(ATTEMPT)));
    warmUp.runCycle(1, controlThread);
  }

  private void runCycle(int cycleNumber, ControlThread controlThread) {
    pauseRun();
    if (acknowledgementCount != cycleNumber) {
      throw new IllegalStateException(
          "the warm-up acknowledged %d of %d pauses".formatted(acknowledgementCount, cycleNumber));
    }
    if (cycleNumber == CYCLE_COUNT) {
      resumeRun(RunUpdate.newBuilder().addRemoved(ATTEMPT));
    } else {
      resumeRun(RunUpdate.newBuilder());
      controlThread.schedule(CYCLE_INTERVAL, () -> runCycle(cycleNumber + 1, controlThread));
    }
  }

  /** Pauses are relayed and resumes are direct, which covers both routes. */
  private void pauseRun() {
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

  private void resumeRun(RunUpdate.Builder update) {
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

  private void deliverFrame(CoordinatorFrame.Builder frame) {
    try {
      controller.onCoordinatorFrame(
          NAME, CoordinatorFrame.parseFrom(frame.setTerm(TERM).build().toByteArray()));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the warm-up cannot parse its own frame", e);
    }
    thread.advanceTime(STOP_DURATION);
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

  /** Completes each step but the stop at once, and never terminates. */
  private record EmptyExecution(AttemptEndpoint endpoint, ManualControlThread thread)
      implements TaskExecution {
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
      thread.schedule(STOP_DURATION, onStopped);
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
