package dev.freezeframe.coordinator.storage;

import dev.freezeframe.action.TreeView;
import dev.freezeframe.api.ErrorCode;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.coordinator.blocking.ApiException;
import dev.freezeframe.coordinator.blocking.Futures;
import dev.freezeframe.coordinator.control.CoordinatorService;
import dev.freezeframe.coordinator.http.ApiExchange;
import dev.freezeframe.coordinator.http.RouteGroup;
import dev.freezeframe.coordinator.http.Router;
import dev.freezeframe.coordinator.reuse.PrivateInputs;
import dev.freezeframe.coordinator.reuse.RunFiles;
import dev.freezeframe.coordinator.reuse.SavedEntry;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.coordinator.state.TaskGraph;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.Reproduction;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.User;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends the command and all input files of a task, so that a client can run it. */
public record ReproductionRoutes(CoordinatorService coordinator, StorageClient client)
    implements RouteGroup {
  @Override
  public void registerRoutes(Router router) {
    // It returns sources, which a viewer may not read.
    router.get("/v1/runs/{run}/reproduction", User.Role.ENGINEER, this::sendReproduction);
  }

  private void sendReproduction(ApiExchange exchange) throws IOException, InterruptedException {
    String runId = exchange.getPathParameter("run");
    RunView run = Futures.await(coordinator.getRun(runId));
    int task = run.graph().getTaskIndex(exchange.getQueryParameter("task"));
    List<Integer> ancestors = listSucceededAncestors(run, task);
    Map<WorkerId, WorkerState> workers = Futures.await(coordinator.getWorkers());
    Reproduction.Builder reproduction = describeTask(run, task);
    Map<Digest, OutputSelection> blobs = new LinkedHashMap<>();
    for (SavedEntry input : listInputs(run, task, ancestors)) {
      List<Incarnation> holders = input.saved().getHoldersList();
      BlobSource source =
          Holders.createBlobSource(
              client, Holders.resolveAddresses(holders, workers), "input \"" + input.path() + "\"");
      FileEntry entry =
          new TreeView(List.of(input.entry()), source)
              .findEntry(input.path())
              .orElseThrow(() -> OutputSelection.createNotFound(input.path()));
      reproduction.addInputs(entry.toBuilder().setPath(resolvePath(run, entry.getPath())));
      for (Digest blob :
          FileTrees.listBlobs(Bundle.newBuilder().addEntries(entry).build(), source)) {
        FileEntry file = FileEntry.newBuilder().setPath(Digests.toHex(blob)).setFile(blob).build();
        blobs.putIfAbsent(
            blob,
            new OutputSelection(AttemptId.getDefaultInstance(), holders, file, file.getPath()));
      }
    }
    addResponseFile(run, task, reproduction);
    var catalog =
        new LeaderOutputCatalog(
            coordinator,
            runId,
            List.copyOf(blobs.values()),
            ancestors.stream().map(run::getCurrentAttempt).toList());
    OutputStream reply = exchange.startResponse(MediaTypes.PROTOBUF);
    reproduction.build().writeDelimitedTo(reply);
    new Download(client, catalog, Set.of(), reply).sendOutputs(List.of());
  }

  /** Returns them in topological order, and refuses a task whose inputs do not exist yet. */
  private static List<Integer> listSucceededAncestors(RunView run, int task) {
    TaskGraph graph = run.graph();
    List<Integer> ancestors =
        graph.findAncestors(IntStream.of(task)).stream()
            .filter(ancestor -> ancestor != task)
            .boxed()
            .sorted(Comparator.comparingInt(graph::getTopologicalRank))
            .toList();
    for (int ancestor : ancestors) {
      if (run.tasks().get(ancestor).getPhase() != TaskState.Phase.SUCCEEDED) {
        throw new ApiException(
            ErrorCode.INVALID_STATE,
            "the inputs of task \"%s\" are unknown, because task \"%s\" has not succeeded"
                .formatted(graph.getTaskName(task), graph.getTaskName(ancestor)));
      }
    }
    return ancestors;
  }

  private static Reproduction.Builder describeTask(RunView run, int task) {
    TaskPlan plan = run.graph().getTask(task);
    TaskState state = run.tasks().get(task);
    BuildWorkspace workspace = getWorkspace(run);
    return Reproduction.newBuilder()
        .setAttempt(state.getCurrent().getNumber())
        .setCommand(
            state.getOverride().hasCommand() ? state.getOverride().getCommand() : plan.getCommand())
        .putAllEnvironment(plan.getEnvironmentMap())
        .putAllEnvironment(state.getOverride().getEnvironmentMap())
        .addAllOutputs(
            Stream.concat(plan.getOutputsList().stream(), Stream.of(plan.getEdge().getDepfile()))
                .filter(path -> !path.isEmpty())
                .map(path -> resolvePath(run, path))
                .toList())
        .setBuildDirectory(workspace.getBuildDirectory())
        .addAllRoots(workspace.getRootsList().stream().map(FileEntry::getPath).toList())
        .setHasChannels(run.graph().hasChannels(task));
  }

  private static List<SavedEntry> listInputs(RunView run, int task, List<Integer> ancestors) {
    if (!run.graph().hasSharedWorkspace()) {
      return PrivateInputs.listInputs(run, task);
    }
    return Stream.of(
            getWorkspace(run).getRootsList().stream()
                .map(root -> SavedEntry.of(root, run.header().getSourceBundles(0))),
            SavedEntry.listOverrides(run.header()).stream(),
            ancestors.stream().flatMap(ancestor -> RunFiles.listChanges(run, ancestor)))
        .flatMap(Function.identity())
        .toList();
  }

  private static void addResponseFile(RunView run, int task, Reproduction.Builder reproduction) {
    EdgePlan edge = run.graph().getTask(task).getEdge();
    if (edge.hasResponseFile()) {
      reproduction
          .addInputsBuilder()
          .setPath(resolvePath(run, edge.getResponseFile()))
          .setFile(Digests.computeDigest(edge.getResponseFileContentBytes()))
          .setInlineContent(edge.getResponseFileContentBytes());
    }
  }

  private static String resolvePath(RunView run, String path) {
    return Path.of(getWorkspace(run).getBuildDirectory()).resolve(path).normalize().toString();
  }

  private static BuildWorkspace getWorkspace(RunView run) {
    return run.graph().getPlan().getSettings().getWorkspace();
  }
}
