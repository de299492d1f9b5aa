package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.BEYOND_FENCE_TIMEOUT;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.attempt.TaskExecution;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class NodeLossRaceTest {
  private final Scenario scenario = new Scenario();
  private final Simulation simulation = scenario.simulation;

  @Test
  void tasksOfStalledWorkerEndBeforeItIsFenced() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    SimulatedAttempt first = scenario.getAttempt(0);
    scenario.getWorkerOf(0).getProcess().stall(BEYOND_FENCE_TIMEOUT);
    scenario.waitUntil(() -> !first.task.isExecuting());
    assertThat(scenario.getAttemptNumbers()).containsExactly(1);
    assertThat(scenario.finishRun()).containsExactly(2);
  }

  @Test
  void returningWorkerDoesNotThawSupersededAttempt() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    SimulatedAttempt first = scenario.getAttempt(0);
    scenario.isolateWorker(scenario.getWorkerOf(0));
    simulation.runFor(BEYOND_FENCE_TIMEOUT);
    simulation.network.removeFaults();
    assertThat(simulation.runUntil(first.task::isExecuting, BEYOND_FENCE_TIMEOUT)).isFalse();
    assertThat(scenario.finishRun()).containsExactly(2);
  }

  @Test
  void deposedLeaderRenewsNoLease() {
    scenario.addTask(computeFor(60));
    scenario.startRun();
    SimulatedAttempt first = scenario.getAttempt(0);
    for (SimulatedCoordinator replica : simulation.getCoordinators()) {
      if (!replica.isLeading()) {
        simulation.network.blockFrames(replica.getId(), scenario.getWorkerOf(0).getId());
      }
    }
    simulation.log.deposeLeader(Duration.ofMinutes(1));
    assertThat(simulation.runUntil(() -> !first.task.isExecuting(), ClusterShape.FENCE_TIMEOUT))
        .isTrue();
  }

  @Test
  void newLeaderWaitsForTheWorkerWithOverlaysToReconnect() {
    Interceptor lackOverlays =
        new Interceptor() {
          @Override
          public LogRecord interceptProposal(LogRecord record) {
            LogRecord.Builder changed = record.toBuilder();
            if (record.hasWorkerJoined()) {
              changed
                  .getWorkerJoinedBuilder()
                  .setLacksOverlays(
                      !record
                          .getWorkerJoined()
                          .getIncarnation()
                          .getWorker()
                          .equals(getFirstWorkerId()));
            }
            return changed.build();
          }
        };
    var mixed = new Scenario(new ClusterShape(2, 2, 1, false), lackOverlays);
    int taskCount = 12;
    for (int task = 0; task < taskCount; task++) {
      mixed.addTask(computeFor(10)).getRequirementsBuilder().setOverlays(true);
    }
    mixed.startRun();

    mixed.holdReports(mixed.simulation.getWorker(getFirstWorkerId()));
    mixed.simulation.log.deposeLeader(Duration.ZERO);
    mixed.simulation.runFor(ClusterShape.LEASE_DURATION);
    mixed.finishRun();

    assertThat(IntStream.range(0, taskCount).mapToObj(task -> mixed.getWorkerOf(task).getId()))
        .containsOnly(getFirstWorkerId());
  }

  private String getFirstWorkerId() {
    return simulation.getWorkers().getFirst().getId();
  }

  @Test
  void coordinatorOutageLosesNoWork() {
    scenario.addTask(computeFor(1));
    scenario.addTask(computeFor(60));
    scenario.startRun();
    simulation
        .getCoordinators()
        .forEach(replica -> simulation.crashNode(replica, Duration.ofMinutes(2)));
    assertThat(scenario.finishRun()).containsExactly(1, 1);
  }

  @Test
  void lostChannelLogOfFailedSenderDoesNotHangReceiver() {
    var close = new Instruction.Call(new Request.CloseChannel(Workload.getTaskName(2)));
    scenario
        .addTask(Scenario.CONNECT, Scenario.sendTo(2), close, new Instruction.Fail())
        .addReceivers(2);
    scenario.addTask(computeFor(5));
    scenario.addTask(Scenario.CONNECT, Scenario.DRAIN).addDependencies(1);
    scenario.startRun();
    simulation.getWorkers().forEach(worker -> simulation.disks.wipeDisk(worker.getWorkerId()));
    scenario.awaitState(RunHeader.State.FAILED);
    assertThat(scenario.getTask(2).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void repairKeepsTheCopyOfAFailedAttemptWhoseHolderHasYetToJoin() {
    scenario
        .addTask(Scenario.CONNECT, Scenario.sendTo(1), computeFor(1), new Instruction.Fail())
        .addReceivers(1);
    scenario.addTask(Scenario.CONNECT).addDependencies(0);
    scenario.startRun();
    SimulatedWorker peer = scenario.getWorkerOf(0).findReachablePeer().orElseThrow();
    // The task's worker keeps its old topology, and the peer's registration is delayed.
    scenario.blockDirectives(scenario.getWorkerOf(0));
    scenario.holdReports(peer);
    simulation.crashNode(peer, Duration.ofMillis(100));
    scenario.awaitState(RunHeader.State.FAILED);
    assertThat(simulation.disks.getWriters(scenario.getAttempt(0).id))
        .as("writers of the failed attempt's bundle")
        .anyMatch(writer -> !simulation.state.isLive(writer.getIncarnation()));

    simulation.network.removeFaults();
    simulation.runFor(BEYOND_FENCE_TIMEOUT);

    assertThat(simulation.getEventCounts()).containsKey("holders added by repair");
    assertThat(scenario.getTask(0).getCurrent().getResult().getSaved().getHoldersList())
        .hasSize(2)
        .allMatch(simulation.state::isLive);
  }

  @Test
  void taskThatFillsEveryDiskFails() {
    Scenario fullDisks =
        new Scenario(
            new ClusterShape(4, 4, 1, false),
            new Interceptor() {
              @Override
              public TaskExecution decorateExecution(TaskExecution execution) {
                return new ForwardingExecution(execution) {
                  @Override
                  public void saveResult(Termination termination, Consumer<AttemptResult> onSaved) {
                    super.saveResult(
                        termination.toBuilder()
                            .setCause(Termination.Cause.LOST)
                            .setDiskFull(true)
                            .build(),
                        onSaved);
                  }
                };
              }
            });
    fullDisks.addTask(new Instruction.Fail());
    fullDisks.startRun();

    fullDisks.awaitState(RunHeader.State.FAILED);

    assertThat(fullDisks.getAttemptNumbers()).containsExactly(11);
  }

  @Test
  void newLeaderDoesNotRepeatUnchangedSources() {
    scenario.addTask(Scenario.CONNECT, computeFor(10), Scenario.sendTo(1)).addReceivers(1);
    scenario.addTask(Scenario.CONNECT, Scenario.DRAIN);
    scenario.startRun();
    int updateCount = scenario.getAttempt(1).history.sourceUpdateCount;

    simulation.crashNode(simulation.log.getLeader().orElseThrow(), Duration.ofMinutes(1));
    scenario.freezeRun();

    assertThat(scenario.getAttempt(1).history.sourceUpdateCount).isEqualTo(updateCount);
    assertThat(scenario.finishRun()).containsExactly(1, 1);
  }

  @Test
  void newLeaderSendsSourceThatWorkerMissed() {
    scenario.addTask(Scenario.CONNECT, computeFor(10), Scenario.sendTo(1)).addReceivers(1);
    scenario.addTask(Scenario.CONNECT, Scenario.DRAIN);
    scenario.startRun();
    scenario.freezeRun();
    scenario.blockDirectives(scenario.getWorkerOf(1));
    scenario.executeCommand(Commands.createRestart(0));
    scenario.sendCommand(Commands.createResume());
    scenario.waitUntil(() -> scenario.getTask(0).getPhase() == TaskState.Phase.ASSIGNED);

    simulation.crashNode(simulation.log.getLeader().orElseThrow(), Duration.ofMinutes(1));

    assertThat(scenario.finishRun()).containsExactly(2, 1);
  }

  @Test
  void receiptOfRestartedHolderIsRefused() {
    scenario.addTask(computeFor(1));
    scenario.startRun();
    scenario.holdReports(scenario.getWorkerOf(0));
    scenario.waitUntil(() -> simulation.disks.getWriters(scenario.getAttempt(0).id).size() == 2);
    simulation.crashNode(scenario.getWorkerOf(0).findReachablePeer().orElseThrow(), Duration.ZERO);
    simulation.runFor(Duration.ofMillis(500));
    assertThat(scenario.finishRun()).containsExactly(1);
    assertThat(scenario.getTask(0).getCurrent().getSaveRound()).isEqualTo(1);
  }

  @Test
  void stepEndsWhenItsWorkerIsFenced() {
    scenario.addTask(Scenario.computeFor(100));
    scenario.startRun();
    scenario.freezeRun();
    scenario.isolateWorker(scenario.getWorkerOf(0));
    scenario.executeCommand(Commands.createStep(0));
    scenario.simulation.runFor(Scenario.BEYOND_FENCE_TIMEOUT);
    assertThat(scenario.getMissingTasks()).containsOnlyKeys(0);
    assertThat(scenario.finishRun()).containsExactly(2);
  }
}
