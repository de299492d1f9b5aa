package dev.freezeframe.coordinator.comparison;

import com.google.protobuf.ByteString;
import dev.freezeframe.action.FileView;
import dev.freezeframe.api.task.AttemptDiff;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.reuse.PrivateInputs;
import dev.freezeframe.coordinator.reuse.SavedEntry;
import dev.freezeframe.coordinator.reuse.TaskFiles;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.Termination;
import dev.freezeframe.protocol.Toolchain;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What is recorded about one attempt. An empty result means that a subject is unknown. */
final class AttemptFacts {
  private final RunView run;
  private final int task;
  private final TaskPlan plan;
  private final AttemptState attempt;
  private final BundleReader bundles;
  private final AttemptHistory history;
  private final List<Observation> observations;

  AttemptFacts(RunView run, int task, AttemptState attempt, BundleReader bundles)
      throws IOException {
    this.run = run;
    this.task = task;
    this.plan = run.graph().getTask(task);
    this.attempt = attempt;
    this.bundles = bundles;
    this.history = new AttemptHistory(run, task, attempt);
    this.observations =
        attempt.getResult().hasObservations()
            ? new TaskFiles(run, task, bundles).loadObservations(attempt.getResult())
            : List.of();
  }

  AttemptDiff.ComparedAttempt describeAttempt() {
    return new AttemptDiff.ComparedAttempt(
        run.header().getId(),
        attempt.getNumber(),
        attempt.hasResult() ? attempt.getResult().getElapsedMs() : null);
  }

  Optional<Map<String, String>> findCommand() {
    return history
        .findOverride()
        .map(
            override ->
                Map.of(
                    "command",
                    override.hasCommand() ? override.getCommand() : plan.getCommand(),
                    "response file",
                    plan.getEdge().getResponseFileContent()));
  }

  Optional<Map<String, String>> findEnvironment() {
    return history
        .findOverride()
        .map(
            override -> {
              Map<String, String> environment = new HashMap<>(plan.getEnvironmentMap());
              environment.putAll(override.getEnvironmentMap());
              return environment;
            });
  }

  Optional<ComparedFiles> findInputs() {
    return history
        .findInputState()
        .map(
            state ->
                run.graph().hasSharedWorkspace()
                    ? createBuildInputs(state)
                    : ComparedFiles.SavedTrees.of(PrivateInputs.listInputs(state, task), bundles));
  }

  boolean hasUnknownReads() {
    return run.graph().hasSharedWorkspace() && !attempt.getResult().hasObservations();
  }

  private ComparedFiles createBuildInputs(RunView state) {
    FileView view = new TaskFiles(state, task, bundles).getView();
    Path buildDirectory = Path.of(getSettings().getWorkspace().getBuildDirectory());
    Set<String> paths =
        Stream.of(
                plan.getSourcesList().stream().map(FileEntry::getPath),
                plan.getArtifactInputsList().stream().map(ArtifactInput::getPath),
                observations.stream().map(Observation::getPath))
            .flatMap(Function.identity())
            .map(path -> buildDirectory.resolve(path).normalize().toString())
            .filter(view::covers)
            .collect(Collectors.toCollection(HashSet::new));
    // A compiler looks at the file that it is about to replace.
    plan.getOutputsList()
        .forEach(output -> paths.remove(buildDirectory.resolve(output).normalize().toString()));
    return new ComparedFiles.BuildInputs(view, buildDirectory, paths);
  }

  /** Returns the toolchain and the files of the host that the attempt is known to have read. */
  Optional<Map<String, String>> findTools() {
    Map<String, ByteString> digests = new HashMap<>();
    if (history.findOverride().isPresent()) {
      digests.putAll(
          getSettings()
              .getToolchainsOrDefault(
                  plan.getRequirements().getToolchainId(), Toolchain.getDefaultInstance())
              .getDigestsMap());
    }
    List<FileEntry> roots = getSettings().getWorkspace().getRootsList();
    for (Observation observation : observations) {
      String path = observation.getPath();
      if (observation.getKind() == Observation.Kind.ENTRY
          && (observation.getType() == Observation.Type.FILE
              || observation.getType() == Observation.Type.EXECUTABLE)
          && path.startsWith("/")
          && roots.stream().noneMatch(root -> FileTrees.isWithin(path, root.getPath()))) {
        digests.put(path, observation.getDetail());
      }
    }
    Map<String, String> tools = new HashMap<>();
    digests.forEach(
        (name, sha256) -> tools.put(name, HexFormat.of().formatHex(sha256.toByteArray())));
    return tools.isEmpty() ? Optional.empty() : Optional.of(tools);
  }

  /** A reused result has no worker. */
  Map<String, String> describeMachine(Map<WorkerId, WorkerState> workers) {
    Map<String, String> properties = new HashMap<>();
    if (attempt.hasWorker()) {
      properties.put("worker", attempt.getWorker().getWorker());
      WorkerState worker = workers.get(WorkerId.of(attempt.getWorker()));
      if (worker != null) {
        WorkerDescriptor registration = worker.getRegistration();
        properties.put("machine", registration.getAddress().getMachine());
        registration
            .getLabelsMap()
            .forEach((name, value) -> properties.put("label " + name, value));
      }
    }
    return properties;
  }

  Map<String, String> describeResult() {
    Termination termination = attempt.getResult().getTermination();
    if (!attempt.hasResult()) {
      return Map.of("outcome", "unfinished");
    }
    return Map.of(
        "outcome",
        termination.getCause() == Termination.Cause.SUCCESS ? "success" : termination.getMessage());
  }

  Optional<ComparedFiles> findOutputs() {
    return AttemptHistory.findOutputs(run.tasks().get(task), attempt)
        .map(
            saved ->
                ComparedFiles.SavedTrees.of(
                    saved.getBundle().getEntriesList().stream()
                        .map(entry -> SavedEntry.of(entry, saved))
                        .toList(),
                    bundles));
  }

  private WorkflowSettings getSettings() {
    return run.graph().getPlan().getSettings();
  }
}
