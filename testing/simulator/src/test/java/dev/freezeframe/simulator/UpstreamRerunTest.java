package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task of 10 s is restarted after 7 s, while a receiver allows 15 s for it. */
final class UpstreamRerunTest {
  private static final int TIMEOUT_SECONDS = 15;

  private final Scenario scenario = new Scenario();

  @Test
  void sparedReceiverGetsItsWholeTimeoutAgain() {
    scenario.addTask(CONNECT, computeFor(10), sendTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN).setTimeoutMs(TIMEOUT_SECONDS * 1000);

    restartFirstTask();

    assertThat(scenario.finishRun()).containsExactly(2, 1);
  }

  @Test
  void receiverOfAPendingSenderGetsItsWholeTimeoutAgain() {
    scenario.addTask(computeFor(10));
    scenario.addTask(CONNECT, sendTo(2)).addDependencies(0).addReceivers(2);
    scenario.addTask(CONNECT, DRAIN).setTimeoutMs(TIMEOUT_SECONDS * 1000);

    restartFirstTask();

    assertThat(scenario.finishRun()).containsExactly(2, 1, 1);
  }

  @Test
  void waitingReceiveGetsItsWholeTimeoutAgain() {
    scenario.addTask(CONNECT, computeFor(10), sendTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(TIMEOUT_SECONDS));

    restartFirstTask();

    assertReceiverGetsTheMessage(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void receiverWhoseWaitHasExpiredIsNotSpared(int timeoutSeconds) {
    scenario.addTask(CONNECT, computeFor(10), sendTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(timeoutSeconds), DRAIN);

    restartFirstTask();

    assertThat(scenario.finishRun()).containsExactly(2, 2);
  }

  @Test
  void receiverOfAPendingSenderCanAddUpShortWaits() {
    scenario.addTask(computeFor(10));
    scenario.addTask(CONNECT, sendTo(2)).addDependencies(0).addReceivers(2);
    scenario.addTask(
        Stream.concat(
                Stream.of(CONNECT), Stream.generate(() -> receiveWithin(1)).limit(TIMEOUT_SECONDS))
            .toArray(Instruction[]::new));

    restartFirstTask();

    assertReceiverGetsTheMessage(2);
  }

  @Test
  void receiverThatTimesOutBeforeItsSendersWorkerIsFencedRunsAgain() {
    Duration timeout = ClusterShape.FENCE_TIMEOUT.multipliedBy(5).dividedBy(6);
    scenario
        .addTask(CONNECT, new Instruction.Compute(timeout.dividedBy(2)), sendTo(1))
        .addReceivers(1);
    scenario.addTask(CONNECT, DRAIN).setTimeoutMs(timeout.toMillis());
    scenario.startRun(RunCreated.newBuilder().setFailurePolicy(FailurePolicy.FAILURE_POLICY_STOP));
    assertThat(scenario.getWorkerOf(0)).isNotEqualTo(scenario.getWorkerOf(1));

    scenario.getWorkerOf(0).getProcess().stall(Scenario.BEYOND_FENCE_TIMEOUT);

    assertReceiverGetsTheMessage(1);
  }

  @Test
  void receiveOutlastsAPartitionThatHasClosedNoConnection() {
    scenario.addTask(CONNECT, computeFor(1), sendTo(1), computeFor(10)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(3));
    scenario.startRun();

    scenario.simulation.network.holdFrames(
        scenario.getWorkerOf(0).getId(), scenario.getWorkerOf(1).getId());
    scenario.simulation.runFor(Duration.ofSeconds(4));
    scenario.simulation.network.removeFaults();

    assertReceiverGetsTheMessage(1);
  }

  @Test
  void receiverThatHasGivenUpBeforeAProducersWorkerIsFencedRunsAgain() {
    scenario.addTask(computeFor(1));
    scenario.addTask(CONNECT, sendTo(2)).addDependencies(0).addReceivers(2);
    scenario.addTask(CONNECT, receiveWithin(2));
    scenario.startRun();

    scenario.getWorkerOf(0).getProcess().stall(Scenario.BEYOND_FENCE_TIMEOUT);
    scenario.finishRun();

    assertReceiverGetsTheMessage(2);
  }

  @Test
  void rerunReceiverOutlastsTheAbsenceOfItsSendersOnlyWorker() {
    SimulatedWorker worker = List.copyOf(scenario.simulation.getWorkers()).getFirst();
    scenario
        .addTask(CONNECT, computeFor(1), sendTo(1))
        .addReceivers(1)
        .getRequirementsBuilder()
        .putLabels(SimulatedWorker.ID_LABEL, worker.getId());
    scenario.addTask(CONNECT, receiveWithin(3));
    scenario.startRun();

    worker.getProcess().stall(Duration.ofSeconds(30));
    scenario.finishRun();

    assertReceiverGetsTheMessage(1);
  }

  @Test
  void receiverOutlastsTheAbsenceOfTheOnlyWorkerOfItsSendersProducer() {
    SimulatedWorker worker = List.copyOf(scenario.simulation.getWorkers()).getFirst();
    scenario
        .addTask(computeFor(1))
        .getRequirementsBuilder()
        .putLabels(SimulatedWorker.ID_LABEL, worker.getId());
    scenario.addTask(CONNECT, sendTo(2)).addDependencies(0).addReceivers(2);
    scenario.addTask(CONNECT, receiveWithin(3));
    scenario.startRun();

    worker.getProcess().stall(Duration.ofSeconds(30));
    scenario.finishRun();

    assertReceiverGetsTheMessage(2);
  }

  @Test
  void receiverOutlastsTheAbsenceOfTheOnlyWorkerOfASenderThatHasNotStarted() {
    SimulatedWorker worker = List.copyOf(scenario.simulation.getWorkers()).getLast();
    worker.getProcess().stall(Duration.ofSeconds(30));
    scenario.simulation.runFor(Scenario.BEYOND_FENCE_TIMEOUT);
    scenario
        .addTask(CONNECT, sendTo(1))
        .addReceivers(1)
        .getRequirementsBuilder()
        .putLabels(SimulatedWorker.ID_LABEL, worker.getId());
    scenario.addTask(CONNECT, receiveWithin(3));
    scenario.startRun();

    assertThat(scenario.finishRun()).containsExactly(1, 1);
    assertReceiverGetsTheMessage(1);
  }

  @Test
  void receiveTimesOutWhileItsSenderWaitsForAHealthyProducer() {
    scenario.addTask(computeFor(10));
    scenario.addTask(CONNECT, sendTo(2)).addDependencies(0).addReceivers(2);
    scenario.addTask(CONNECT, receiveWithin(3));
    scenario.startRun();

    scenario.simulation.runFor(Duration.ofSeconds(4));

    assertThat(scenario.getTask(2).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  /** The receiver is pending, live or finished at the restart. */
  @ParameterizedTest
  @ValueSource(ints = {7, 9, 15})
  void receiverThatStartsLateKeepsItsDistanceToARerunProducer(int restartSeconds) {
    scenario.addTask(computeFor(10));
    scenario.addTask(CONNECT, sendTo(3)).addDependencies(0).addReceivers(3);
    scenario.addTask(computeFor(8));
    scenario.addTask(CONNECT, receiveWithin(4)).addDependencies(2);

    restartFirstTaskAfter(restartSeconds);

    assertReceiverGetsTheMessage(3);
  }

  @Test
  void receiverThatStartsLateKeepsItsDistanceToARerunSender() {
    scenario.addTask(CONNECT, computeFor(10), sendTo(2)).addReceivers(2);
    scenario.addTask(computeFor(8));
    scenario.addTask(CONNECT, receiveWithin(4)).addDependencies(1);

    restartFirstTaskAfter(15);

    assertReceiverGetsTheMessage(2);
  }

  @Test
  void rerunOfACommonAncestorExtendsNoTimeout() {
    scenario.addTask(computeFor(10));
    scenario.addTask(CONNECT, computeFor(100)).addDependencies(0).addReceivers(3);
    scenario.addTask(computeFor(1)).addDependencies(0);
    scenario.addTask(CONNECT, receiveWithin(3)).addDependencies(2);
    restartFirstTask();
    scenario.waitUntil(() -> scenario.getTask(3).getPhase() == TaskState.Phase.ASSIGNED);

    scenario.simulation.runFor(Duration.ofSeconds(4));

    assertThat(scenario.getTask(3).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  @Test
  void pollerOutlastsAPartition() {
    scenario.addTask(CONNECT, computeFor(2), sendTo(1), computeFor(30)).addReceivers(1);
    scenario.addTask(
        Stream.concat(
                Stream.of(CONNECT),
                Stream.of(1, 1, 1, 1)
                    .flatMap(seconds -> Stream.of(receiveWithin(0), computeFor(seconds))))
            .toArray(Instruction[]::new));
    scenario.startRun();
    SimulatedWorker senderWorker = scenario.getWorkerOf(0);

    scenario.simulation.getWorkers().stream()
        .filter(worker -> !worker.equals(senderWorker))
        .forEach(
            worker -> scenario.simulation.network.holdFrames(senderWorker.getId(), worker.getId()));
    scenario.simulation.runFor(Duration.ofSeconds(15));

    assertThat(scenario.finishRun()).containsExactly(1, 1);
    assertReceiverGetsTheMessage(1);
  }

  /** Without the restart, the relay sends after 11 s. */
  @Test
  void receiverOfAnEarlyRelayKeepsItsDistanceToIt() {
    scenario.addTask(CONNECT, computeFor(30)).addReceivers(2);
    scenario.addTask(computeFor(10));
    scenario.addTask(CONNECT, receiveWithin(1), sendTo(3)).addDependencies(1).addReceivers(3);
    scenario.addTask(CONNECT, receiveWithin(13));

    restartFirstTaskAfter(13);

    assertReceiverGetsTheMessage(3);
  }

  @Test
  void receiverBehindTheOutputOfAHeldReceiverIsHeldWithIt() {
    scenario.addTask(CONNECT, computeFor(30)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(2));
    scenario.addTask(CONNECT, sendTo(3)).addDependencies(1).addReceivers(3);
    scenario.addTask(CONNECT, receiveWithin(6));
    scenario.startRun();

    scenario.simulation.network.holdFrames(
        scenario.getWorkerOf(0).getId(), scenario.getWorkerOf(1).getId());
    scenario.simulation.runFor(Duration.ofSeconds(8));
    scenario.simulation.network.removeFaults();

    assertReceiverGetsTheMessage(3);
  }

  @Test
  void receiverThatNeverWaitsTimesOutWhileItsSenderHasNoWorker() {
    scenario
        .addTask(CONNECT, sendTo(1))
        .addReceivers(1)
        .getRequirementsBuilder()
        .putLabels(SimulatedWorker.ID_LABEL, "absent");
    scenario.addTask(CONNECT, computeFor(1000)).setTimeoutMs(3000);
    scenario.startRun();

    scenario.simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.FAILED);
  }

  @Test
  void receiverThatWaitsOnlyAfterAHoldGetsTheHeldTime() {
    SimulatedWorker worker = List.copyOf(scenario.simulation.getWorkers()).getLast();
    worker.getProcess().stall(Scenario.BEYOND_FENCE_TIMEOUT.plusSeconds(10));
    scenario.simulation.runFor(Scenario.BEYOND_FENCE_TIMEOUT);
    scenario
        .addTask(CONNECT, computeFor(15), sendTo(1))
        .addReceivers(1)
        .getRequirementsBuilder()
        .putLabels(SimulatedWorker.ID_LABEL, worker.getId());
    scenario.addTask(CONNECT, computeFor(15), DRAIN).setTimeoutMs(18_000);
    scenario.startRun();

    assertThat(scenario.finishRun()).containsExactly(1, 1);
    assertReceiverGetsTheMessage(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiveOutlastsTheDelayedCommitOfItsSenderAndThenExpiresOnlyIfThatFailed(boolean fails) {
    scenario
        .addTask(CONNECT, computeFor(1), fails ? new Instruction.Fail() : computeFor(0))
        .addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(3));
    // Keeps the run from ending with the failure.
    scenario.addTask(computeFor(100));
    scenario.startRun();

    scenario.simulation.log.setCommitDelay(Duration.ofSeconds(6));
    scenario.simulation.runFor(Duration.ofSeconds(5));
    scenario.simulation.log.setCommitDelay(Duration.ZERO);
    scenario.waitUntil(() -> scenario.getTask(0).getPhase() != TaskState.Phase.ASSIGNED);
    assertThat(scenario.getTask(1).getCurrent().getHasExpiredWait()).isFalse();

    scenario.simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
    assertThat(scenario.getTask(1).getCurrent().getHasExpiredWait()).isEqualTo(fails);
  }

  @Test
  void receiverOutlastsASaveThatWaitsForASilentWorker() {
    scenario.addTask(CONNECT, computeFor(1)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(2));
    scenario.startRun();
    List<SimulatedWorker> busyWorkers = List.of(scenario.getWorkerOf(0), scenario.getWorkerOf(1));
    Duration stall = ClusterShape.FENCE_TIMEOUT.minusMillis(500);

    scenario.getAttempt(0).isReplicationBlocked = true;
    scenario.simulation.getWorkers().stream()
        .filter(worker -> !busyWorkers.contains(worker))
        .forEach(worker -> worker.getProcess().stall(stall));
    scenario.simulation.runFor(stall);
    scenario.getAttempt(0).isReplicationBlocked = false;

    assertThat(scenario.getTask(1).getCurrent().getHasExpiredWait()).isFalse();
    assertThat(scenario.finishRun()).containsExactly(1, 1);
  }

  @Test
  void receiverStaysHeldAcrossAFailoverWhileTheWorkerOfAProducerIsDown() {
    scenario.addTask(computeFor(1));
    scenario.addTask(CONNECT, sendTo(2)).addDependencies(0).addReceivers(2);
    scenario.addTask(CONNECT, receiveWithin(2));
    scenario.startRun();
    scenario.getWorkerOf(0).getProcess().stall(Scenario.BEYOND_FENCE_TIMEOUT);
    scenario.simulation.runFor(Duration.ofSeconds(2));

    scenario.simulation.log.deposeLeader(Duration.ZERO);
    scenario.simulation.runFor(Duration.ofSeconds(2));

    assertThat(scenario.getTask(2).getCurrent().getHasExpiredWait()).isFalse();
  }

  /** No relay adds the time that it takes to detect a late commit. */
  @Test
  void receiveBehindRelaysEndsBeforeTheDelayedCommitOfTheirSender() {
    Scenario chain = new Scenario(new ClusterShape(4, 4, 2, false), Interceptor.NONE);
    chain.addTask(CONNECT, computeFor(1)).addReceivers(1);
    for (int relay = 1; relay < 6; relay++) {
      chain.addTask(CONNECT, DRAIN).addReceivers(relay + 1);
    }
    chain.addTask(CONNECT, receiveWithin(3));
    chain.startRun();

    chain.simulation.log.setCommitDelay(Duration.ofSeconds(6));
    chain.simulation.runFor(Duration.ofSeconds(5));
    assertThat(chain.getTask(0).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);
    assertThat(chain.getAttempt(6).history.succeeded).isTrue();
    chain.simulation.log.setCommitDelay(Duration.ZERO);

    assertThat(chain.finishRun()).containsOnly(1);
    assertThat(chain.getTask(6).getCurrent().getHasExpiredWait()).isFalse();
  }

  @Test
  void receiverBehindTheOutputOfAReceiverOutlastsTheirDelayedCommits() {
    scenario.addTask(CONNECT, computeFor(1)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.addTask(CONNECT, sendTo(3)).addDependencies(1).addReceivers(3);
    scenario.addTask(CONNECT, receiveWithin(4));
    scenario.startRun();

    scenario.simulation.log.setCommitDelay(Duration.ofSeconds(6));
    scenario.simulation.runFor(Duration.ofSeconds(5));
    scenario.simulation.log.setCommitDelay(Duration.ZERO);

    assertReceiverGetsTheMessage(3);
  }

  @Test
  void receiverThatHasEndedBeforeTheCommitOfALostSenderRunsAgain() {
    scenario.addTask(CONNECT, computeFor(1), sendTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();
    SimulatedWorker senderWorker = scenario.getWorkerOf(0);

    scenario.holdReports(senderWorker);
    scenario.waitUntil(() -> scenario.getTask(1).getPhase() == TaskState.Phase.SUCCEEDED);
    assertThat(scenario.getTask(0).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);
    assertThat(scenario.getAttemptNumbers()).containsExactly(1, 1);
    scenario.waitUntil(() -> scenario.getTask(0).getCurrent().getNumber() > 1);

    assertThat(scenario.finishRun()).containsExactly(2, 2);
  }

  @Test
  void pollerOutlastsThePartitionOfOneSenderDespiteAMessageOfAnother() {
    scenario.addTask(CONNECT, computeFor(2), sendTo(2), computeFor(30)).addReceivers(2);
    scenario.addTask(CONNECT, computeFor(8), sendTo(2), computeFor(30)).addReceivers(2);
    scenario.addTask(
        Stream.concat(
                Stream.of(CONNECT),
                Stream.of(1, 1, 1, 1, 1, 5, 0)
                    .flatMap(seconds -> Stream.of(receiveWithin(0), computeFor(seconds))))
            .toArray(Instruction[]::new));
    scenario.startRun();

    scenario.simulation.network.blockFrames(
        scenario.getWorkerOf(0).getId(), scenario.getWorkerOf(2).getId());
    scenario.simulation.runFor(Duration.ofSeconds(11));

    assertThat(scenario.finishRun()).containsExactly(1, 1, 1);
    assertThat(scenario.getAttempt(2).history.getReceivedCount(0)).isOne();
  }

  @Test
  void pollerDoesNotGiveUpInAPartitionBeforeItDrains() {
    scenario.addTask(CONNECT, computeFor(2), sendTo(1), computeFor(10)).addReceivers(1);
    scenario.addTask(
        Stream.of(
                Stream.of(CONNECT),
                Stream.of(1, 1, 1, 1, 1)
                    .flatMap(seconds -> Stream.of(receiveWithin(0), computeFor(seconds))),
                Stream.of(DRAIN))
            .flatMap(instructions -> instructions)
            .toArray(Instruction[]::new));
    scenario.startRun();

    scenario.simulation.network.holdFrames(
        scenario.getWorkerOf(0).getId(), scenario.getWorkerOf(1).getId());
    scenario.simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.finishRun()).containsExactly(1, 1);
    assertReceiverGetsTheMessage(1);
    // Without the partition, the polls at 0, 1 and perhaps 2 s find nothing.
    assertThat(scenario.getAttempt(1).timeouts.getExpiredCountAtLastMessage())
        .isLessThanOrEqualTo(3);
  }

  @Test
  void receiverOutlastsThePendingRestartOfItsSender() {
    scenario.addTask(CONNECT, computeFor(1), sendTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(2));
    scenario.startRun();

    scenario.getWorkerOf(0).getProcess().stall(Scenario.BEYOND_FENCE_TIMEOUT);
    scenario.sendCommand(Commands.createRestart(0));
    scenario.waitUntil(() -> scenario.getTask(0).hasUnreaped());

    assertReceiverGetsTheMessage(1);
  }

  @Test
  void receiverOutlastsAnUndeliveredAssignmentOfItsSender() {
    SimulatedWorker worker = List.copyOf(scenario.simulation.getWorkers()).getLast();
    scenario.addTask(computeFor(1));
    scenario
        .addTask(CONNECT, sendTo(2))
        .addDependencies(0)
        .addReceivers(2)
        .getRequirementsBuilder()
        .putLabels(SimulatedWorker.ID_LABEL, worker.getId());
    scenario.addTask(CONNECT, new Instruction.Call(createReceive(1100))).addDependencies(0);
    scenario.startRun();
    scenario.simulation.runFor(Duration.ofMillis(200));

    scenario.isolateWorker(worker);
    scenario.simulation.runFor(Duration.ofSeconds(2));

    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);
    assertThat(scenario.getTask(2).getCurrent().getHasExpiredWait()).isFalse();
  }

  @Test
  void receiverOutlastsAFetchThatWaitsForASilentWorker() {
    assertReceiverOutlastsAStalledFetch(2);
  }

  @Test
  void shortReceiveOutlastsAFetchThatWaitsForASilentWorker() {
    assertReceiverOutlastsAStalledFetch(1);
  }

  private void assertReceiverOutlastsAStalledFetch(int timeoutSeconds) {
    SimulatedWorker idleWorker = List.copyOf(scenario.simulation.getWorkers()).getLast();
    scenario.addTask(CONNECT, sendTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(timeoutSeconds));
    scenario.simulation.fetchBlockedTasks.add(0);
    scenario.startRun();
    assertThat(List.of(scenario.getWorkerOf(0), scenario.getWorkerOf(1)))
        .doesNotContain(idleWorker);
    Duration stall = ClusterShape.FENCE_TIMEOUT.minusMillis(500);

    idleWorker.getProcess().stall(stall);
    scenario.simulation.runFor(stall);
    scenario.simulation.fetchBlockedTasks.clear();

    assertReceiverGetsTheMessage(1);
  }

  @Test
  void receiverOutlastsTheSilenceOfAWorkerThatHoldsThePoolSlotOfItsSender() {
    scenario.poolDepths.put("pool", 1);
    scenario.addTask(computeFor(1)).setPriority(1000).getRequirementsBuilder().setPool("pool");
    scenario.addTask(CONNECT, sendTo(2)).addReceivers(2).getRequirementsBuilder().setPool("pool");
    scenario.addTask(CONNECT, receiveWithin(2));
    scenario.startRun();

    scenario.getWorkerOf(0).getProcess().stall(Duration.ofMillis(2300));

    assertReceiverGetsTheMessage(2);
  }

  @Test
  void receiverOutlastsTheWaitOfARestartedSenderForItsPool() {
    scenario.poolDepths.put("pool", 1);
    scenario
        .addTask(CONNECT, computeFor(1), sendTo(1))
        .addReceivers(1)
        .setPriority(1000)
        .getRequirementsBuilder()
        .setPool("pool");
    scenario.addTask(CONNECT, receiveWithin(3));
    scenario.addTask(computeFor(20)).getRequirementsBuilder().setPool("pool");

    restartFirstTaskAfter(3);

    assertThat(scenario.finishRun()).containsExactly(2, 2, 1);
    assertReceiverGetsTheMessage(1);
  }

  @Test
  void receiverOutlastsASaveOnAWorkerThatReachesOnlyTheLeader() {
    assertReceiverOutlastsAPartitionedSave(4200, Duration.ofSeconds(4));
  }

  @Test
  void shortReceiveOutlastsASaveOnAWorkerThatReachesOnlyTheLeader() {
    assertReceiverOutlastsAPartitionedSave(3300, Duration.ofSeconds(3));
  }

  private void assertReceiverOutlastsAPartitionedSave(long timeoutMs, Duration partitionLength) {
    scenario.addTask(computeFor(1));
    // The label keeps the sender from starting early beside its dependency.
    scenario
        .addTask(CONNECT, sendTo(2))
        .addDependencies(0)
        .addReceivers(2)
        .getRequirementsBuilder()
        .putLabels(SimulatedWorker.ID_LABEL, "worker-3");
    scenario.addTask(CONNECT, new Instruction.Call(createReceive(timeoutMs)));
    scenario.startRun();

    String isolatedId = scenario.getWorkerOf(0).getId();
    scenario.simulation.getWorkers().stream()
        .filter(worker -> !worker.getId().equals(isolatedId))
        .forEach(worker -> scenario.simulation.network.blockFrames(isolatedId, worker.getId()));
    scenario.simulation.runFor(partitionLength);
    assertThat(scenario.getTask(2).getCurrent().getHasExpiredWait()).isFalse();
    scenario.simulation.network.removeFaults();

    assertReceiverGetsTheMessage(2);
  }

  /** The hold disturbs a receiver, whose rerun repeats the wait. */
  @Test
  void rerunThatWaitsForItsPoolRestartsItsCycleAtMostOnce() {
    scenario.poolDepths.put("pool", 1);
    scenario.addTask(CONNECT, new Instruction.ArmTimer(), sendTo(1), DRAIN).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(10));
    scenario.addTask(computeFor(4)).addDependencies(1).getRequirementsBuilder().setPool("pool");
    scenario.addTask(computeFor(4)).addDependencies(1).getRequirementsBuilder().setPool("pool");
    scenario.addTask(CONNECT, sendTo(0)).addDependencies(2).addDependencies(3).addReceivers(0);
    scenario.startRun();
    scenario.finishRun();

    scenario.executeCommand(Commands.createRestart(0));

    assertThat(scenario.finishRun()).allMatch(number -> number <= 3);
  }

  @Test
  void workerThatNoTaskNeedsHoldsNoReceiverBehindAPool() {
    scenario.poolDepths.put("pool", 1);
    scenario.addTask(computeFor(20)).setPriority(1000).getRequirementsBuilder().setPool("pool");
    scenario.addTask(CONNECT, sendTo(2)).addReceivers(2).getRequirementsBuilder().setPool("pool");
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();

    scenario.simulation.getWorker("worker-3").getProcess().stall(Scenario.BEYOND_FENCE_TIMEOUT);
    scenario.simulation.runFor(Scenario.BEYOND_FENCE_TIMEOUT);

    assertThat(scenario.getAttempt(2).heldCallCount).isZero();
  }

  @Test
  void slowSaveHoldsNoReceiverWhileOnePeerAnswers() {
    scenario.addTask(CONNECT, computeFor(1)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();

    scenario.getAttempt(0).isReplicationBlocked = true;
    scenario.simulation.network.holdFrames(scenario.getWorkerOf(0).getId(), "worker-3");
    scenario.simulation.runFor(Duration.ofSeconds(6));

    assertThat(scenario.getAttempt(1).heldCallCount).isZero();
  }

  private void restartFirstTaskAfter(int seconds) {
    scenario.startRun();
    scenario.simulation.runFor(Duration.ofSeconds(seconds));
    scenario.executeCommand(Commands.createRestart(0));
  }

  private void restartFirstTask() {
    scenario.startRun();
    scenario.simulation.runFor(Duration.ofSeconds(7));
    scenario.freezeRun();
    scenario.executeCommand(Commands.createRestart(0));
    scenario.executeCommand(Commands.createResume());
  }

  private void assertReceiverGetsTheMessage(int receiver) {
    scenario.waitUntil(() -> scenario.getTask(receiver).getPhase() == TaskState.Phase.SUCCEEDED);
    assertThat(scenario.getTask(receiver).getCurrent().getResult().getEndpoint().getInboundList())
        .anyMatch(inbound -> inbound.getReceivedCount() == 1);
  }

  private static Instruction receiveWithin(int seconds) {
    return new Instruction.Call(createReceive(seconds * 1000L));
  }

  private static Request createReceive(long timeoutMs) {
    return new Request.Receive(1, OptionalLong.of(Duration.ofMillis(timeoutMs).toNanos()));
  }
}
