package dev.freezeframe.faults.scenario;

import static java.util.stream.Collectors.toSet;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.faults.history.Event.CommandKind;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.RecordedRun;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** F1: three machines miss a freeze, and their tasks send long queues to frozen receivers. */
final class PartialFreezeScenario extends Scenario {
  private static final int ISOLATED_MACHINE_COUNT = 3;
  private static final int MIN_QUEUE_LENGTH = 50_000;

  PartialFreezeScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws IOException, InterruptedException {
    RecordedRun run = startLiveRun(List.of());
    List<String> machines = chooseMachines(run, "live-*", ISOLATED_MACHINE_COUNT);
    Map<String, Set<String>> tasksByMachine = locateTasks(run, "*");
    Set<String> isolatedTasks =
        machines.stream()
            .flatMap(machine -> tasksByMachine.getOrDefault(machine, Set.of()).stream())
            .collect(toSet());

    faults.prepareBursts(machines);
    faults.isolateMachines(machines);
    run.executeCommand(CommandKind.PAUSE);
    faults.requestBursts(machines);
    Set<String> missingTasks =
        run.readStatus().missingTasks().stream().map(RunStatus.MissingTask::task).collect(toSet());
    requireThat(
        missingTasks.equals(isolatedTasks),
        "missing_tasks is " + missingTasks + ", expected " + isolatedTasks);
    Driver.printProgress(
        "missing_tasks names exactly the " + missingTasks.size() + " isolated tasks");
    run.getCutReader().recordCut();

    faults.healPartitions();
    Driver.printProgress("healed");
    run.waitUntilFrozen();
    Driver.printProgress("frozen");
    long queueLength = run.inspectAndResume();
    Driver.printProgress("the longest queue had " + queueLength + " messages");
    run.openGate();
    run.completeRun();
    requireThat(
        queueLength >= MIN_QUEUE_LENGTH,
        "expected a queue of at least " + MIN_QUEUE_LENGTH + " messages");
  }
}
