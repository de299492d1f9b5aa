package dev.freezeframe.ninja.plan;

import dev.freezeframe.action.PureEdges;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.state.BuildHistory;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.EdgeRecord;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.ObservationSet;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Creates one task for each edge that the targets need, other than the {@link OmittedEdges}.
 *
 * <p>A phony edge passes its dependencies on to its consumers. If it has many it becomes a task
 * without a command instead, so the plan stays proportional to the manifest. In a build with a
 * dyndep file, which can name any of them, each one does.
 */
public final class PlanBuilder {
  private static final int MAX_INLINED_DEPENDENCIES = 16;

  /** Commands are expanded in parallel. This bounds the memory of their builders. */
  private static final int EDGES_PER_BATCH = 8192;

  // Before an edge has run once, the size of its sources and the number of its
  // inputs stand in for its duration.
  private static final long BASE_DURATION_MS = 100;
  private static final long SOURCE_BYTES_PER_MS = 50;
  private static final long DURATION_PER_INPUT_MS = 1;

  /** The tasks that must finish first, and those of their outputs that are declared inputs. */
  private record Prerequisites(Set<Integer> dependencies, Set<ArtifactInput> inputs) {
    static final Prerequisites NONE = new Prerequisites(Set.of(), Set.of());
  }

  private final BuildGraph graph;
  private final NeededEdges neededEdges;
  private final BuildHistory history;
  private final RecipeHashes recipes;
  private final FileDigests digests;
  private final BuildOptions options;
  private final CommandRewriter commands;
  private final boolean hasDyndep;
  private final boolean omitsValidEdges;
  private final WorkflowPlan.Builder plan = WorkflowPlan.newBuilder();
  private final Map<Integer, Integer> tasksByEdge = new HashMap<>();
  private final Map<Integer, Prerequisites> inlinedByEdge = new HashMap<>();

  public PlanBuilder(
      BuildGraph graph,
      NeededEdges neededEdges,
      BuildHistory history,
      RecipeHashes recipes,
      FileDigests digests,
      BuildOptions options,
      CommandRewriter commands,
      boolean omitsValidEdges) {
    this.commands = commands;
    this.graph = graph;
    this.neededEdges = neededEdges;
    this.history = history;
    this.recipes = recipes;
    this.digests = digests;
    this.options = options;
    this.hasDyndep = neededEdges.hasDyndep();
    this.omitsValidEdges = omitsValidEdges;
  }

  public WorkflowPlan.Builder buildPlan() {
    BitSet relevantEdges = findEdgesThatLeadToTasks();
    List<BuildEdge> edges =
        neededEdges.getEdges().stream().filter(edge -> relevantEdges.get(edge.index())).toList();
    for (int start = 0; start < edges.size(); start += EDGES_PER_BATCH) {
      List<BuildEdge> batch = edges.subList(start, Math.min(start + EDGES_PER_BATCH, edges.size()));
      List<Optional<TaskPlan.Builder>> commands =
          batch.parallelStream()
              .map(
                  edge ->
                      Optional.of(edge).filter(neededEdges::hasCommand).map(this::describeCommand))
              .toList();
      for (int index = 0; index < batch.size(); index++) {
        addEdge(batch.get(index), commands.get(index));
      }
    }
    return plan;
  }

  private BitSet findEdgesThatLeadToTasks() {
    BitSet relevant = new BitSet();
    Consumer<String> addProducer =
        path -> graph.findProducer(path).ifPresent(producer -> relevant.set(producer.index()));
    for (BuildEdge edge : neededEdges.getEdges().reversed()) {
      if (omitsValidEdges && neededEdges.isValid(edge)) {
        relevant.clear(edge.index());
      } else if (neededEdges.hasCommand(edge)
          || isDyndepAlias(edge)
          || relevant.get(edge.index())) {
        relevant.set(edge.index());
        edge.listPrerequisites().forEach(addProducer);
      }
    }
    return relevant;
  }

  private void addEdge(BuildEdge edge, Optional<TaskPlan.Builder> command) {
    Prerequisites prerequisites = collectPrerequisites(edge);
    if (command.isEmpty()
        && !isDyndepAlias(edge)
        && Math.max(prerequisites.dependencies().size(), prerequisites.inputs().size())
            <= MAX_INLINED_DEPENDENCIES) {
      inlinedByEdge.put(edge.index(), prerequisites);
      return;
    }
    tasksByEdge.put(edge.index(), plan.getTasksCount());
    TaskPlan.Builder task = command.orElseGet(() -> options.createPhonyTask(edge.getName()));
    switch (neededEdges.getVerdict(edge)) {
      case NeededEdges.Verdict.Valid(ObservationSet observations) ->
          task.getPreviousResultBuilder().setObservations(observations).setValid(true);
      case NeededEdges.Verdict.Unconfirmed(ObservationSet observations) ->
          task.getPreviousResultBuilder().setObservations(observations);
      case NeededEdges.Verdict.Dirty(String reason) -> task.setExecutionReason(reason);
    }
    if (edge.dyndep().isPresent()) {
      // A restart can change the file, and the coordinator then removes these.
      Set<Integer> dynamic = new TreeSet<>(prerequisites.dependencies());
      neededEdges
          .listStaticPrerequisites(edge)
          .forEach(path -> dynamic.removeAll(resolvePath(path).dependencies()));
      task.addAllDyndepDependencies(dynamic);
    }
    String pool = task.getRequirements().getPool();
    if (!pool.isEmpty()) {
      plan.getSettingsBuilder().putPoolDepths(pool, graph.getPoolDepth(pool));
    }
    plan.addTasks(
        task.addAllDependencies(prerequisites.dependencies())
            .addAllArtifactInputs(prerequisites.inputs()));
    if (isDyndepAlias(edge)) {
      TaskPlan first = plan.getTasks(plan.getTasksCount() - 1);
      edge.outputs().stream()
          .skip(1)
          .filter(output -> graph.findProducer(output).orElseThrow().index() == edge.index())
          .forEach(output -> plan.addTasks(first.toBuilder().setName(output)));
    }
  }

