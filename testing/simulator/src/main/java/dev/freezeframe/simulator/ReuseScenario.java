package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.reuse.RestartFiles;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.PlanRevised;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The simulation of one seed in which engineers restart tasks, replace sources and add inputs, so
 * that results become stale and graphs grow, while nodes fail. Later runs of the same plan use the
 * cache.
 */
final class ReuseScenario implements SeededScenario, Interceptor {
  /** From this seed on, an engineer also runs {@link FrozenRestarts}, and plans are revised. */
  static final long FIRST_SUSPENSION_SEED = 1001;

  private static final Duration RECOVERY_PERIOD = Duration.ofMillis(Simulation.MAX_FAULT_MS + 3000);
  private static final int MAX_COMPUTE_MS = 300;
  private static final int MAX_RESTART_INTERVAL_MS = 3000;

  private final EventQueue events;
  private final Simulation simulation;
  private final FaultInjector faults;
  private final Interceptor interceptor;
  private final double leaderCrashProbability;
  private final boolean restartsWhileFrozen;
  private boolean faulty = true;

  ReuseScenario(long seed, Interceptor interceptor) {
    this.interceptor = interceptor;
    restartsWhileFrozen = seed >= FIRST_SUSPENSION_SEED;
    events = new EventQueue(seed);
    simulation = new Simulation(events, ClusterShape.generateShape(events), this);
    faults = new FaultInjector(simulation);
    leaderCrashProbability = events.drawElement(List.of(0.0, 0.02, 0.1));
  }

  @Override
  public LogRecord interceptProposal(LogRecord record) {
    if ((record.hasVerdict()
            || record.hasInputsDiscovered()
            || record.hasSuspensionExpired()
            || record.hasPlanRevised()
            || record.hasAttemptFinished()
            || record.getEpochCommand().hasRestart())
        && events.drawBoolean(leaderCrashProbability)) {
      faults.scheduleLeaderCrash();
    }
    return interceptor.interceptProposal(record);
  }

  @Override
  public boolean hasSmallSteps() {
    return interceptor.hasSmallSteps();
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void simulate() {
    WorkflowPlan plan = ReusePlanGenerator.generatePlan(simulation);
    submitRun(plan);
    for (int count = events.drawInt(0, 2); count > 0; count--) {
      events.schedule(
          Duration.ofMillis(events.drawInt(0, 8000)),
          () -> {
            if (faulty) {
              submitRun(plan);
            }
          });
    }
    Property.PROGRESS.check(
        simulation.runUntil(() -> !simulation.state.getRunIds().isEmpty(), RECOVERY_PERIOD),
        () -> "no run was created");
    scheduleRestart();
    if (restartsWhileFrozen) {
      new FrozenRestarts(simulation, () -> faulty).scheduleCommand();
      scheduleRevision(plan);
    }
    if (events.drawBoolean(0.6)) {
      new RandomEngineer(simulation, "engineer", () -> faulty).start();
    }

    if (events.drawBoolean(0.7)) {
      faults.start();
    }
    simulation.runFor(Duration.ofMillis(events.drawInt(2000, 20_000)));
    faults.stopInjection();
    faulty = false;
    simulation.runFor(RECOVERY_PERIOD);
    new ProgressCheck(simulation).requireCompletion();
  }

  private void submitRun(WorkflowPlan plan) {
    RunCreated options =
        RunCreated.newBuilder()
            .setFailurePolicyValue(events.drawInt(0, FailurePolicy.FAILURE_POLICY_FREEZE_VALUE))
            .setOrdersConflictingWrites(true)
            .build();
    simulation.client.submitRun(
        new Workload(plan.getTasksList(), Map.of(), options, _ -> createProgram()), plan);
  }

  private List<Instruction> createProgram() {
    Instruction compute = new Instruction.Compute(events.drawDuration(MAX_COMPUTE_MS));
    return faulty && events.drawBoolean(0.03)
        ? List.of(compute, new Instruction.Fail())
        : List.of(compute);
  }

  private void scheduleRestart() {
    events.schedule(
        events.drawDuration(MAX_RESTART_INTERVAL_MS),
        () -> {
          if (faulty) {
            RunView run =
                simulation.state.createView(events.drawElement(simulation.state.getRunIds()));
            EpochCommand.Builder command = createRestart(run);
            // Meanwhile tasks finish and other restarts commit, which the command has not seen.
            events.schedule(
                simulation.drawIoDelay().plus(events.drawDuration(MAX_COMPUTE_MS)),
                () ->
                    simulation.client.executeCommand(
                        run.header().getId(), command.setUser("engineer")));
            scheduleRestart();
          }
        });
  }

  private void scheduleRevision(WorkflowPlan plan) {
    events.schedule(
        events.drawDuration(2 * MAX_RESTART_INTERVAL_MS),
        () -> {
          if (faulty && plan.getSettings().hasWorkspace()) {
            String run = events.drawElement(simulation.state.getRunIds());
            simulation.client.revisePlan(
                run,
                ReusePlanGenerator.revisePlan(plan, events),
                PlanRevised.newBuilder()
                    .setUser("engineer")
                    .setScanEpoch(simulation.state.getRun(run).getHeader().getEpoch())
                    .build());
            scheduleRevision(plan);
          }
        });
  }

  private EpochCommand.Builder createRestart(RunView run) {
    EpochCommand.Builder command =
        Commands.createRestart(events.drawInt(0, run.tasks().size() - 1));
    command.getRestartBuilder().setRerunConsumers(events.drawBoolean(0.1));
    Optional<SavedBundle> replacements = Optional.empty();
    if (run.graph().hasSharedWorkspace() && events.drawBoolean(0.4)) {
      FileEntry source =
          SimulatedFiles.createEntry(
              events.drawElement(ReusePlanGenerator.SOURCES),
              events.drawElement(List.of("original", "edited", "fixed")));
      replacements =
          Optional.of(
              SavedBundle.newBuilder().setBundle(Bundle.newBuilder().addEntries(source)).build());
    }
    // An input from a later task could close a cycle with one that a dyndep file names afterwards.
    boolean hasDyndeps = !run.graph().listDyndepFiles().isEmpty();
    int producer = events.drawInt(0, run.tasks().size() - 1);
    List<String> inputs =
        !hasDyndeps && events.drawBoolean(0.2)
            ? run.graph().getTask(producer).getOutputsList()
            : List.of();
    try {
      RestartFiles.resolveFiles(
          run,
          simulation.observations,
          replacements,
          inputs,
          List.of(),
          command.getRestartBuilder());
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
    return command;
  }
}
