package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.computeFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.RunPriority;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.User;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Priorities, fair shares, quotas and loans, on three machines with four slots each. */
final class SharingTest {
  private static final int TASK_COUNT = 150;
  private static final int SEED_COUNT = 20;

  private final Scenario cluster = new Scenario(new ClusterShape(3, 3, 4, false), Interceptor.NONE);
  private final Simulation simulation = cluster.simulation;

  @Test
  void userWithThreeRunsGetsAsMuchAsAUserWithOne() {
    List<Scenario> runs = IntStream.range(0, 3).mapToObj(_ -> startRun("alice", 2)).toList();
    Scenario single = startRun("bob", 2);

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(countAssignedTasks(single)).isEqualTo(6);
    assertThat(runs).allSatisfy(run -> assertThat(countAssignedTasks(run)).isEqualTo(2));
  }

  @Test
  void lowerPriorityGetsOnlyWhatTheHigherLeaves() {
    Scenario low = startRun("alice", RunPriority.RUN_PRIORITY_LOW, 2);
    Scenario normal = startRun("alice", 2);
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(countAssignedTasks(low)).isZero();

    Scenario high = startRun("bob", RunPriority.RUN_PRIORITY_HIGH, 2);
    simulation.log.deposeLeader(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(countAssignedTasks(normal)).isZero();
    assertThat(countAssignedTasks(high)).isEqualTo(12);

    low.finishRun();
  }

  @Test
  void quotaLimitsAllRunsOfItsUserUntilItIsRaised() {
    setQuota("alice", 5);
    List<Scenario> runs = List.of(startRun("alice", 100), startRun("alice", 100));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(runs.stream().mapToInt(SharingTest::countAssignedTasks).sum()).isEqualTo(5);

    setQuota("alice", 8);

    assertThat(runs.stream().mapToInt(SharingTest::countAssignedTasks).sum()).isEqualTo(8);
  }

  @Test
  void taskThatExceedsTheQuotaRunsAlone() {
    setQuota("alice", 1);
    Scenario run = cluster.createAnotherRun();
    run.addTask(computeFor(5)).setRequirements(Requirements.newBuilder().setMilliCpus(3000));
    run.addTask(computeFor(5)).setRequirements(Requirements.newBuilder().setMilliCpus(3000));
    run.startRun(RunCreated.newBuilder().setUser("alice"));

    assertThat(List.of(run.getTask(0).getPhase(), run.getTask(1).getPhase()))
        .containsExactly(TaskState.Phase.ASSIGNED, TaskState.Phase.PENDING);
    assertThat(run.finishRun()).containsOnly(1);
  }

  @Test
  void smallTasksDoNotStarveALargeTaskOfTheSameQuota() {
    setQuota("alice", 4);
    Scenario small = cluster.createAnotherRun();
    for (int task = 0; task < TASK_COUNT; task++) {
      small.addTask(computeFor(2 + task % 3));
    }
    small.startRun(RunCreated.newBuilder().setUser("alice"));
    Scenario large = cluster.createAnotherRun();
    large.addTask(computeFor(1)).setRequirements(Requirements.newBuilder().setMilliCpus(4000));
    large.startRun(RunCreated.newBuilder().setUser("alice"));

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(large.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  @Test
  void claimOfALowerPriorityDoesNotKeepSlotsFromAHigherOne() {
    Scenario occupant = cluster.createAnotherRun();
    for (int task = 0; task < 3; task++) {
      occupant.addTask(computeFor(3600));
    }
    occupant.startRun(RunCreated.newBuilder().setUser("carol"));
    Scenario low = cluster.createAnotherRun();
    for (int task = 0; task < 3; task++) {
      low.addTask(computeFor(3600)).setRequirements(Requirements.newBuilder().setMilliCpus(4000));
    }
    low.startRun(RunCreated.newBuilder().setUser("bob").setPriority(RunPriority.RUN_PRIORITY_LOW));

    Scenario normal = startRun("alice", 3600);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(countAssignedTasks(normal)).isEqualTo(9);
  }

  @Test
  void receiverGivesItsQuotaToItsSender() {
    setQuota("alice", 1);
    Scenario run = cluster.createAnotherRun();
    run.addTask(Scenario.CONNECT, Scenario.DRAIN);
    run.addTask(computeFor(2));
    run.addTask(Scenario.CONNECT, Scenario.sendTo(0)).addDependencies(1).addReceivers(0);
    run.startRun(RunCreated.newBuilder().setUser("alice"));

    assertThat(run.finishRun()).containsOnly(1);
  }

  @Test
  void pausedRunGivesItsQuotaToAnotherRunOfItsUser() {
    setQuota("alice", 2);
    Scenario first = startRun("alice", 3600);
    Scenario second = startRun("alice", 3600);
    assertThat(countAssignedTasks(second)).isZero();

    first.freezeRun();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(countAssignedTasks(second)).isEqualTo(2);
  }

  @Test
  void loansStayWithinTheQuota() {
    setQuota("alice", 2);
    startRun("nightly", 3600);
    Scenario build = startRun("alice", 3600);

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(countAssignedTasks(build)).isEqualTo(2);
  }

  @Test
  void runThatMatchesNoWorkerDoesNotKeepAnotherFromBorrowing() {
    startRun("nightly", 3600);
    Scenario unmatched = cluster.createAnotherRun();
    unmatched
        .addTask(computeFor(1))
        .setRequirements(Requirements.newBuilder().setMilliCpus(1000).putLabels("gpu", "none"));
    unmatched.startRun(RunCreated.newBuilder().setUser("bob"));
    Scenario build = startRun("alice", 3600);

    simulation.runFor(Duration.ofSeconds(1));

    assertThat(countAssignedTasks(build)).isEqualTo(3);
  }

  @Test
  void shortBuildBorrowsSlotsFromLongTasks() {
    Scenario nightly = startRun("nightly", 3600);
    Scenario build = cluster.createAnotherRun();
    build.addTask(computeFor(1));
    build.addTask(computeFor(1)).addDependencies(0);
    build.startRun(RunCreated.newBuilder().setUser("alice"));

    simulation.runFor(Duration.ofMillis(2500));

    assertThat(build.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
    assertThat(build.getTask(0).getCurrent().getAssignedAtRunningTimeMs()).isLessThan(100);
    assertThat(nightly.getAttemptNumbers()).containsOnly(1);
  }

  @Test
  void workerLendsAQuarterOfItsSlots() {
    startRun("nightly", 3600);
    Scenario build = startRun("alice", 3600);

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(countAssignedTasks(build)).isEqualTo(3);
  }

  @Test
  void lowerPriorityBorrowsNothing() {
    startRun("nightly", 3600);
    Scenario build = startRun("alice", RunPriority.RUN_PRIORITY_LOW, 1);

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(build.getTask(0).getPhase()).isEqualTo(TaskState.Phase.PENDING);
  }

  @Test
  void taskWithALongEstimateBorrowsNothing() {
    startRun("nightly", 3600);
    Scenario build = cluster.createAnotherRun();
    build.addTask(computeFor(60)).setEstimatedDurationMs(60_000);
    build.startRun(RunCreated.newBuilder().setUser("alice"));

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(build.getTask(0).getPhase()).isEqualTo(TaskState.Phase.PENDING);
  }

  @Test
  void taskWithSeveralSlotsLendsNone() {
    Scenario nightly = cluster.createAnotherRun();
    for (int task = 0; task < 5; task++) {
      nightly
          .addTask(computeFor(3600))
          .setRequirements(Requirements.newBuilder().setMilliCpus(4000));
    }
    nightly.startRun(RunCreated.newBuilder().setUser("nightly"));
    Scenario build = startRun("alice", 1);

    simulation.runFor(Duration.ofSeconds(5));

    assertThat(build.getTask(0).getPhase()).isEqualTo(TaskState.Phase.PENDING);
  }

  @Test
  void runsFinishUnderRandomFaultsPrioritiesAndQuotas() {
    for (long seed = 1; seed <= SEED_COUNT; seed++) {
      assertThat(RandomSharing.addTo(new RandomScenario(seed, Interceptor.NONE)).run())
          .containsKey("run states entered: RUNNING");
    }
  }

  /** A free worker chose a task for its local inputs, whose cycle could not start. */
  @Test
  void blockedCycleDoesNotKeepTheFirstTaskOfItsQueueWaiting() {
    var scenario = new RandomScenario(127, Interceptor.NONE, Contention.ALL);

    assertThat(RandomSharing.addTo(scenario).run()).containsKey("run states entered: SUCCEEDED");
  }

  private Scenario startRun(String user, int taskSeconds) {
    return startRun(user, RunPriority.RUN_PRIORITY_NORMAL, taskSeconds);
  }

  private Scenario startRun(String user, RunPriority priority, int taskSeconds) {
    Scenario run = cluster.createAnotherRun();
    for (int task = 0; task < TASK_COUNT; task++) {
      run.addTask(computeFor(taskSeconds));
    }
    run.startRun(RunCreated.newBuilder().setUser(user).setPriority(priority));
    return run;
  }

  private void setQuota(String user, int slotCount) {
    simulation.client.commitRecord(
        LogRecord.newBuilder()
            .setUserSaved(User.newBuilder().setName(user).setMaxSlots(slotCount)));
    simulation.runFor(Duration.ofMillis(500));
  }

  private static int countAssignedTasks(Scenario run) {
    return (int)
        IntStream.range(0, TASK_COUNT)
            .filter(task -> run.getTask(task).getPhase() == TaskState.Phase.ASSIGNED)
            .count();
  }
}
