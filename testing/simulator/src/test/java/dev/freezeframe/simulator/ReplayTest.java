package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.closeChannelTo;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.receiveWithin;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender that runs again disturbs its receivers only if its messages differ. */
final class ReplayTest {
  private static final Duration DOWNTIME = Duration.ofSeconds(5);
  private static final Instruction POLL = receiveWithin(Duration.ZERO);

  private final Scenario scenario = new Scenario();
  private final Simulation simulation = scenario.simulation;

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("freezeframe.seeds", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void crashOfAWorkerRerunsOnlyItsOwnTasksOfADeterministicGraph(int seed) {
    var events = new EventQueue(seed);
    int workerCount = events.drawInt(3, 5);
    var cluster =
        new Simulation(
            events, new ClusterShape(workerCount, workerCount, 4, false), Interceptor.NONE);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.client.submitRun(ReplayWorkload.generateWorkload(events, true, () -> false));
    cluster.runFor(Duration.ofMillis(events.drawInt(500, 6000)));
    String run = cluster.state.getRunIds().getFirst();
    List<TaskState> before = cluster.state.getRun(run).getTasksList();
    String victim = events.drawElement(before).getCurrent().getWorker().getWorker();

    cluster.crashNode(cluster.getWorker(victim), events.drawDuration(Simulation.MAX_FAULT_MS));

    cluster.runFor(Duration.ofMillis(Simulation.MAX_FAULT_MS + 3000));
    new ProgressCheck(cluster).requireCompletion();
    assertThat(cluster.state.getRun(run).getTasksList())
        .flatMap(TaskState::getEarlierList)
        .allMatch(attempt -> attempt.getWorker().getWorker().equals(victim))
        .allMatch(attempt -> attempt.getNumber() == 1);
  }

  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    Set<String> exercised = new HashSet<>();
    for (long seed = 1; seed <= 100; seed++) {
      exercised.addAll(new ReplayScenario(seed, Interceptor.NONE).run().keySet());
    }
    assertThat(exercised)
        .contains(
            "prefixes repeated",
            "suspended receivers continued",
            "suspended receivers superseded",
            "awaiting receivers superseded by REPLAY_ABANDONED",
            "awaiting receivers superseded by ATTEMPT_FINISHED",
            "awaiting receivers superseded by EPOCH_COMMAND");
  }

  @Test
  void differentMessageSparesTheReceiverWhosePrefixHasBeenRepeated() {
    scenario
        .addTask(CONNECT, repeatTo(1), sendTo(2), computeFor(10), repeatTo(1))
        .addReceivers(1)
        .addReceivers(2);
    scenario.addTask(CONNECT, DRAIN);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();

    crashWorkerOf(0);

    assertThat(scenario.finishRun()).containsExactly(2, 1, 2);
    assertThat(scenario.getAttempt(1).history.getReceivedCount(0)).isEqualTo(2);
    assertThat(scenario.getTask(2).getCurrent().getExplanation().getReason())
        .isEqualTo("task-0 ran again and did not repeat its messages");
  }

  @Test
  void differenceAtOneMessageIsFoundWithinAsManyMessagesAgain() {
    List<Instruction> program = new ArrayList<>(List.of(CONNECT));
    for (int number = 1; number <= 40; number++) {
      program.addAll(List.of(number == 3 ? sendTo(1) : repeatTo(1), computeFor(1)));
    }
    scenario.addTask(_ -> program).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(30));

    crashWorkerOf(0);