  /** The coordinator finds such an edge by a task that is named after its output. */
  private boolean isDyndepAlias(BuildEdge edge) {
    return hasDyndep
        && edge.isPhony()
        && graph.findProducer(edge.getName()).orElseThrow().index() == edge.index();
  }

  private Prerequisites collectPrerequisites(BuildEdge edge) {
    Prerequisites all = new Prerequisites(new TreeSet<>(), new LinkedHashSet<>());
    for (String input : edge.inputs()) {
      Prerequisites prerequisites = resolvePath(input);
      all.dependencies().addAll(prerequisites.dependencies());
      all.inputs().addAll(prerequisites.inputs());
    }
    edge.orderOnlyInputs()
        .forEach(input -> all.dependencies().addAll(resolvePath(input).dependencies()));
    return all;
  }

  private Prerequisites resolvePath(String path) {
    Optional<BuildEdge> producer = graph.findProducer(path);
    if (producer.isEmpty()) {
      return Prerequisites.NONE;
    }
    Integer task = tasksByEdge.get(producer.get().index());
    return task == null
        ? inlinedByEdge.getOrDefault(producer.get().index(), Prerequisites.NONE)
        : new Prerequisites(
            Set.of(task),
            Set.of(ArtifactInput.newBuilder().setProducer(task).setPath(path).build()));
  }

  private TaskPlan.Builder describeCommand(BuildEdge edge) {
    EdgeRecipe recipe = EdgeRecipe.expandRecipe(edge);
    List<FileEntry> sources = listDeclaredSources(edge);
    long sourceBytes = sources.stream().mapToLong(source -> source.getFile().getSizeBytes()).sum();
    Optional<Long> recordedMs =
        history
            .findRecord(edge.getName())
            .map(EdgeRecord::getElapsedMs)
            .filter(elapsedMs -> elapsedMs > 0);
    TaskPlan.Builder task =
        options
            .createTask(edge.getName(), commands.rewriteCommand(recipe.command()))
            .setEdge(describeEdge(edge, recipe))
            .addAllSources(sources)
            .addAllOutputs(edge.outputs())
            .setIsDurationGuessed(recordedMs.isEmpty())
            .setEstimatedDurationMs(
                recordedMs.orElse(
                    BASE_DURATION_MS
                        + sourceBytes / SOURCE_BYTES_PER_MS
                        + edge.inputs().size() * DURATION_PER_INPUT_MS));
    String pool = edge.statement().expandVariable("pool");
    if (graph.getPoolDepth(pool) > 0) {
      task.getRequirementsBuilder().setPool(pool);
    }
    PureEdges.markCacheable(task);
    return task;
  }

  private EdgePlan.Builder describeEdge(BuildEdge edge, EdgeRecipe recipe) {
    EdgePlan.Builder description =
        EdgePlan.newBuilder()
            .setObservesTimestamps(recipe.embedsTimestamps(edge))
            .setRecipeHash(recipes.getHash(edge));
    edge.dyndep().ifPresent(description::setDyndep);
    String depfile = edge.statement().expandPathVariable("depfile");
    if (!depfile.isEmpty()) {
      description
          .setDepfile(graph.unifyPath(depfile))
          .setAlwaysWrites(!edge.hasRestat())
          .setDiscardsDepfile(!edge.statement().expandVariable("deps").isEmpty());
    }
    if (!recipe.responseFile().isEmpty()) {
      description
          .setResponseFile(graph.unifyPath(recipe.responseFile()))
          .setResponseFileContent(recipe.responseFileContent());
    }
    return description;
  }

  private List<FileEntry> listDeclaredSources(BuildEdge edge) {
    List<FileEntry> sources = new ArrayList<>();
    for (String input : edge.inputs()) {
      if (!graph.isGenerated(input)) {
        FileEntry.Builder source = FileEntry.newBuilder().setPath(input);
        digests.findDigest(graph.getBuildDirectory().resolve(input)).ifPresent(source::setFile);
        sources.add(source.build());
      } else if (omitsValidEdges && neededEdges.isValid(graph.findProducer(input).orElseThrow())) {
        sources.add(FileEntry.newBuilder().setPath(input).build());
      }
    }
    return sources;
  }
}
