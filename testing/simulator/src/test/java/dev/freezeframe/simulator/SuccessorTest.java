package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The next task of a chain is assigned in the commit of its producer's success. */
final class SuccessorTest {
  private static final int PRODUCER = 0;
  private static final int CONSUMER = 1;

  /** The producer's phase at each proposal to assign the consumer. */
  private final List<TaskState.Phase> producerPhases = new ArrayList<>();

  private boolean dropsReceipts;
  private final Scenario scenario =
      new Scenario(
          new ClusterShape(4, 4, 2, false),
          new Interceptor() {
            @Override
            public LogRecord interceptProposal(LogRecord record) {
              return inspectProposal(record);
            }
          });

  @Test
  void consumerIsAssignedToTheProducersWorkerBeforeTheSuccessIsCommitted() {
    startChain();
    SimulatedWorker worker = scenario.getWorkerOf(PRODUCER);

    assertThat(scenario.finishRun()).containsExactly(1, 1);

    assertThat(producerPhases).containsExactly(TaskState.Phase.ASSIGNED);
    assertThat(scenario.getWorkerOf(CONSUMER)).isSameAs(worker);
  }

  @Test
  void assignmentIsRefusedTogetherWithTheSuccess() {
    dropsReceipts = true;
    startChain();

    assertThat(scenario.finishRun()).containsExactly(1, 1);

    assertThat(producerPhases).containsExactly(TaskState.Phase.ASSIGNED, TaskState.Phase.ASSIGNED);
  }

  /** The consumer needs the producer, so it cannot start early. */
  private void startChain() {
    scenario.addTask(computeFor(1)).addOutputs("output");
    scenario
        .addTask(computeFor(1))
        .addDependencies(PRODUCER)
        .addNeeds(PRODUCER)
        .setRequirements(Requirements.newBuilder().setMilliCpus(500));
    scenario.startRun();
  }

  private LogRecord inspectProposal(LogRecord record) {
    if (record.getAttemptAssigned().getAttempt().getTask() == CONSUMER) {
      producerPhases.add(scenario.getTask(PRODUCER).getPhase());
    }
    if (!dropsReceipts || !record.hasAttemptFinished()) {
      return record;
    }
    dropsReceipts = false;
    LogRecord.Builder edited = record.toBuilder();
    edited.getAttemptFinishedBuilder().getResultBuilder().getSavedBuilder().clearHolders();
    return edited.build();
  }
}
