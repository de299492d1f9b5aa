package dev.freezeframe.simulator;

import static dev.freezeframe.simulator.Scenario.CONNECT;
import static dev.freezeframe.simulator.Scenario.DRAIN;
import static dev.freezeframe.simulator.Scenario.closeChannelTo;
import static dev.freezeframe.simulator.Scenario.receiveWithin;
import static dev.freezeframe.simulator.Scenario.sendTo;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.RunHeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A cycle whose members advance only by timeouts ends after random faults, and sees no false one. A
 * member that a hold disturbs is disturbed in every attempt.
 */
final class TimeoutCycleTest {
  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("freezeframe.seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void cycleEndsAfterRandomFaults(int seed) {
    var events = new EventQueue(seed);
    var simulation = new Simulation(events, ClusterShape.generateShape(events), Interceptor.NONE);
    simulation.runFor(Duration.ofSeconds(1));
    var scenario = new Scenario(simulation);
    int memberCount = events.drawInt(2, 4);
    for (int task = 0; task < memberCount; task++) {
      int receiver = (task + 1) % memberCount;
      List<Instruction> program = createProgram(events, receiver);
      scenario.addTask(_ -> program).addReceivers(receiver).setChannelCycle(0);
    }
    scenario.startRun();

    var faults = new FaultInjector(simulation);
    faults.start();
    for (int partitionCount = 0; partitionCount < 3; partitionCount++) {
      simulation.runFor(Duration.ofMillis(events.drawInt(0, 4000)));
      partitionWorkers(simulation, Duration.ofMillis(events.drawInt(0, 4000)));
    }
    faults.stopInjection();
    simulation.runFor(Duration.ofMillis(Simulation.MAX_FAULT_MS + 3000));

    new ProgressCheck(simulation).requireCompletion();
    assertThat(scenario.getHeader().getState()).isEqualTo(RunHeader.State.SUCCEEDED);
  }

  /** The injector's partitions mostly cut off the leader too, which hides those between workers. */
  private static void partitionWorkers(Simulation simulation, Duration duration) {
    SimulatedWorker isolated = simulation.events.drawElement(simulation.getWorkers());
    simulation.getWorkers().stream()
        .filter(worker -> !worker.equals(isolated))
        .forEach(worker -> simulation.network.blockFrames(isolated.getId(), worker.getId()));
    simulation.runFor(duration);
    simulation.network.removeFaults();
  }

  private static List<Instruction> createProgram(EventQueue events, int receiver) {
    List<Instruction> program = new ArrayList<>(List.of(CONNECT));
    if (events.drawBoolean(0.5)) {
      program.add(new Instruction.ArmTimer());
    }
    Duration interval = Duration.ofMillis(events.drawInt(100, 500));
    boolean polls = events.drawBoolean(0.5);
    for (int index = 0; index < 30; index++) {
      program.add(receiveWithin(polls ? Duration.ZERO : interval));
      program.add(new Instruction.Compute(polls ? interval : Duration.ZERO));
    }
    program.addAll(List.of(sendTo(receiver), closeChannelTo(receiver), DRAIN));
    return program;
  }
}
