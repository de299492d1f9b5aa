package dev.freezeframe.coordinator.applier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.protocol.AddedInputs;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.InputsDiscovered;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TasksStaged;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Record sequences that the simulator finds only once in tens of thousands of seeds. */
final class StateMachineTest {
  private static final String RUN_ID = "r-1";

  private final ClusterState cluster = new ClusterState();
  private final StateMachine stateMachine = new StateMachine(cluster);

  @Test
  void runEndsWhenItsLastTaskDiscoversABlockedDependency() {
    Incarnation worker = joinWorker("a");
    Run run =
        createRun(
            createTask("fails"),
            createTask("blocked").addDependencies(0),
            createTask("discovers").setCacheable(true));
    failFirstTask(worker, List.of(worker));
    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.RUNNING);

    Verdict.Builder verdict =
        Verdict.newBuilder()
            .setAttempt(createAttemptId(2))
            .setViewVersion(run.getTask(2).getViewVersion())
            .setAddedInputs(AddedInputs.newBuilder().addDependencies(1));
    applyRecord(
        createRunRecord().setInputsDiscovered(InputsDiscovered.newBuilder().addVerdicts(verdict)));

    assertThat(run.getHeader().getState()).isEqualTo(RunHeader.State.FAILED);
  }

  @Test
  void failureRecordsNoHolderThatHasYetToJoin() {
    Incarnation worker = joinWorker("a");
    Incarnation restarted = joinWorker("b").toBuilder().setNonce(2).build();
    Run run = createRun(createTask("fails"));

    failFirstTask(worker, List.of(worker, restarted));

    assertThat(run.getTask(0).getCurrent().getResult().getSaved().getHoldersList())
        .containsExactly(worker);
  }

  private Incarnation joinWorker(String name) {
    Incarnation incarnation = Incarnation.newBuilder().setWorker(name).setNonce(1).build();
    applyRecord(
        LogRecord.newBuilder()
            .setWorkerJoined(
                WorkerDescriptor.newBuilder()
                    .setIncarnation(incarnation)
                    .setAddress(WorkerAddress.newBuilder().setWorker(name).setMachine(name))));
    return incarnation;
  }

  private Run createRun(TaskPlan.Builder... tasks) {
    TasksStaged.Builder staged = TasksStaged.newBuilder();
    List.of(tasks).forEach(staged::addTasks);
    applyRecord(LogRecord.newBuilder().setTasksStaged(staged));
    applyRecord(
        LogRecord.newBuilder()
            .setRunCreated(
                RunCreated.newBuilder()
                    .setTaskCount(tasks.length)
                    .setFailurePolicy(FailurePolicy.FAILURE_POLICY_CONTINUE)));
    return cluster.activateRun(RUN_ID);
  }

  private void failFirstTask(Incarnation worker, List<Incarnation> holders) {
    applyRecord(
        createRunRecord()
            .setAttemptAssigned(
                AttemptAssigned.newBuilder().setAttempt(createAttemptId(0)).setWorker(worker)));
    AttemptResult.Builder result =
        AttemptResult.newBuilder()
            .setTermination(Termination.newBuilder().setCause(Termination.Cause.EXIT_CODE))
            .setSaved(SavedBundle.newBuilder().addAllHolders(holders));
    applyRecord(
        createRunRecord()
            .setAttemptFinished(
                AttemptFinished.newBuilder()
                    .setAttempt(createAttemptId(0))
                    .setEpoch(1)
                    .setResult(result)));
  }

  private void applyRecord(LogRecord.Builder record) {
    stateMachine.applyRecord(record.build(), RecordBatch.getDefaultInstance());
  }

  private static TaskPlan.Builder createTask(String name) {
    return TaskPlan.newBuilder().setName(name);
  }

  private static LogRecord.Builder createRunRecord() {
    return LogRecord.newBuilder().setRun(RUN_ID);
  }

  private static AttemptId createAttemptId(int task) {
    return Identifiers.createAttemptId(RUN_ID, task, 1);
  }
}