    scenario.waitUntil(() -> scenario.getAttemptNumbers().get(1) == 2);
    assertThat(scenario.getAttempt(0).history.getSentMessages(1)).hasSize(4);
  }

  /** The receiver has seen the end after two messages, and its dependent has finished too. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void finishedReceiverIsKeptOnlyIfTheChannelEndsAtTheSameMessage(int replayedCount) {
    scenario
        .addTask(
            attempt ->
                List.of(
                    CONNECT,
                    new Instruction.Send(
                        1,
                        attempt.getNumber() == 1 ? 2 : replayedCount,
                        0,
                        Instruction.Content.NOTHING),
                    closeChannelTo(1),
                    computeFor(10)))
        .addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.addTask(computeFor(1)).addDependencies(1);
    scenario.startRun();
    scenario.waitUntil(() -> scenario.getTask(2).getPhase() == TaskState.Phase.SUCCEEDED);

    crashWorkerOf(0);

    int expectedNumber = replayedCount == 2 ? 1 : 2;
    assertThat(scenario.finishRun()).containsExactly(2, expectedNumber, expectedNumber);
  }

  @Test
  void retryOfAFailedSenderKeepsItsReceiver() {
    scenario
        .addTask(
            attempt ->
                List.of(
                    CONNECT,
                    repeatTo(1),
                    computeFor(1),
                    attempt.getNumber() == 1 ? new Instruction.Fail() : repeatTo(1)))
        .setRetries(1)
        .addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();

    assertThat(scenario.finishRun()).containsExactly(2, 1);
  }

  /** The answer is in the receiver's log from the start, and each poll would find it. */
  @Test
  void replayGetsNoAnswerBeforeItHasRepeatedTheRequest() {
    scenario
        .addTask(
            CONNECT,
            POLL,
            computeFor(1),
            POLL,
            new Instruction.Send(1, 1, 0, Instruction.Content.NOTHING),
            new Instruction.ReceiveUntil(1),
            computeFor(10))
        .addReceivers(1);
    scenario.addTask(CONNECT, new Instruction.ReceiveUntil(1), repeatTo(0), DRAIN).addReceivers(0);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(3));

    crashWorkerOf(0);

    assertThat(scenario.finishRun()).containsExactly(2, 1);
    assertThat(scenario.getAttempt(0).history.channelEvents.getFirst())
        .isInstanceOf(AttemptHistory.Sent.class);
  }

  /** In a new execution of both, the peer's message comes first. */
  @Test
  void replayThatWaitsInsteadOfSendingIsAbandoned() {
    scenario
        .addTask(
            attempt ->
                attempt.getNumber() == 1
                    ? List.of(CONNECT, repeatTo(1), new Instruction.ReceiveUntil(1), computeFor(10))
                    : List.of(CONNECT, new Instruction.ReceiveUntil(1), repeatTo(1)))
        .addReceivers(1);
    scenario.addTask(CONNECT, repeatTo(0), DRAIN).addReceivers(0);
    scenario.startRun();

    crashWorkerOf(0);

    assertThat(scenario.finishRun()).containsExactly(3, 2);
  }

  @Test
  void failureOfAnAwaitedReplayOnACycleUsesNoRetry() {
    scenario
        .addTask(
            attempt ->
                attempt.getNumber() == 2
                    ? List.of(CONNECT, new Instruction.Fail())
                    : List.of(CONNECT, repeatTo(1), computeFor(10)))
        .addReceivers(1);
    scenario.addTask(CONNECT, repeatTo(0), DRAIN).addReceivers(0);
    scenario.startRun();

    crashWorkerOf(0);

    assertThat(scenario.finishRun()).containsExactly(3, 2);
  }

  @Test
  void cycleRunsAgainAtOnceIfTheHistoryIsLostToo() {
    scenario.addTask(CONNECT, repeatTo(1), computeFor(100)).addReceivers(1);
    scenario.addTask(CONNECT, repeatTo(0), DRAIN).addReceivers(0);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(50));
    SimulatedWorker survivor = scenario.getWorkerOf(1);
    assertThat(scenario.getWorkerOf(0).findReachablePeer()).get().isNotEqualTo(survivor);

    simulation.getWorkers().stream()
        .filter(worker -> !worker.equals(survivor))
        .forEach(worker -> simulation.crashNode(worker, Duration.ofSeconds(1)));

    simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.getAttemptNumbers()).containsExactly(3, 2);
  }

  /** It would give up after 12 s of silence, and the sender dies after 8 of its 10. */
  @Test
  void pollerDoesNotCountTheTimeInWhichTheReplayCatchesUp() {
    scenario.addTask(CONNECT, repeatTo(1), computeFor(10), repeatTo(1)).addReceivers(1);
    List<Instruction> program = new ArrayList<>(List.of(CONNECT));
    program.addAll(Collections.nCopies(1 + 12, receiveWithin(Duration.ofSeconds(1))));
    scenario.addTask(_ -> program);
    scenario.startRun();
    simulation.runFor(Duration.ofMillis(7500));

    crashWorkerOf(0);

    assertThat(scenario.finishRun()).containsExactly(2, 1);
    assertThat(scenario.getAttempt(1).history.getReceivedCount(0)).isEqualTo(2);
  }

  @Test
  void replayContinuesAcrossAFreezeAndAFailover() {
    scenario.addTask(CONNECT, computeFor(3), repeatTo(1), computeFor(10)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(4));
    crashWorkerOf(0);
    scenario.waitUntil(() -> scenario.getTask(0).getCurrent().getIsReplay());
    simulation.runFor(Duration.ofSeconds(1));

    scenario.freezeRun();
    assertThat(scenario.getTask(1).getCurrent().getAwaitedReplaysList()).hasSize(1);
    simulation.log.deposeLeader(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.getHeader().getState()).isEqualTo(RunHeader.State.FROZEN);
    assertThat(scenario.finishRun()).containsExactly(2, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartSuspendsTheFrozenTasksDownstreamUntilItsMessagesAreCompared(boolean isEqual) {
    startPipeline(isEqual ? repeatTo(1) : sendTo(1));
    scenario.freezeRun();

    scenario.executeCommand(Commands.createRestart(0));

    assertThat(scenario.getAttemptNumbers()).containsExactly(2, 1, 1);
    assertThat(List.of(scenario.getTask(1), scenario.getTask(2))).allMatch(TaskStates::isSuspended);
    int expectedNumber = isEqual ? 1 : 2;
    assertThat(scenario.finishRun()).containsExactly(2, expectedNumber, expectedNumber);
  }

  @Test
  void restartWithRerunConsumersSuspendsNothing() {
    startPipeline(repeatTo(1));
    scenario.freezeRun();
    EpochCommand.Builder restart = Commands.createRestart(0);
    restart.getRestartBuilder().setRerunConsumers(true);

    scenario.executeCommand(restart);

    assertThat(scenario.getAttemptNumbers()).containsExactly(2, 2, 2);
  }

  /** The last task would get the relay's message at once, or give up after 2 s without it. */
  @Test
  void newReceiverOfASuspendedTaskWaitsWithoutATimeout() {
    scenario
        .addTask(CONNECT, repeatTo(1), computeFor(5), repeatTo(1), computeFor(10))
        .addReceivers(1);
    scenario.addTask(CONNECT, new Instruction.ReceiveUntil(1), repeatTo(2), DRAIN).addReceivers(2);
    scenario.addTask(CONNECT, receiveWithin(Duration.ofSeconds(2)));
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(6));
    scenario.freezeRun();

    scenario.executeCommand(Commands.createRestart(0));
    scenario.executeCommand(Commands.createResume());

    simulation.runFor(Duration.ofSeconds(4));
    assertThat(scenario.getAttempt(2).history.channelEvents).isEmpty();
    assertThat(scenario.finishRun()).containsExactly(2, 1, 2);
    assertThat(scenario.getAttempt(2).history.getReceivedCount(1)).isOne();
  }

  @Test
  void differenceInAStepTakesEffectAtTheResume() {
    scenario
        .addTask(CONNECT, computeFor(1), sendTo(1), Scenario.SAFEPOINT, computeFor(10))
        .addReceivers(1);
    scenario.addTask(CONNECT, repeatTo(0), DRAIN).addReceivers(0);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(2));
    crashWorkerOf(0);
    scenario.waitUntil(() -> scenario.getTask(0).getCurrent().getIsReplay());
    scenario.freezeRun();

    scenario.executeCommand(Commands.createStep(0));
    scenario.awaitState(RunHeader.State.FROZEN);

    assertThat(scenario.getAttempt(0).history.getSentMessages(1)).hasSize(1);
    assertThat(scenario.getAttemptNumbers()).containsExactly(2, 1);
    assertThat(scenario.finishRun()).containsExactly(3, 2);
  }

  private void startPipeline(Instruction firstSend) {
    scenario.addTask(CONNECT, firstSend, computeFor(10), repeatTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, new Instruction.ReceiveUntil(1), repeatTo(2), DRAIN).addReceivers(2);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();
  }

  private void crashWorkerOf(int task) {
    simulation.crashNode(scenario.getWorkerOf(task), DOWNTIME);
  }

  private static Instruction repeatTo(int receiver) {
    return new Instruction.Send(receiver, 1, 0, Instruction.Content.INPUTS);
  }
}
