package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.reuse.RestartFiles;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.RunCancelled;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunDeleted;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.transport.config.RetentionConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The simulation of one seed in which several users submit, repair and delete runs with sources
 * while disks fail and machines are drained. A healed cluster must then finish the runs, restore
 * two copies of every bundle that has one, and collect all garbage.
 */
final class StorageScenario implements SeededScenario {
  private static final Duration RECOVERY_PERIOD =
      Duration.ofMillis(DiskFaultInjector.MAX_FAULT_MS + 3000);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_APPENDED_TASK_COUNT = 12;
  private static final List<String> USERS = List.of("alice", "bob", "bob", "bob");

  /** A run is safe for 2 s after it has finished, and about three fit in the target. */
  private static final RetentionConfig RETENTION =
      new RetentionConfig(
          Duration.ofSeconds(2 * 576),
          Integer.MAX_VALUE,
          100_000,
          400_000,
          /* maxFencedWorkerAge= */ Duration.ofSeconds(2));

  private final EventQueue events;
  private final Simulation simulation;
  private final boolean hasOpenRuns;
  private final List<GrowingRun> growingRuns = new ArrayList<>();
  private boolean faulty = true;

  StorageScenario(long seed, Interceptor interceptor) {
    this(seed, interceptor, /* hasOpenRuns= */ false);
  }

  /** With {@code hasOpenRuns}, every run is a {@link GrowingRun}. */
  StorageScenario(long seed, Interceptor interceptor, boolean hasOpenRuns) {
    this.hasOpenRuns = hasOpenRuns;
    events = new EventQueue(seed);
    simulation = new Simulation(events, ClusterShape.generateShape(events), interceptor, RETENTION);
    int capacityBytes = events.drawElement(List.of(20, 1000));
    simulation.disks.listDisks().forEach(disk -> disk.setCapacityBytes(capacityBytes));
  }

  @Override
  public Simulation getSimulation() {
    return simulation;
  }

  @Override
  public void simulate() {
    runWithFaults();
    // Corruption stays unnoticed until a read.
    simulation.disks.listDisks().forEach(disk -> disk.listBundles().forEach(disk::readBundle));
    simulation.state.getRetainedRunIds().stream()
        .filter(this::hasLostSources)
        .forEach(this::abandonRun);
    new ProgressCheck(simulation).requireCompletion();
    growingRuns.forEach(GrowingRun::checkRun);
    waitUntilAbsent(Property.REPAIR_COMPLETES, simulation.storageChecker::findUnrepairedBundle);
    waitUntilAbsent(Property.COLLECTION_IS_EXACT, simulation.storageChecker::findUncollectedBundle);
  }

  private void runWithFaults() {
    while (simulation.state.getRunIds().isEmpty()) {
      submitRun();
      simulation.runFor(Duration.ofMillis(200));
    }
    scheduleRequest(events.drawElement(List.of(2000, 6000)));
    if (events.drawBoolean(0.5)) {
      new RandomEngineer(simulation, "engineer", () -> faulty).start();
    }
    var faults = new FaultInjector(simulation);
    if (events.drawBoolean(0.5)) {
      faults.start();
    }
    var diskFaults = new DiskFaultInjector(simulation, () -> faulty);
    diskFaults.start();
    simulation.runFor(Duration.ofMillis(events.drawInt(5000, 30_000)));
    faults.stopInjection();
    faulty = false;
    simulation.runFor(RECOVERY_PERIOD);
    for (MachineId machine :
        new TreeSet<>(simulation.state.createClusterView().drainedMachines())) {
      awaitReply(diskFaults.setDrained(machine, false));
    }
  }

  private void scheduleRequest(int maxIntervalMs) {
    events.schedule(
        Duration.ofMillis(events.drawInt(0, maxIntervalMs / 4)),
        () -> {
          if (faulty) {
            String run = events.drawElement(simulation.state.getRunIds());
            switch (events.drawInt(0, 5)) {
              case 0 -> deleteRun(run);
              case 1, 2 -> replaceSource(run);
              default -> submitRun();
            }
            scheduleRequest(maxIntervalMs);
          }
        });
  }

