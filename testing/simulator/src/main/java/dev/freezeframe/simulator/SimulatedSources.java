package dev.freezeframe.simulator;

import dev.freezeframe.coordinator.reuse.PrivateInputs;
import dev.freezeframe.coordinator.reuse.SavedEntry;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.storage.maintenance.GarbagePlanner;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.RunSnapshot;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Uploads source files, reads them from where the production classes say, and checks that no
 * current attempt has read a replaced version. A version is the number of its upload.
 */
final class SimulatedSources {
  static final List<String> PATHS = List.of("src/a", "src/b", "c");

  /** Few enough that runs share uploads, and upload again what is being collected. */
  private static final int VERSION_COUNT = 4;

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  private final Simulation simulation;
  private final Map<String, Map<String, Long>> replacedVersionsByRun = new HashMap<>();

  SimulatedSources(Simulation simulation) {
    this.simulation = simulation;
  }

  static FileEntry createEntry(String path, long version) {
    return FileEntry.newBuilder()
        .setPath(path)
        .setFile(Digest.newBuilder().setSizeBytes(version))
        .build();
  }

  /**
   * Saves a version of {@code path} on two machines, if it can, and passes it to {@code request}.
   * Like the HTTP routes, it pins the upload again for as long as the request is repeated.
   *
   * @return whether it was saved
   */
  boolean uploadSource(String path, Function<SavedBundle, PendingReply<?>> request) {
    long version = simulation.events.drawInt(1, VERSION_COUNT);
    String bundleId = getBundleId(version);
    List<SimulatedWorker> holders =
        Stream.generate(() -> simulation.events.drawElement(simulation.getWorkers()))
            .limit(2)
            .filter(worker -> worker.getProcess().isResponsive())
            .filter(worker -> simulation.state.isLive(worker.getRegistration().getIncarnation()))
            .filter(worker -> simulation.disks.getDisk(worker.getWorkerId()).pinBundle(bundleId))
            .toList();
    if (holders.stream()
            .map(worker -> worker.getRegistration().getAddress().getMachine())
            .distinct()
            .count()
        == 2) {
      SavedBundle.Builder saved = SavedBundle.newBuilder();
      saved.getBundleBuilder().setId(bundleId).addEntries(createEntry(path, version));
      holders.forEach(worker -> saved.addHolders(worker.getRegistration().getIncarnation()));
      renewPins(saved.build(), request.apply(saved.build()));
      return true;
    }
    return false;
  }

  /** Returns whether the attempt could read all of its sources, whose versions it then records. */
  boolean readSources(SimulatedAttempt attempt, SimulatedProcess reader) {
    RunView run = simulation.state.createView(attempt.id.getRun());
    if (run.graph().getTask(attempt.id.getTask()).getSourcesCount() == 0) {
      return true;
    }
    Map<String, Long> versions = new HashMap<>();
    for (SavedEntry input : PrivateInputs.listInputs(run, attempt.id.getTask())) {
      if (PATHS.contains(input.path())) {
        long version = input.entry().getFile().getSizeBytes();
        List<WorkerId> holders = input.saved().getHoldersList().stream().map(WorkerId::of).toList();
        if (!simulation.disks.readAnyCopy(getBundleId(version), holders, reader)) {
          return false;
        }
        versions.put(input.path(), version);
      }
    }
    attempt.history.sourceVersions.putAll(versions);
    checkVersions(attempt.id);
    return true;
  }

  void checkTransition(LogRecord record, RunSnapshot after) {
    String run = after.getHeader().getId();
    for (FileEntry entry :
        record
            .getEpochCommand()
            .getRestart()
            .getSources()
            .getSaved()
            .getBundle()
            .getEntriesList()) {
      simulation.countEvent("sources replaced");
      replacedVersionsByRun
          .computeIfAbsent(run, _ -> new HashMap<>())
          .put(entry.getPath(), entry.getFile().getSizeBytes());
      for (int task = 0; task < after.getTasksCount(); task++) {
        checkVersions(simulation.state.getCurrentAttempt(run, task));
        if (after.getTasks(task).hasDuplicate()) {
          checkVersions(
              Identifiers.createAttemptId(
                  run, task, after.getTasks(task).getDuplicate().getNumber()));
        }
      }
    }
  }

  private void checkVersions(AttemptId attempt) {
    Map<String, Long> replaced = replacedVersionsByRun.getOrDefault(attempt.getRun(), Map.of());
    simulation
        .checker
        .getHistory(attempt)
        .sourceVersions
        .forEach(
            (path, version) ->
                Property.ONE_SOURCE_VERSION.check(
                    version.equals(replaced.getOrDefault(path, version)),
                    () ->
                        Identifiers.toBundleId(attempt)
                            + " is current but has read a replaced version of "
                            + path));
  }

  private void renewPins(SavedBundle saved, PendingReply<?> reply) {
    simulation.events.schedule(
        RENEWAL_INTERVAL,
        () -> {
          if (!reply.isDone()) {
            saved.getHoldersList().stream()
                .map(holder -> simulation.disks.getDisk(WorkerId.of(holder)))
                .forEach(disk -> disk.renewPin(saved.getBundle().getId()));
            renewPins(saved, reply);
          }
        });
  }

  private static String getBundleId(long version) {
    return GarbagePlanner.UPLOAD_ID_PREFIX + version;
  }
}
