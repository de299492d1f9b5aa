package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.Termination;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A consumer starts while the replication of its producer's output is blocked. */
final class EarlyStartTest {
  private static final int PRODUCER = 0;
  private static final int CONSUMER = 1;

  private Consumer<AttemptResult.Builder> producerResultEditor = _ -> {};
  private final Scenario scenario =
      new Scenario(
          new ClusterShape(4, 4, 1, false),
          new Interceptor() {
            @Override
            public LogRecord interceptProposal(LogRecord record) {
              LogRecord.Builder edited = record.toBuilder();
              if (record.hasAttemptFinished()
                  && record.getAttemptFinished().getAttempt().getTask() == PRODUCER) {
                producerResultEditor.accept(edited.getAttemptFinishedBuilder().getResultBuilder());
              }
              return edited.build();
            }
          });
  private final Simulation simulation = scenario.simulation;

  @Test
  void consumerExecutesOnTheProducersMachineAndSucceedsAfterIt() {
    executeConsumerEarly();

    assertThat(scenario.getWorkerOf(CONSUMER)).isSameAs(scenario.getWorkerOf(PRODUCER));
    assertThat(unblockAndFinishRun()).containsExactly(1, 1);
    assertThat(scenario.getTask(CONSUMER).getCurrent().getResult().getPhaseTimes().getSaveMs())
        .as("the save time, with the wait for the producer")
        .isGreaterThan(3000);
  }

  @ParameterizedTest
  @CsvSource({"10, ASSIGNED", "0, PENDING"})
  void consumerOvertakesOnlyReadyTasksWithShorterPaths(long priority, TaskState.Phase phase) {
    scenario.addTask(computeFor(1)).addOutputs("output").setPriority(20);
    scenario
        .addTask(computeFor(100))
        .addDependencies(PRODUCER)
        .setRequirements(Requirements.newBuilder().setMilliCpus(500))
        .setPriority(priority);
    IntStream.range(0, 40).forEach(_ -> scenario.addTask(computeFor(2)).setPriority(5));

    startWithBlockedReplication();

    assertThat(scenario.getTask(CONSUMER).getPhase()).isEqualTo(phase);
  }

  @Test
  void taskThatNeedsTheProducerWaitsForItsSuccess() {
    addTasks().addNeeds(PRODUCER);
    startWithBlockedReplication();

    assertThat(scenario.getTask(CONSUMER).getPhase()).isEqualTo(TaskState.Phase.PENDING);
  }

  @Test
  void consumerWithABreakpointWaitsForItsInputsToBeSaved() {
    addTasks();
    scenario.startRun();
    scenario.setSafepointBreakpoint();
    blockReplication();

    assertThat(scenario.getTask(CONSUMER).getPhase()).isEqualTo(TaskState.Phase.PENDING);
    assertThat(unblockAndFinishRun()).containsExactly(1, 1);
  }

  @Test
  void lossOfTheMachineRerunsBoth() {
    executeConsumerEarly();
    SimulatedWorker worker = scenario.getWorkerOf(PRODUCER);
    simulation.crashNode(worker, Duration.ofHours(1));
    simulation.disks.wipeDisk(worker.getWorkerId());

    assertThat(scenario.finishRun()).containsExactly(2, 2);
  }

  @Test
  void restartOfTheProducerSupersedesTheFrozenConsumer() {
    executeConsumerEarly();
    scenario.freezeRun();
    scenario.executeCommand(Commands.createRestart(PRODUCER));

    assertThat(scenario.getAttemptNumbers()).containsExactly(2, 2);
    assertThat(scenario.finishRun()).containsExactly(2, 2);
  }

  @Test
  void stepOfTheConsumerEndsWithoutAResult() {
    executeConsumerEarly();
    scenario.freezeRun();
    scenario.executeCommand(Commands.createStep(CONSUMER));
    scenario.awaitState(RunHeader.State.FROZEN);

    assertConsumerAwaitsProducer();
    assertThat(unblockAndFinishRun()).containsExactly(1, 1);
  }

  @Test
  void newLeaderKeepsTheCommitOrder() {
    executeConsumerEarly();
    simulation.crashNode(simulation.log.getLeader().orElseThrow(), Duration.ofMinutes(1));
    simulation.runFor(Duration.ofSeconds(20));

    assertConsumerAwaitsProducer();
    assertThat(unblockAndFinishRun()).containsExactly(1, 1);
  }

  @Test
  void consumerRunsAgainIfOtherOutputsAreSaved() {
    executeConsumerEarly();
    editProducerResult(
        result ->
            result.getSavedBuilder().getBundleBuilder().getEntriesBuilder(0).setExecutable(true));

    assertThat(unblockAndFinishRun()).containsExactly(1, 2);
  }

  @Test
  void failedSaveSupersedesTheConsumer() {
    executeConsumerEarly();
    editProducerResult(
        result -> result.getTerminationBuilder().setCause(Termination.Cause.BAD_OUTPUT));
    scenario.getAttempt(PRODUCER).isReplicationBlocked = false;
    scenario.awaitState(RunHeader.State.FAILED);

    assertThat(scenario.getAttemptNumbers()).containsExactly(1, 2);
  }

  @Test
  void checkerCatchesAConsumerThatIsCommittedFirst() {
    executeConsumerEarly();
    RunSnapshot before = simulation.state.getRun(scenario.getHeader().getId());
    RunSnapshot.Builder after = before.toBuilder();
    after.getTasksBuilder(CONSUMER).setPhase(TaskState.Phase.SUCCEEDED);

    assertThatThrownBy(
            () ->
                simulation.checker.checkTransition(
                    LogRecord.getDefaultInstance(), before, after.build()))
        .hasMessageContainingAll(Property.P5_DURABLE_ARTIFACTS.name(), "became SUCCEEDED before");
  }

  /**
   * Returns the consumer. Its fractional CPU request makes the run a workflow, not a Ninja build.
   */
  private TaskPlan.Builder addTasks() {
    scenario.addTask(computeFor(1)).addOutputs("output");
    return scenario
        .addTask(computeFor(1))
        .addDependencies(PRODUCER)
        .setRequirements(Requirements.newBuilder().setMilliCpus(500));
  }

  private void startWithBlockedReplication() {
    scenario.startRun();
    blockReplication();
  }

  private void blockReplication() {
    scenario.getAttempt(PRODUCER).isReplicationBlocked = true;
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void editProducerResult(Consumer<AttemptResult.Builder> editor) {
    producerResultEditor = editor;
    // Gives the checker the cause of the consumer's rerun.
    scenario.getAttempt(PRODUCER).history.succeeded = false;
  }

  private void executeConsumerEarly() {
    addTasks();
    startWithBlockedReplication();
    assertConsumerAwaitsProducer();
  }

  private void assertConsumerAwaitsProducer() {
    assertThat(scenario.getAttempt(CONSUMER).history.succeeded).isTrue();
    assertThat(scenario.getTask(CONSUMER).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);
  }

  private List<Integer> unblockAndFinishRun() {
    scenario.getAttempt(PRODUCER).isReplicationBlocked = false;
    return scenario.finishRun();
  }
}
