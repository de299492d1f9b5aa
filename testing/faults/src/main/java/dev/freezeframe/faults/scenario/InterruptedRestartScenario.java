package dev.freezeframe.faults.scenario;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.history.Event.EpochCommand;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.RecordedRun;
import dev.freezeframe.faults.load.Workloads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** F3: a task with 2,000 consumers is restarted, and the leader is killed in each phase. */
final class InterruptedRestartScenario extends Scenario {
  /** When the leader is killed. */
  private enum Phase {
    /** It has the request, and no quorum to commit it. */
    BEFORE_COMMIT,
    /** It has just committed the restart, and the workers are purging. */
    AFTER_COMMIT,
    /** The restart waits for a consumer's worker, which stays isolated until it is fenced. */
    WHILE_PENDING,
    /** The restart is acknowledged, and the new attempts are starting. */
    AFTER_ACKNOWLEDGEMENT
  }

  private static final String PRODUCER = "producer";
  private static final int CONSUMER_COUNT = 2000;
  private static final Duration REQUEST_DELIVERY_TIME = Duration.ofMillis(50);

  InterruptedRestartScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws IOException, InterruptedException {
    RecordedRun run = startLiveRun(createTasks());
    for (Phase phase : Phase.values()) {
      Driver.printProgress("restarting, with the leader killed " + phase);
      run.getArtifactReader().recordListing();
      interruptRestart(run, phase);
      run.waitUntilSteady();
    }
    run.openGate();
    run.completeRun();
  }

  private List<TaskSpec> createTasks() {
    int pendingCount = CONSUMER_COUNT - countStartedConsumers();
    requireThat(
        pendingCount >= 0, "--finished-consumers and --running-consumers exceed " + CONSUMER_COUNT);
    List<TaskSpec> tasks = new ArrayList<>(List.of(Workloads.createTask(PRODUCER, List.of(), 1)));
    Workloads.createNames("finished", options.finishedConsumerCount)
        .forEach(name -> tasks.add(Workloads.createTask(name, List.of(PRODUCER), 0)));
    Workloads.createNames("running", options.runningConsumerCount)
        .forEach(
            name ->
                tasks.add(Workloads.createTask(name, List.of(PRODUCER), Workloads.UNTIL_RELEASED)));
    Workloads.createNames("pending", pendingCount)
        .forEach(
            name ->
                tasks.add(Workloads.createTask(name, List.of(PRODUCER, Workloads.GATE_TASK), 0)));
    return tasks;
  }

  private int countStartedConsumers() {
    return options.finishedConsumerCount + options.runningConsumerCount;
  }

  private void interruptRestart(RecordedRun run, Phase phase)
      throws IOException, InterruptedException {
    boolean isPaused = phase == Phase.BEFORE_COMMIT || phase == Phase.AFTER_COMMIT;
    if (isPaused) {
      run.executeCommand(CommandKind.PAUSE);
      run.waitUntilFrozen();
    }
    EpochCommand restart = run.createCommand(CommandKind.RESTART, PRODUCER);
    crashLeader(run, restart, phase);
    run.completeRestart(restart);
    int supersededCount = requireNonNull(commitRestart(run, restart).restart()).superseded().size();
    requireThat(
        supersededCount > countStartedConsumers(),
        "the restart superseded only " + supersededCount + " attempts");
    run.getArtifactReader().recordListing();
    run.getArtifactReader().recordDownload(PRODUCER);
    if (phase == Phase.WHILE_PENDING) {
      faults.healPartitions();
    }
    if (isPaused) {
      run.waitUntilFrozen();
      run.inspectAndResume();
    }
  }

  private void crashLeader(RecordedRun run, EpochCommand restart, Phase phase)
      throws IOException, InterruptedException {
    String leader = driver.findLeader().id();
    switch (phase) {
      case BEFORE_COMMIT -> {
        faults.separateReplicas();
        runConcurrently(
            List.of(
                () -> commitRestart(run, restart),
                () -> {
                  Thread.sleep(REQUEST_DELIVERY_TIME);
                  faults.crashReplica(leader);
                  faults.healPartitions();
                }));
      }
      case AFTER_COMMIT -> {
        commitRestart(run, restart);
        faults.crashReplica(leader);
      }
      case WHILE_PENDING -> {
        faults.isolateMachines(chooseMachines(run, "running-*", 1));
        requireThat(
            RecordedRun.isPending(commitRestart(run, restart)),
            "the restart did not wait for the isolated worker");
        faults.crashReplica(leader);
      }
      case AFTER_ACKNOWLEDGEMENT -> {
        run.completeRestart(restart);
        faults.crashReplica(leader);
      }
    }
  }

  private static RunStatus commitRestart(RecordedRun run, EpochCommand restart) {
    return run.sendCommand(restart, Duration.ZERO)
        .orElseThrow(() -> new IllegalStateException(restart + " was rejected"));
  }
}