  private void submitRun() {
    int appendedCount = hasOpenRuns ? events.drawInt(0, MAX_APPENDED_TASK_COUNT) : 0;
    Workload workload =
        RandomWorkload.generateWorkload(events, () -> faulty, Contention.NONE, appendedCount);
    simulation.sources.uploadSource(
        "manifest", sources -> submitRun(addSources(workload, sources), appendedCount));
  }

  private PendingReply<String> submitRun(Workload workload, int appendedCount) {
    if (!hasOpenRuns) {
      return simulation.client.submitRun(workload);
    }
    growingRuns.add(new GrowingRun(simulation, workload, workload.tasks().size() - appendedCount));
    return growingRuns.getLast().getSubmission();
  }

  private Workload addSources(Workload workload, SavedBundle sources) {
    long version = sources.getBundle().getEntries(0).getFile().getSizeBytes();
    List<TaskPlan> tasks = new ArrayList<>();
    for (TaskPlan task : workload.tasks()) {
      TaskPlan.Builder reader = task.toBuilder();
      SimulatedSources.PATHS.stream()
          .filter(_ -> events.drawBoolean(0.4))
          .forEach(path -> reader.addSources(SimulatedSources.createEntry(path, version)));
      tasks.add(reader.build());
    }
    RunCreated options =
        workload.options().toBuilder()
            .setUser(events.drawElement(USERS))
            .setSources(sources)
            .build();
    return new Workload(tasks, workload.poolDepths(), options, workload.scripts());
  }

  private void replaceSource(String id) {
    RunView run = simulation.state.createView(id);
    int task = events.drawInt(0, run.tasks().size() - 1);
    List<FileEntry> sources = run.graph().getTask(task).getSourcesList();
    if (sources.isEmpty()) {
      return;
    }
    simulation.sources.uploadSource(
        events.drawElement(sources).getPath(),
        saved -> {
          EpochCommand.Builder command = Commands.createRestart(task);
          try {
            RestartFiles.resolveFiles(
                run,
                simulation.observations,
                Optional.of(saved),
                List.of(),
                List.of(),
                command.getRestartBuilder());
          } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(
                "the sources of a workflow are resolved without I/O", e);
          }
          return simulation.client.executeCommand(id, command);
        });
  }

  private boolean hasLostSources(String run) {
    return simulation
        .state
        .createView(run)
        .listSourceBundles()
        .anyMatch(saved -> simulation.disks.isLost(saved.getBundle().getId()));
  }

  /** Nothing can rebuild a source, so its readers wait until the user cancels the run. */
  private void abandonRun(String run) {
    simulation.countEvent("runs that lost every copy of a source");
    awaitReply(
        simulation.client.commitRecord(
            LogRecord.newBuilder().setRun(run).setRunCancelled(RunCancelled.getDefaultInstance())));
    awaitReply(deleteRun(run));
  }

  private PendingReply<Long> deleteRun(String run) {
    return simulation.client.commitRecord(
        LogRecord.newBuilder().setRun(run).setRunDeleted(RunDeleted.getDefaultInstance()));
  }

  private void awaitReply(PendingReply<?> reply) {
    Property.PROGRESS.check(
        simulation.runUntil(reply::isDone, TIMEOUT), () -> "a request has no reply");
  }

  private void waitUntilAbsent(Property property, Supplier<Optional<String>> search) {
    for (int seconds = 0; seconds < TIMEOUT.toSeconds() && search.get().isPresent(); seconds++) {
      simulation.runFor(Duration.ofSeconds(1));
    }
    property.check(
        search.get().isEmpty(),
        () -> "maintenance leaves " + search.get().orElseThrow() + " as it is");
  }
}
