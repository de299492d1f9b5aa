package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.closeChannelTo;
import static dev.freezeframe.simulator.Scenario.computeFor;
import static dev.freezeframe.simulator.Scenario.receiveWithin;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.UnreachablePeers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run's clock stands still in every fault, and keeps advancing otherwise. */
final class RunClockTest {
  private static final Instruction ARM_TIMER = new Instruction.ArmTimer();

  private final Scenario scenario = new Scenario();
  private final Simulation simulation = scenario.simulation;

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 100})
  void shortTimeoutsOfAHealthyRunArePunctualAndHoldNoCall(int timeoutMs) {
    scenario.addTask(CONNECT, computeFor(100)).addReceivers(1);
    scenario.addTask(_ -> repeatInstruction(100, receiveWithin(Duration.ofMillis(timeoutMs))));
    scenario.startRun();

    // A simulated task takes up to 5 ms between two calls, and its clock drifts by up to 5%.
    simulation.runFor(Duration.ofMillis(105L * (timeoutMs + 5)));

    assertThat(scenario.getAttempt(1).timeouts.getExpiredCount()).isEqualTo(100);
    assertThat(scenario.getAttempt(1).heldCallCount).isZero();
  }

  @Test
  void checkerFindsAClockThatIgnoresAnOutage() {
    startIdleChannel(Duration.ofSeconds(1), /* repeatCount= */ 3);

    assertCheckerFindsAnIgnoredOutage();
  }

  @Test
  void checkerCountsTheTimeBetweenPollsDespiteOtherCalls() {
    scenario.addTask(CONNECT, computeFor(1000)).addReceivers(1);
    List<Instruction> program = new ArrayList<>(List.of(CONNECT));
    for (int index = 0; index < 20; index++) {
      program.add(receiveWithin(Duration.ZERO));
      program.add(Scenario.SAFEPOINT);
      program.add(new Instruction.Compute(Duration.ofMillis(300)));
    }
    scenario.addTask(_ -> program);
    scenario.startRun();

    assertCheckerFindsAnIgnoredOutage();
  }

  /** The receiver's worker learns of the pause only together with the resume. */
  @Test
  void timeoutExcludesAPauseThatOnlyTheSenderHasSeen() {
    startIdleChannel(Duration.ofMillis(1500), /* repeatCount= */ 1);
    String receiverWorker = scenario.getWorkerOf(1).getId();
    simulation
        .getCoordinators()
        .forEach(replica -> simulation.network.holdFrames(replica.getId(), receiverWorker));

    scenario.sendCommand(Commands.createPause());
    simulation.runFor(Duration.ofMillis(1500));
    scenario.sendCommand(Commands.createResume());
    simulation.runFor(Duration.ofMillis(50));
    simulation.network.removeFaults();

    assertTimeoutExpiresAfter(Duration.ofMillis(700));
  }

  /** The collector reaches the relay, and the source has lost either its lease or the relay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeoutExcludesAnOutageUpstreamOfARelay(boolean isLeaseLapsed) {
    scenario.addTask(CONNECT, computeFor(1000)).addReceivers(2);
    scenario.addTask(CONNECT, receiveWithin(Duration.ofSeconds(2)));
    scenario.addTask(CONNECT, DRAIN).addReceivers(1);
    scenario.startRun();
    String sourceWorker = scenario.getWorkerOf(0).getId();
    assertThat(sourceWorker)
        .isNotIn(scenario.getWorkerOf(1).getId(), scenario.getWorkerOf(2).getId());

    if (isLeaseLapsed) {
      simulation
          .getCoordinators()
          .forEach(replica -> simulation.network.holdFrames(replica.getId(), sourceWorker));
    } else {
      simulation.network.holdFrames(sourceWorker, scenario.getWorkerOf(2).getId());
    }
    simulation.runFor(ClusterShape.FENCE_TIMEOUT.minusMillis(500));
    assertThat(scenario.getAttempt(1).heldCallCount).isPositive();
    simulation.network.removeFaults();

    assertTimeoutExpiresAfter(Duration.ofMillis(700));
  }

  @Test
  void timeoutExcludesTheTimeForWhichADebuggerStopsAProducer() {
    scenario.addTask(computeFor(100));
    scenario.addTask(CONNECT, receiveWithin(Duration.ofSeconds(2)));
    scenario.addTask(CONNECT).addDependencies(0).addReceivers(1);
    scenario.startRun();

    for (int stepCount = 0; stepCount < 50; stepCount++) {
      scenario.getAttempt(0).endpoint.setStoppedByDebugger(true);
      simulation.runFor(Duration.ofMillis(400));
      scenario.getAttempt(0).endpoint.setStoppedByDebugger(false);
      simulation.runFor(Duration.ofMillis(10));
    }

    assertTimeoutExpiresAfter(Duration.ofSeconds(1));
  }

  @Test
  void taskTimeoutOfAWaitingReceiverIsLateByAtMostTwoRounds() {
    scenario.addTask(CONNECT, computeFor(100)).addReceivers(1);
    scenario.addTask(CONNECT, DRAIN).setTimeoutMs(2000);
    scenario.startRun();

    simulation.runFor(Duration.ofMillis(1300));
    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);
    simulation.runFor(Duration.ofMillis(800));
    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.FAILED);
  }

  /** A ring of 300 tasks whose fetches, launches and saves take up to several leases. */
  @Test
  void slowStartOfALargeCycleHoldsNoCall() {
    Scenario ring = new Scenario(new ClusterShape(6, 6, 50, false), Interceptor.NONE);
    for (int task = 0; task < 300; task++) {
      int receiver = (task + 1) % 300;
      ring.addTask(CONNECT, ARM_TIMER, sendTo(receiver), closeChannelTo(receiver), DRAIN)
          .addReceivers(receiver)
          .setChannelCycle(0);
    }
    ring.simulation.setSlowIoProbability(1);
    ring.startRun();

    assertThat(ring.finishRun()).containsOnly(1);
  }

  /** A worker keeps trying to connect to a dead one for minutes. */
  @Test
  void connectionToAFencedWorkerDoesNotStopTheClockDuringAFetch() {
    SimulatedWorker deadWorker = List.copyOf(simulation.getWorkers()).getLast();
    UnreachablePeers report =
        UnreachablePeers.newBuilder().addWorkers(deadWorker.getAddress()).build();
    deadWorker.getProcess().stall(Duration.ofMinutes(10));
    simulation.runFor(Scenario.BEYOND_FENCE_TIMEOUT);
    simulation.fetchBlockedTasks.add(0);
    startIdleChannel(Duration.ofSeconds(2), /* repeatCount= */ 1);

    scenario.getWorkerOf(0).setUnreachablePeers(report);

    assertTimeoutExpiresAfter(Duration.ofSeconds(1));
  }

  @Test
  void clockStandsStillWhileTheConnectionOfAFetchingWorkerIsOpening() {
    SimulatedWorker holder = List.copyOf(simulation.getWorkers()).getLast();
    simulation.fetchBlockedTasks.add(0);
    startIdleChannel(Duration.ofSeconds(2), /* repeatCount= */ 1);

    scenario
        .getWorkerOf(0)
        .setUnreachablePeers(
            UnreachablePeers.newBuilder().addOpeningWorkers(holder.getAddress()).build());
    simulation.runFor(Duration.ofMillis(2500));
    scenario.getWorkerOf(0).setUnreachablePeers(UnreachablePeers.getDefaultInstance());

    assertTimeoutExpiresAfter(Duration.ofMillis(500));
  }

  @Test
  void clockStandsStillWhileAFetchingWorkerCannotConnectToALiveOne() {
    SimulatedWorker holder = List.copyOf(simulation.getWorkers()).getLast();
    simulation.fetchBlockedTasks.add(0);
    startIdleChannel(Duration.ofSeconds(2), /* repeatCount= */ 1);

    scenario
        .getWorkerOf(0)
        .setUnreachablePeers(UnreachablePeers.newBuilder().addWorkers(holder.getAddress()).build());
    simulation.runFor(Duration.ofMillis(2500));
    scenario.getWorkerOf(0).setUnreachablePeers(UnreachablePeers.getDefaultInstance());

    assertTimeoutExpiresAfter(Duration.ofMillis(500));
  }

  @Test
  void clockStandsStillWhileAVerdictUpstreamMayWaitForASilentHolder() {
    SimulatedWorker holder = List.copyOf(simulation.getWorkers()).getLast();
    simulation.verdictDelay = Duration.ofSeconds(100);
    scenario.addTask(CONNECT, computeFor(1000)).addReceivers(1).addDependencies(2);
    scenario.addTask(CONNECT, receiveWithin(Duration.ofSeconds(2)), computeFor(1000));
    scenario.addTask(computeFor(1)).setCacheable(true);
    scenario.startRun();
    assertThat(scenario.getWorkerOf(1)).isNotSameAs(holder);

    holder.getProcess().stall(Duration.ofSeconds(2));
    simulation.runFor(Duration.ofSeconds(2));

    assertTimeoutExpiresAfter(Duration.ofMillis(500));
  }

  @Test
  void timeoutExpiresAfterAFailover() {
    startIdleChannel(Duration.ofSeconds(2), /* repeatCount= */ 1);

    simulation.log.deposeLeader(Duration.ZERO);

    simulation.runFor(Duration.ofSeconds(5));
    assertThat(scenario.getAttempt(1).timeouts.getExpiredCount()).isOne();
  }

  @Test
  void timeoutsExpireBetweenFrequentPauses() {
    startIdleChannel(Duration.ofMillis(100), /* repeatCount= */ 10);

    for (int pauseCount = 0; pauseCount < 50; pauseCount++) {
      scenario.freezeRun();
      simulation.runFor(Duration.ofSeconds(1));
      scenario.executeCommand(Commands.createResume());
      simulation.runFor(Duration.ofMillis(20));
    }

    assertThat(scenario.getAttempt(1).timeouts.getExpiredCount()).isEqualTo(10);
  }

  /** Every round is slower than the initial tolerance, and no attempt runs again for that. */
  @Test
  void timeoutsExpireUnderAConstantOverload() {
    startIdleChannel(Duration.ofSeconds(1), /* repeatCount= */ 5);

    for (int stallCount = 0; stallCount < 50; stallCount++) {
      scenario.getWorkerOf(0).getProcess().stall(Duration.ofMillis(300));
      simulation.runFor(Duration.ofMillis(302));
    }

    assertThat(scenario.getAttempt(1).timeouts.getExpiredCount()).isEqualTo(5);
    assertThat(scenario.getAttemptNumbers()).containsOnly(1);
  }

  @Test
  void rerunOfATaskThatPrecedesNoReceiverDelaysNoTimeout() {
    scenario.addTask(CONNECT, computeFor(100)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(Duration.ofSeconds(1))).addDependencies(2);
    scenario.addTask(computeFor(21));
    scenario.addTask(computeFor(100));
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(20));

    scenario.executeCommand(Commands.createRestart(3));

    simulation.runFor(Duration.ofSeconds(3));
    assertThat(scenario.getTask(1).getPhase()).isEqualTo(TaskState.Phase.SUCCEEDED);
  }

  /** The receiver starts only after the rerun has passed the point at which it was interrupted. */
  @Test
  void receiverKeepsItsDistanceToARerunThatHasCaughtUp() {
    scenario.addTask(CONNECT, computeFor(32), sendTo(1)).addReceivers(1);
    scenario.addTask(CONNECT, receiveWithin(Duration.ofSeconds(4))).addDependencies(2);
    scenario.addTask(computeFor(30));
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(7));

    scenario.executeCommand(Commands.createRestart(0));

    scenario.finishRun();
    assertThat(scenario.getAttempt(1).timeouts.getExpiredCount()).isZero();
  }

  /** The receiver starts only after the rerun has ended. */
  @Test
  void receiverKeepsItsDistanceToTheSuccessorOfARerun() {
    scenario.addTask(computeFor(10));
    scenario.addTask(CONNECT, computeFor(20), sendTo(3)).addDependencies(0).addReceivers(3);
    scenario.addTask(computeFor(28));
    scenario.addTask(CONNECT, receiveWithin(Duration.ofSeconds(5))).addDependencies(2);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(7));

    scenario.executeCommand(Commands.createRestart(0));

    scenario.finishRun();
    assertThat(scenario.getAttempt(3).timeouts.getExpiredCount()).isZero();
  }

  /** The receiver has started 10 s after the sender, whose rerun gets those 10 s again. */
  @Test
  void rerunAdvancesWhileTheLeadersWallClockIsBehindTheLog() {
    var isStepDue = new AtomicBoolean();
    Interceptor clockStep =
        new Interceptor() {
          @Override
          public LogRecord interceptProposal(LogRecord record) {
            long stepMs = isStepDue.getAndSet(false) ? Duration.ofDays(1).toMillis() : 0;
            return record.toBuilder().setClockStepMs(record.getClockStepMs() + stepMs).build();
          }
        };
    Scenario lagging = new Scenario(new ClusterShape(4, 4, 1, false), clockStep);
    lagging.addTask(CONNECT, computeFor(1000)).addReceivers(1);
    lagging.addTask(CONNECT, receiveWithin(Duration.ofSeconds(40))).addDependencies(2);
    lagging.addTask(computeFor(10));
    lagging.startRun();
    lagging.simulation.runFor(Duration.ofSeconds(12));
    lagging.freezeRun();
    lagging.executeCommand(Commands.createResume());
    isStepDue.set(true);
    lagging.setSafepointBreakpoint();
    lagging.simulation.runFor(Duration.ofSeconds(20));

    lagging.simulation.crashNode(lagging.getWorkerOf(0), Duration.ofSeconds(1));

    lagging.waitUntil(() -> lagging.getAttemptNumbers().getFirst() == 2);
    lagging.simulation.runFor(Duration.ofSeconds(45));
    assertThat(lagging.getAttempt(1).timeouts.getExpiredCount()).isZero();
    lagging.simulation.runFor(Duration.ofSeconds(15));
    assertThat(lagging.getAttempt(1).timeouts.getExpiredCount()).isOne();
  }

  /** Each member sends only after its timeouts, so the cycle stands still while the clock does. */
  @Test
  void restartedCycleDoesNotWaitForItsOwnRepeatedWork() {
    for (int task = 0; task < 3; task++) {
      int receiver = (task + 1) % 3;
      List<Instruction> program = repeatInstruction(20, receiveWithin(Duration.ofSeconds(1)));
      program.addAll(List.of(sendTo(receiver), closeChannelTo(receiver), DRAIN));
      scenario.addTask(_ -> program).addReceivers(receiver).setChannelCycle(0);
    }
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(15));

    scenario.executeCommand(Commands.createRestart(0));

    simulation.runFor(Duration.ofSeconds(3));
    assertThat(scenario.getAttemptNumbers()).containsOnly(2);
    assertThat(IntStream.range(0, 3).mapToObj(scenario::getAttempt))
        .allMatch(attempt -> attempt.timeouts.getExpiredCount() >= 2);
    assertThat(scenario.finishRun()).containsOnly(2);
  }

  @Test
  void rerunThatNeedsThePoolSlotOfAWaitingReceiverLetsThatTimeOut() {
    scenario.poolDepths.put("pool", 1);
    scenario
        .addTask(CONNECT, computeFor(1))
        .addReceivers(1)
        .setPriority(1000)
        .getRequirementsBuilder()
        .setPool("pool");
    scenario.addTask(CONNECT, DRAIN);
    scenario
        .addTask(CONNECT, receiveWithin(Duration.ofSeconds(10)), closeChannelTo(3))
        .addReceivers(3)
        .getRequirementsBuilder()
        .setPool("pool");
    scenario.addTask(CONNECT, DRAIN).addReceivers(2);
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(scenario.getTask(2).getPhase()).isEqualTo(TaskState.Phase.ASSIGNED);

    scenario.executeCommand(Commands.createRestart(0));

    assertThat(scenario.finishRun()).containsExactly(2, 2, 1, 1);
  }

  /** The late member is held in each rerun, which disturbs it and restarts the cycle. */
  @Test
  void cycleEndsAlthoughEveryHoldDisturbsAMember() {
    scenario.addTask(CONNECT, sendTo(1), receiveWithin(Duration.ofSeconds(60))).addReceivers(1);
    scenario
        .addTask(
            CONNECT,
            ARM_TIMER,
            receiveWithin(Duration.ofSeconds(5)),
            receiveWithin(Duration.ofSeconds(5)),
            sendTo(0))
        .addDependencies(2)
        .addReceivers(0);
    scenario.addTask(computeFor(8));
    scenario.startRun();
    simulation.runFor(Duration.ofSeconds(10));

    scenario.executeCommand(Commands.createRestart(0));

    assertThat(scenario.finishRun()).containsExactly(3, 3, 1);
  }

  private void assertCheckerFindsAnIgnoredOutage() {
    scenario.getWorkerOf(0).getProcess().stall(Duration.ofMillis(2500));
    var endpoint = scenario.getAttempt(1).endpoint;

    assertThatThrownBy(
            () -> {
              for (int round = 0; round < 50; round++) {
                endpoint.beginClockRound();
                endpoint.endClockRound(Long.MAX_VALUE);
                simulation.runFor(Duration.ofMillis(50));
              }
            })
        .hasMessageContaining(Property.NO_FALSE_TIMEOUT.name());
  }

  private void startIdleChannel(Duration timeout, int repeatCount) {
    scenario.addTask(CONNECT, computeFor(1000)).addReceivers(1);
    scenario.addTask(_ -> repeatInstruction(repeatCount, receiveWithin(timeout)));
    scenario.startRun();
  }

  private void assertTimeoutExpiresAfter(Duration remaining) {
    simulation.runFor(remaining);
    assertThat(scenario.getAttempt(1).timeouts.getExpiredCount()).isZero();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.getAttempt(1).timeouts.getExpiredCount()).isOne();
  }

  private static List<Instruction> repeatInstruction(int count, Instruction instruction) {
    List<Instruction> program = new ArrayList<>(List.of(CONNECT));
    program.addAll(Collections.nCopies(count, instruction));
    return program;
  }
}
