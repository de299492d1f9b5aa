package dev.freezeframe.coordinator.applier;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.Run;
import dev.freezeframe.coordinator.state.StateSnapshot;
import dev.freezeframe.protocol.AttemptAssigned;
import dev.freezeframe.protocol.AttemptFinished;
import dev.freezeframe.protocol.AttemptResult;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.Explanation;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.PauseCommand;
import dev.freezeframe.protocol.RecordBatch;
import dev.freezeframe.protocol.RestartCommand;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TasksStaged;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.Verdict;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import java.util.List;

/** Applies handwritten records about one run to a cluster of two workers, without a leader. */
public final class ScriptedLog {
  private static final String RUN_ID = "r-1";

  private final ClusterState cluster = new ClusterState();
  private final StateMachine stateMachine = new StateMachine(cluster);
  private int formatVersion = StateSnapshot.FORMAT_VERSION;
  private final List<Incarnation> workers = List.of(joinWorker("a", 1), joinWorker("b", 1));

  public static TaskPlan.Builder createTask(String name) {
    return TaskPlan.newBuilder().setName(name);
  }

  /** Sets the format version of the following records. */
  public void setFormatVersion(int formatVersion) {
    this.formatVersion = formatVersion;
  }

  public ClusterState getCluster() {
    return cluster;
  }

  public Run getRun() {
    return cluster.getRun(RUN_ID);
  }

  public void applyRecord(LogRecord.Builder record) {
    stateMachine.applyRecord(
        record.setRun(RUN_ID).build(),
        RecordBatch.newBuilder().setFormatVersion(formatVersion).build());
  }

  /** The worker's machine has the same name. */
  public Incarnation joinWorker(String name, long nonce) {
    Incarnation incarnation = Incarnation.newBuilder().setWorker(name).setNonce(nonce).build();
    applyRecord(
        LogRecord.newBuilder()
            .setWorkerJoined(
                WorkerDescriptor.newBuilder()
                    .setIncarnation(incarnation)
                    .setAddress(WorkerAddress.newBuilder().setWorker(name).setMachine(name))));
    return incarnation;
  }

  public Run createRun(TaskPlan.Builder... tasks) {
    return createRun(RunCreated.newBuilder(), tasks);
  }

  public Run createRun(RunCreated.Builder created, TaskPlan.Builder... tasks) {
    TasksStaged.Builder staged = TasksStaged.newBuilder();
    List.of(tasks).forEach(staged::addTasks);
    applyRecord(LogRecord.newBuilder().setTasksStaged(staged));
    applyRecord(LogRecord.newBuilder().setRunCreated(created.setTaskCount(tasks.length)));
    return getRun();
  }

  /** Assigns the task to the latest incarnation of worker {@code a}. */
  public void assignTask(int task) {
    applyRecord(
        LogRecord.newBuilder()
            .setAttemptAssigned(
                AttemptAssigned.newBuilder()
                    .setAttempt(getRun().getCurrentAttempt(task))
                    .setWorker(
                        cluster
                            .getWorkers()
                            .values()
                            .iterator()
                            .next()
                            .getRegistration()
                            .getIncarnation())));
  }

  /** Returns a success whose {@code outputs} are on the first incarnations of both workers. */
  public AttemptResult.Builder createSuccess(String... outputs) {
    AttemptResult.Builder result =
        AttemptResult.newBuilder().setObservations(ObservationSet.getDefaultInstance());
    result.getSavedBuilder().addAllHolders(workers);
    for (String output : outputs) {
      result
          .getSavedBuilder()
          .getBundleBuilder()
          .addEntriesBuilder()
          .setPath(output)
          .setFile(Digest.getDefaultInstance());
    }
    return result;
  }

  public static AttemptResult.Builder createFailure(Termination.Cause cause) {
    return AttemptResult.newBuilder().setTermination(Termination.newBuilder().setCause(cause));
  }

  public void finishTask(int task, AttemptResult.Builder result) {
    applyRecord(
        LogRecord.newBuilder()
            .setAttemptFinished(
                AttemptFinished.newBuilder()
                    .setAttempt(getRun().getCurrentAttempt(task))
                    .setEpoch(getRun().getHeader().getEpoch())
                    .setResult(result)));
  }

  public void executeTask(int task, AttemptResult.Builder result) {
    assignTask(task);
    finishTask(task, result);
  }

  /** Returns a verdict on the present files of {@code task}, which has it executed. */
  public Verdict.Builder createVerdict(int task) {
    return Verdict.newBuilder()
        .setAttempt(getRun().getCurrentAttempt(task))
        .setViewVersion(getRun().getTask(task).getViewVersion())
        .setDecided(Explanation.getDefaultInstance());
  }

  public void applyVerdict(Verdict.Builder verdict) {
    applyRecord(LogRecord.newBuilder().setVerdict(verdict));
  }

  public void applyCommand(EpochCommand.Builder command) {
    applyRecord(LogRecord.newBuilder().setEpochCommand(command));
  }

  public void restartTask(int task) {
    applyCommand(EpochCommand.newBuilder().setRestart(RestartCommand.newBuilder().setTask(task)));
  }

  public void freezeRun() {
    applyCommand(EpochCommand.newBuilder().setPause(PauseCommand.getDefaultInstance()));
    applyRecord(LogRecord.newBuilder().setFreezeCompletedEpoch(getRun().getHeader().getEpoch()));
  }
}
