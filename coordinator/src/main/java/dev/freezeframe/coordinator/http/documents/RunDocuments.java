package dev.freezeframe.coordinator.http.documents;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.run.ArtifactInfo;
import dev.freezeframe.api.run.ArtifactList;
import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.PausedRun;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.coordinator.control.PauseReport;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.storage.FinalOutputs;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Describes a run's summary, history and artifacts. */
public final class RunDocuments {
  /** The part of a run's summary that never changes. */
  public record PlanSummary(String name, int taskCount) {
    public static PlanSummary of(RunView run) {
      return new PlanSummary(run.graph().getPlan().getSettings().getName(), run.tasks().size());
    }
  }

  private RunDocuments() {}

  public static RunSummary summarizeRun(RunHeader header, PlanSummary plan, long wallTimeMs) {
    return new RunSummary(
        header.getId(),
        plan.name(),
        header.getEpoch(),
        getState(header),
        header.getSubmittedBy(),
        Instant.ofEpochMilli(header.getSubmitTimeMs()),
        RunStates.getRunningTimeMs(header, wallTimeMs),
        header.hasPause() ? header.getPause().getUser() : null,
        plan.taskCount(),
        RunPriorities.toPriority(header.getPriority()));
  }

  public static PausedRun describePause(PauseReport pause) {
    return new PausedRun(
        pause.run(), pause.user(), pause.durationMs(), pause.attemptCount(), pause.memoryBytes());
  }

  public static RunState getState(RunHeader header) {
    return RunState.valueOf(header.getState().name());
  }

  /** Returns the epochs after {@code afterEpoch}, oldest first. */
  public static List<HistoryEntry> listHistory(RunView run, long afterEpoch) {
    List<EpochEvent> history = run.history();
    int count = Math.clamp(run.header().getEpoch() - afterEpoch, 0, history.size());
    return history.subList(history.size() - count, history.size()).stream()
        .map(event -> describeEvent(run, event))
        .toList();
  }

  static HistoryEntry describeEvent(RunView run, EpochEvent event) {
    int selectedCount = event.getChanges().getSelection().getTasksCount();
    return new HistoryEntry(
        event.getEpoch(),
        Json.formatEnum(event.getKind()),
        event.getUser(),
        Instant.ofEpochMilli(event.getTimeMs()),
        event.getReason(),
        event.hasTask() ? run.graph().getTaskName(event.getTask()) : null,
        selectedCount > 1 ? selectedCount - 1 : null,
        event.getSupersededTasksCount());
  }

  /** Lists the outputs of the current attempts that have succeeded. */
  public static ArtifactList listArtifacts(RunView run, Map<WorkerId, WorkerState> workers) {
    List<ArtifactInfo> artifacts = new ArrayList<>();
    for (FinalOutputs.Output output : FinalOutputs.listOutputs(run)) {
      AttemptState attempt = run.tasks().get(output.task()).getCurrent();
      List<String> machines =
          attempt.getResult().getSaved().getHoldersList().stream()
              .map(holder -> workers.get(WorkerId.of(holder)))
              .filter(Objects::nonNull)
              .map(worker -> worker.getRegistration().getAddress().getMachine())
              .distinct()
              .sorted()
              .toList();
      artifacts.add(
          describeArtifact(
              output.entry(),
              run.graph().getTaskName(output.task()),
              attempt.getNumber(),
              machines));
    }
    return new ArtifactList(artifacts);
  }

  private static ArtifactInfo describeArtifact(
      FileEntry entry, String task, int attempt, List<String> machines) {
    ArtifactInfo.Type type =
        switch (entry.getContentCase()) {
          case FILE -> ArtifactInfo.Type.FILE;
          case DIRECTORY -> ArtifactInfo.Type.DIRECTORY;
          case SYMLINK_TARGET, DELETED, CONTENT_NOT_SET -> ArtifactInfo.Type.SYMLINK;
        };
    Digest digest = getDigest(entry);
    return new ArtifactInfo(
        entry.getPath(),
        task,
        attempt,
        type,
        Digests.toHex(digest),
        digest.getSizeBytes(),
        entry.getExecutable(),
        machines);
  }

  static Digest getDigest(FileEntry entry) {
    return switch (entry.getContentCase()) {
      case FILE -> entry.getFile();
      case DIRECTORY -> entry.getDirectory();
      case SYMLINK_TARGET, DELETED, CONTENT_NOT_SET ->
          Digests.computeDigest(entry.getSymlinkTargetBytes());
    };
  }
}
