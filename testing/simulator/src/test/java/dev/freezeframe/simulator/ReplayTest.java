package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.closeChannelTo;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.receiveWithin;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.coordinator.state.TaskStates;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.ChannelData;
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

  /** The second worker crashes together with the first, or while the first one's tasks replay. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void crashesOfUpToTwoWorkersRerunOnlyTheirOwnTasksOfADeterministicGraph(int seed) {
    var events = new EventQueue(seed);
    int workerCount = events.drawInt(4, 5);
    var cluster =
        new Simulation(
            events, new ClusterShape(workerCount, workerCount, 4, false), Interceptor.NONE);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.client.submitRun(ReplayWorkload.generateWorkload(events, true, () -> false));
    cluster.runFor(Duration.ofMillis(events.drawInt(500, 6000)));
    String run = cluster.state.getRunIds().getFirst();
    Set<String> victims = new HashSet<>();

    for (int crashCount = events.drawInt(1, 2); crashCount > 0; crashCount--) {
      TaskState task = events.drawElement(cluster.state.getRun(run).getTasksList());
      String victim = task.getCurrent().getWorker().getWorker();
      if (task.getCurrent().hasWorker() && victims.add(victim)) {
        cluster.crashNode(cluster.getWorker(victim), events.drawDuration(Simulation.MAX_FAULT_MS));
      }
      cluster.runFor(Duration.ofMillis(events.drawBoolean(0.3) ? 0 : events.drawInt(0, 6000)));
    }

    cluster.runFor(Duration.ofMillis(Simulation.MAX_FAULT_MS + 3000));
    new ProgressCheck(cluster).requireCompletion();
    assertThat(cluster.state.getRun(run).getTasksList())
        .flatMap(TaskState::getEarlierList)
        .allMatch(attempt -> victims.contains(attempt.getWorker().getWorker()))
        .allMatch(
            attempt ->
                attempt.getSupersessionCause() == AttemptState.SupersessionCause.WORKER_LOST);
  }

  /** Each replay is lost after it has repeated only the first of the two requests. */
  @Test
  void receiverOnACycleOutlivesSeveralLostReplays() {
    Instruction firstAnswer = new Instruction.ReceiveUntil(1);
    scenario
        .addTask(CONNECT, repeatTo(1), firstAnswer, computeFor(20), repeatTo(1), computeFor(20))
        .addReceivers(1);
    scenario.addTask(CONNECT, firstAnswer, repeatTo(0), DRAIN).addReceivers(0);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(25));

    for (int lossCount = 0; lossCount < 2; lossCount++) {
      crashWorkerOf(0);
      simulation.runFor(Duration.ofSeconds(12));
      assertThat(scenario.getTask(1).getCurrent().getAwaitedReplaysList()).hasSize(1);
    }

    assertThat(scenario.finishRun()).containsExactly(3, 1);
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
            "prefixes repeated after the loss of a replay",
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
    crashPollingRequester(scenario);

    assertThat(scenario.finishRun()).containsExactly(2, 1, 1);
    assertThat(scenario.getAttempt(0).history.channelEvents.getFirst())
        .isInstanceOf(AttemptHistory.Sent.class);
  }

  @Test
  void checkerFindsAReplayThatGetsTheAnswerFirst() {
    Interceptor reversal =
        new Interceptor() {
          // Each event has two bytes, and the last three are a send, the answer and another send.
          @Override
          public ChannelData interceptChannelData(ChannelData data) {
            ByteString events = data.getHistory().getEvents();
            int size = events.size();
            if (size == 0) {
              return data;
            }
            ByteString reversed = events.substring(size - 4).concat(events.substring(0, size - 4));
            return data.toBuilder()
                .setHistory(data.getHistory().toBuilder().setEvents(reversed))
                .build();
          }
        };
    var defective = new Scenario(new ClusterShape(4, 4, 1, false), reversal);

    crashPollingRequester(defective);

    assertThatThrownBy(defective::finishRun).hasMessageContaining(Property.CAUSAL_ORDER.name());
  }

  /** The predecessor has sent every second for 100 s, so the total wait may be 200 s. */
  @Test
  void replayThatStopsSendingIsAbandonedAfterTwiceTheLongestInterval() {
    scenario
        .addTask(
            attempt -> {
              List<Instruction> program = new ArrayList<>(List.of(CONNECT));
              for (int count = attempt.getNumber() == 2 ? 3 : 110; count > 0; count--) {
                program.addAll(List.of(repeatTo(1), computeFor(1)));
              }
              program.add(new Instruction.ReceiveUntil(1));
              return program;
            })
        .addReceivers(1);
    scenario.addTask(CONNECT, new Instruction.ReceiveUntil(110), repeatTo(0)).addReceivers(0);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(100));

    crashWorkerOf(0);

    simulation.runFor(Duration.ofSeconds(20));
    assertThat(scenario.getAttemptNumbers()).containsExactly(3, 2);
  }

  /** The fixed merger reads all of its inputs before it sends, and gets more than the old one. */
  @Test
  void restartedTaskOffACycleNeverWaitsForItsHistory() {
    Instruction send = new Instruction.Send(3, 1, 0, Instruction.Content.NOTHING);
    scenario.addTask(CONNECT, repeatTo(2)).addReceivers(2);
    scenario.addTask(CONNECT, repeatTo(2)).addReceivers(2);
    scenario
        .addTask(
            attempt ->
                attempt.getNumber() == 1
                    ? List.of(CONNECT, send, new Instruction.ReceiveUntil(1), send, computeFor(500))
                    : List.of(CONNECT, DRAIN, send, send))
        .addReceivers(3);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(100));
    scenario.freezeRun();

    scenario.executeCommand(Commands.createRestart(2));
    scenario.executeCommand(Commands.createResume());

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
    assertThat(scenario.getAttemptNumbers()).containsExactly(1, 1, 2, 1);
  }

  /** Its replay would need the messages of a suspended task, which would wait for that replay. */
  @Test
  void restartOfASuspendedTaskSupersedesItsReceivers() {
    startPipeline(repeatTo(1));
    scenario.freezeRun();
    scenario.executeCommand(Commands.createRestart(0));

    scenario.executeCommand(Commands.createRestart(1));

    assertThat(scenario.getAttemptNumbers()).containsExactly(2, 2, 2);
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
    Interceptor historyLoss =
        new Interceptor() {
          @Override
          public ChannelData interceptChannelData(ChannelData data) {
            return data.hasHistory()
                ? data.toBuilder().setHistory(data.getHistory().toBuilder().clearEvents()).build()
                : data;
          }
        };
    var cycle = new Scenario(new ClusterShape(4, 4, 1, false), historyLoss);
    cycle.addTask(CONNECT, repeatTo(1), computeFor(100)).addReceivers(1);
    cycle.addTask(CONNECT, repeatTo(0), DRAIN).addReceivers(0);
    cycle.startRun();
    cycle.simulation.runFor(Duration.ofSeconds(50));

    cycle.simulation.crashNode(cycle.getWorkerOf(0), DOWNTIME);

    cycle.simulation.runFor(Duration.ofSeconds(10));
    assertThat(cycle.getAttemptNumbers()).containsExactly(3, 2);
  }

  /** No frame has carried a message of the first replay, so none has taken its history along. */
  @Test
  void replayThatIsLostRightAfterItHasCaughtUpIsReplayedToo() {
    scenario.addTask(CONNECT, repeatTo(1), computeFor(100)).addReceivers(1);
    scenario.addTask(CONNECT, repeatTo(0), DRAIN).addReceivers(0);
    scenario.startRun();
    crashWorkerOf(0);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.getTask(1).getCurrent().getAwaitedReplaysList()).isEmpty();

    crashWorkerOf(0);

    assertThat(scenario.finishRun()).containsExactly(3, 1);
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

  /** The cycle gets no replay, so nothing is left that the last task could wait for. */
  @Test
  void restartOfACycleSparesAReceiverThatHasConsumedNothing() {
    scenario.addTask(CONNECT, repeatTo(1), computeFor(10)).addReceivers(1);
    scenario.addTask(CONNECT, repeatTo(0), DRAIN).addReceivers(0).addReceivers(2);
    scenario.addTask(CONNECT, DRAIN);
    scenario.startRun();
    scenario.freezeRun();

    scenario.executeCommand(Commands.createRestart(0));

    assertThat(scenario.getAttemptNumbers()).containsExactly(2, 2, 1);
    assertThat(scenario.getTask(2).getCurrent().hasExplanation()).isFalse();
  }

  @Test
  @KnownIssue("restart-reruns-cycle")
  void restartOnACycleSparesAReceiverWhoseMessagesAreRepeated() {
    scenario.addTask(CONNECT, repeatTo(1), computeFor(10)).addReceivers(1);
    scenario.addTask(CONNECT, repeatTo(0), DRAIN).addReceivers(0);
    scenario.startRun();
    scenario.freezeRun();

    scenario.executeCommand(Commands.createRestart(0));

    assertThat(scenario.finishRun()).containsExactly(2, 1);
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

  private static void crashPollingRequester(Scenario cycle) {
    cycle
        .addTask(
            CONNECT,
            POLL,
            computeFor(1),
            POLL,
            new Instruction.Send(1, 1, 0, Instruction.Content.NOTHING),
            new Instruction.ReceiveUntil(1),
            repeatTo(2),
            computeFor(10))
        .addReceivers(1)
        .addReceivers(2);
    cycle.addTask(CONNECT, new Instruction.ReceiveUntil(1), repeatTo(0), DRAIN).addReceivers(0);
    cycle.addTask(CONNECT, DRAIN);
    cycle.startRun();
    cycle.simulation.runFor(Duration.ofSeconds(3));
    cycle.simulation.crashNode(cycle.getWorkerOf(0), DOWNTIME);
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
