package dev.freezeframe.faults.scenario;

import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.RandomDebugger;
import dev.freezeframe.faults.load.RecordedRun;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** F2: 50 runs are debugged at once, two clients race on one, and acknowledgements arrive late. */
final class RacingClientsScenario extends Scenario {
  private static final int RUN_COUNT = 50;
  private static final int RACING_CLIENT_COUNT = 2;

  private volatile boolean raceHasEnded;

  RacingClientsScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws IOException, InterruptedException {
    RecordedRun sharedRun = startLiveRun(List.of());
    delayAcknowledgements(sharedRun);
    List<Job> racingClients = new ArrayList<>();
    for (int client = 0; client < RACING_CLIENT_COUNT; client++) {
      RandomDebugger debugger = new RandomDebugger(sharedRun, createRandom());
      racingClients.add(() -> debugger.runCycles(options.racingCycleCount));
    }
    List<Job> jobs = new ArrayList<>(List.of(() -> debugSharedRun(sharedRun, racingClients)));
    Duration buildTick = Duration.ofMillis(options.buildTickMs);
    for (int index = 1; index < RUN_COUNT; index++) {
      Random random = createRandom();
      jobs.add(repeatJob(() -> raceHasEnded, () -> debugBuild(1, buildTick, random)));
    }
    runConcurrently(jobs);
  }

  private void debugSharedRun(RecordedRun run, List<Job> racingClients)
      throws InterruptedException {
    try {
      runConcurrently(racingClients);
    } finally {
      raceHasEnded = true;
    }
    run.openGate();
    run.completeRun();
  }

  /** TCP delivers the first pause after the heal, when two later epochs have begun. */
  private void delayAcknowledgements(RecordedRun run) throws IOException, InterruptedException {
    faults.isolateMachines(chooseMachines(run, "live-*", 1));
    List.of(CommandKind.PAUSE, CommandKind.RESUME, CommandKind.PAUSE).forEach(run::executeCommand);
    faults.healPartitions();
    run.waitUntilFrozen();
    run.inspectAndResume();
  }
}
