package dev.freezeframe.coordinator.inspection;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.inspection.TaskInspection;
import dev.freezeframe.api.inspection.TaskInspection.Handle;
import dev.freezeframe.api.inspection.TaskInspection.ProcessInfo;
import dev.freezeframe.coordinator.inspection.RunCut.FetchedPart;
import dev.freezeframe.coordinator.reuse.ArtifactIndex;
import dev.freezeframe.coordinator.reuse.BundleReader;
import dev.freezeframe.coordinator.reuse.SavedEntry;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.AttemptState;
import dev.freezeframe.protocol.CutPart;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EndpointState;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InboundState;
import dev.freezeframe.protocol.OutboundState;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskProcess;
import dev.freezeframe.protocol.TaskState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Describes the tasks of a cut. */
final class TaskInspections {
  private final RunCut cut;
  private final BundleReader bundles;
  private final ArtifactIndex artifacts;
  private final Map<String, FileEntry> sourceOverrides = new HashMap<>();

  TaskInspections(RunCut cut, BundleReader bundles) {
    this.cut = cut;
    this.bundles = bundles;
    this.artifacts = new ArtifactIndex(cut.run());
    cut.run()
        .header()
        .getSourceOverridesList()
        .forEach(entry -> sourceOverrides.put(entry.getPath(), entry));
  }

  TaskInspection describeTask(int task) {
    TaskPlan plan = cut.run().graph().getTask(task);
    TaskState state = cut.run().tasks().get(task);
    AttemptState attempt = state.getCurrent();
    Optional<CutPart> part = cut.findPart(task).map(FetchedPart::part);
    CutPart values = part.orElse(CutPart.getDefaultInstance());
    Optional<EndpointState> found =
        cut.findEndpoint(task).flatMap(saved -> loadVariables(attempt, saved));
    EndpointState endpoint = found.orElse(EndpointState.getDefaultInstance());
    Map<String, String> environment = new TreeMap<>(plan.getEnvironmentMap());
    environment.putAll(state.getOverride().getEnvironmentMap());
    return new TaskInspection(
        plan.getName(),
        attempt.getNumber(),
        TaskStatuses.getStatus(
            cut.run(),
            task,
            cut.missingReasons().containsKey(task),
            cut.lostTasks().contains(task)),
        attempt.hasWorker() ? attempt.getWorker().getWorker() : null,
        cut.getEpoch().value(),
        RunCut.isLive(cut.run()) || (part.isPresent() && !values.hasEpoch()),
        found.isPresent(),
        values.getIsCopy(),
        findStage(state, part).map(Json::formatEnum).orElse(null),
        state.getOverride().hasCommand() ? state.getOverride().getCommand() : plan.getCommand(),
        environment,
        listInputs(plan),
        plan.getOutputsList().stream().map(path -> describeOutput(task, path)).toList(),
        values.getProcessesList().stream().map(TaskInspections::describeProcess).toList(),
        describeVariables(endpoint),
        values.getWaitingCallsList(),
        countMessages(
            endpoint.getOutboundList(), OutboundState::getReceiver, OutboundState::getSentCount),
        countMessages(
            endpoint.getInboundList(), InboundState::getSender, InboundState::getReceivedCount));
  }

  /** Returns nothing if the variables are in a blob that no holder serves. */
  private Optional<EndpointState> loadVariables(AttemptState attempt, EndpointState endpoint) {
    if (!endpoint.hasVariablesBlob()) {
      return Optional.of(endpoint);
    }
    try {
      ByteString variables =
          bundles
              .openBundle(attempt.getResult().getSaved())
              .readContent(endpoint.getVariablesBlob());
      return Optional.of(endpoint.toBuilder().mergeFrom(variables).build());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static Optional<CutPart.Stage> findStage(TaskState state, Optional<CutPart> part) {
    return switch (state.getPhase()) {
      case PENDING, UNRECOGNIZED -> Optional.of(CutPart.Stage.NOT_STARTED);
      case ASSIGNED -> part.map(CutPart::getStage);
      case SUCCEEDED, FAILED -> Optional.of(CutPart.Stage.EXITED);
    };
  }

  private List<Handle> listInputs(TaskPlan plan) {
    List<Handle> inputs = new ArrayList<>();
    for (FileEntry source : plan.getSourcesList()) {
      inputs.add(createHandle(sourceOverrides.getOrDefault(source.getPath(), source), null, null));
    }
    for (ArtifactInput input : plan.getArtifactInputsList()) {
      inputs.add(describeOutput(input.getProducer(), input.getPath()));
    }
    return inputs;
  }

  private Handle describeOutput(int producer, String path) {
    AttemptState attempt = cut.getAttempt(producer);
    FileEntry output =
        artifacts
            .findArtifact(ArtifactInput.newBuilder().setProducer(producer).setPath(path).build())
            .map(SavedEntry::entry)
            .filter(entry -> entry.getPath().equals(path))
            .orElseGet(() -> FileEntry.newBuilder().setPath(path).build());
    return createHandle(output, cut.getTaskName(producer), attempt.getNumber());
  }

  private static Handle createHandle(
      FileEntry entry, @Nullable String task, @Nullable Integer attempt) {
    if (!entry.hasFile() && !entry.hasDirectory()) {
      return new Handle(entry.getPath(), task, attempt, null, null);
    }
    Digest digest = entry.hasFile() ? entry.getFile() : entry.getDirectory();

    return new Handle(entry.getPath(), task, attempt, Digests.toHex(digest), digest.getSizeBytes());
  }

  private static ProcessInfo describeProcess(TaskProcess process) {
    return new ProcessInfo(
        process.getPid(), process.getParentPid(), process.getState(), process.getCommandLine());
  }

  /** Embeds the texts, which the worker has validated, because parsing could round numbers. */
  private static Map<String, JsonNode> describeVariables(EndpointState endpoint) {
    Map<String, JsonNode> variables = new TreeMap<>();
    endpoint
        .getVariablesMap()
        .forEach(
            (name, json) ->
                variables.put(name, JsonNodeFactory.instance.rawValueNode(new RawValue(json))));
    return variables;
  }

  private <T> Map<String, Long> countMessages(
      List<T> channels, Function<T, Integer> getTask, Function<T, Long> getCount) {
    Map<String, Long> counts = new LinkedHashMap<>();
    channels.forEach(
        channel -> counts.put(cut.getTaskName(getTask.apply(channel)), getCount.apply(channel)));
    return counts;
  }
}
