package dev.freezeframe.faults.scenario;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.Slowdown;
import dev.freezeframe.faults.history.Interval;
import dev.freezeframe.faults.load.Driver;
import dev.freezeframe.faults.load.NinjaClient;
import dev.freezeframe.faults.load.RecordedRun;
import dev.freezeframe.faults.load.Workloads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * One machine after another is slow, and the leader is killed, while clients debug builds of long
 * tasks. Those of workflows are moved, and Ninja edges are duplicated.
 */
final class SlowMachineScenario extends Scenario {
  private static final int SLOWDOWN_COUNT = 8;
  private static final Duration SLOWDOWN_DURATION = Duration.ofSeconds(20);

  /** Further slowdowns follow, up to this count, while a move or a duplicate is missing. */
  private static final int MAX_SLOWDOWN_COUNT = 16;

  private volatile boolean haveSlowdownsEnded;
  private volatile boolean hasMove;
  private volatile boolean hasDuplicate;

  SlowMachineScenario(Driver driver, Faults faults, ScenarioOptions options) {
    super(driver, faults, options);
  }

  @Override
  void run() throws InterruptedException {
    List<Job> jobs = new ArrayList<>();
    for (int client = 0; client < options.clientCount; client++) {
      Random workflowRandom = createRandom();
      jobs.add(repeatJob(() -> haveSlowdownsEnded, () -> debugWorkflow(workflowRandom)));
      Random ninjaRandom = createRandom();
      jobs.add(repeatJob(() -> haveSlowdownsEnded, () -> debugNinjaBuild(ninjaRandom)));
    }
    Random random = createRandom();
    jobs.add(() -> applySlowdowns(random));
    runConcurrently(jobs);
    requireThat(hasMove, "no attempt was moved");
    requireThat(hasDuplicate, "no attempt was duplicated");
  }

  private void applySlowdowns(Random random) throws IOException, InterruptedException {
    List<String> machines =
        driver.listNodes().stream()
            .filter(node -> node.role() == NodeInfo.Role.WORKER)
            .map(NodeInfo::machine)
            .distinct()
            .toList();
    try {
      for (int count = 0;
          count < (hasMove && hasDuplicate ? SLOWDOWN_COUNT : MAX_SLOWDOWN_COUNT);
          count++) {
        String machine = machines.get(count % machines.size());
        Driver.printProgress("throttling " + machine);
        long startMs = ClockAnchor.readMonotonicMs();
        faults.throttleMachine(machine, SLOWDOWN_DURATION);
        driver.getLog().appendEvent(new Slowdown(machine, Interval.since(startMs)));
        if (random.nextBoolean()) {
          faults.crashReplica(driver.findLeader().id());
        }
      }
    } finally {
      haveSlowdownsEnded = true;
    }
  }

  private void debugWorkflow(Random random) throws IOException, InterruptedException {
    RecordedRun run =
        driver.submitRun(
            Workloads.lengthenCompiles(Workloads.createBuild(options.groupCount, random), random));
    debugOccasionally(run, random);
    run.completeRun();
    recordRemedies(run);
  }

  private void debugNinjaBuild(Random random) throws IOException, InterruptedException {
    try (NinjaClient client = new NinjaClient(driver)) {
      RecordedRun run =
          client.startBuild(
              Workloads.lengthenCompiles(
                  Workloads.createNinjaBuild(options.groupCount, random), random),
              /* usesDyndep= */ false,
              random);
      debugOccasionally(run, random);
      client.completeBuild(run);
      recordRemedies(run);
    }
  }

  private void recordRemedies(RecordedRun run) {
    for (TaskInfo.LateAttempt.Outcome outcome : run.getLateOutcomes()) {
      switch (outcome) {
        case MOVED -> hasMove = true;
        case DUPLICATED, REPLACED -> hasDuplicate = true;
      }
    }
  }
}
