package dev.freezeframe.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digraph;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FanIn;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * An immutable workflow plan with its reverse edges and indexes. A run whose graph grows gets a new
 * one from {@link GraphChanges}.
 */
public final class TaskGraph {
  public static final int MILLI_CPUS_PER_SLOT = 1000;

  private final WorkflowPlan plan;
  private final long planBytes;
  private final Map<String, Integer> indexesByName;
  private final ReverseEdges dependents;
  private final ReverseEdges orderedDependents;
  private final ReverseEdges senders;

  // Copied from the plan, where reading one of them costs several cache misses.
  private final int[] dependencyCounts;
  private final long[] priorities;
  private final List<Requirements> requirements;
  private final Map<Integer, List<Integer>> channelCycles;
  private final BitSet highFanInTasks;

  // Few runs need these, so they are computed on first use, by any thread.
  private final Supplier<int[]> topologicalRanks = new Lazy<>(this::computeTopologicalRanks);
  private final Supplier<Map<String, Integer>> producersByOutput = new Lazy<>(this::indexOutputs);
  private final Supplier<List<String>> dyndepFiles = new Lazy<>(this::collectDyndepFiles);
  private final Supplier<Boolean> takesOneSlotPerTask = new Lazy<>(this::checkOneSlotPerTask);

  /** Indexes tasks as they are staged, so that creating the run does not visit them again. */
  public static final class Builder {
    private final List<TaskPlan> tasks = new ArrayList<>();
    private final Map<String, Integer> indexesByName = new HashMap<>();
    private final IntStream.Builder dependencyEdges = IntStream.builder();
    private final IntStream.Builder orderingEdges = IntStream.builder();
    private final IntStream.Builder channelEdges = IntStream.builder();
    private final IntStream.Builder dependencyCounts = IntStream.builder();
    private final LongStream.Builder priorities = LongStream.builder();
    private final List<Requirements> requirements = new ArrayList<>();
    private final Map<Requirements, Requirements> distinctRequirements = new HashMap<>();
    private final Map<Integer, List<Integer>> channelCycles = new HashMap<>();
    private final BitSet highFanInTasks = new BitSet();
    private long taskBytes;

    Builder addTasks(List<TaskPlan> added) {
      added.forEach(this::addTask);
      return this;
    }

    private void addTask(TaskPlan task) {
      int index = tasks.size();
      tasks.add(task);
      taskBytes += task.getSerializedSize();
      indexesByName.put(task.getName(), index);
      task.getDependenciesList().forEach(target -> dependencyEdges.add(index).add(target));
      listOrderingDependencies(task).forEach(target -> orderingEdges.add(index).add(target));
      task.getReceiversList().forEach(target -> channelEdges.add(index).add(target));
      dependencyCounts.add(task.getDependenciesCount());
      priorities.add(task.getPriority());
      highFanInTasks.set(index, FanIn.isHigh(task));
      requirements.add(
          distinctRequirements.computeIfAbsent(task.getRequirements(), first -> first));
      if (task.hasChannelCycle()) {
        channelCycles.computeIfAbsent(task.getChannelCycle(), _ -> new ArrayList<>()).add(index);
      }
    }

    private static Set<Integer> listOrderingDependencies(TaskPlan task) {
      if (task.hasEdge() || task.getDependenciesCount() == 0) {
        return Set.of();
      }
      Set<Integer> ordering = new HashSet<>(task.getDependenciesList());
      task.getArtifactInputsList().forEach(input -> ordering.remove(input.getProducer()));
      ordering.addAll(task.getNeedsList());
      return ordering;
    }

    public int getTaskCount() {
      return tasks.size();
    }

    WorkflowPlan.Builder createPlan() {
      return WorkflowPlan.newBuilder().addAllTasks(tasks);
    }

    /** Returns the graph, after which this builder must not be used. */
    public TaskGraph build(WorkflowSettings settings) {
      return new TaskGraph(createPlan().setSettings(settings).build(), this);
    }
  }

  public TaskGraph(WorkflowPlan plan) {
    this(plan, new Builder().addTasks(plan.getTasksList()));
  }

  private TaskGraph(WorkflowPlan plan, Builder builder) {
    this.plan = plan;
    this.planBytes = plan.getSettings().getSerializedSize() + builder.taskBytes;
    this.indexesByName = builder.indexesByName;
    this.dependents =
        new ReverseEdges(plan.getTasksCount(), builder.dependencyEdges.build().toArray());
    this.orderedDependents =
        new ReverseEdges(plan.getTasksCount(), builder.orderingEdges.build().toArray());
    this.senders = new ReverseEdges(plan.getTasksCount(), builder.channelEdges.build().toArray());
    this.dependencyCounts = builder.dependencyCounts.build().toArray();
    this.priorities = builder.priorities.build().toArray();
    this.requirements = builder.requirements;
    this.channelCycles = builder.channelCycles;
    this.highFanInTasks = builder.highFanInTasks;
  }

  public WorkflowPlan getPlan() {
    return plan;
  }

  /** Returns the serialized size of the settings plus that of each task. */
  public long getPlanBytes() {
    return planBytes;
  }

  public int getTaskCount() {
    return plan.getTasksCount();
  }

  public String getTaskName(int task) {
    return getTask(task).getName();
  }

  /**
   * Returns whether every task sees one tree of files with the changes of its ancestors, as in a
   * Ninja build. Otherwise a task sees only the inputs that it declares.
   */
  public boolean hasSharedWorkspace() {
    return plan.getSettings().hasWorkspace();
  }

  /**
   * Returns a plan with the sources and artifacts that are copied to the task's private directory.
   */
  public TaskPlan getPrivateInputs(int task) {
    return hasSharedWorkspace() ? TaskPlan.getDefaultInstance() : getTask(task);
  }

  /** Workers can queue tasks that take one slot each and have no channels, as in a Ninja build. */
  public boolean hasQueueableTasks() {
    return hasSharedWorkspace() || (!hasChannels() && takesOneSlotPerTask.get());
  }

  private boolean checkOneSlotPerTask() {
    return requirements.stream().allMatch(task -> task.getMilliCpus() == MILLI_CPUS_PER_SLOT);
  }

  public boolean hasChannels() {
    return senders.origins.length > 0;
  }

  public boolean hasTask(int task) {
    return task >= 0 && task < getTaskCount();
  }

  public boolean hasTask(String name) {
    return indexesByName.containsKey(name);
  }

  public TaskPlan getTask(int task) {
    return plan.getTasks(task);
  }

  public int getDependencyCount(int task) {
    return dependencyCounts[task];
  }

  /** Returns whether the task has so many artifact inputs that they are prefetched. */
  public boolean hasHighFanIn(int task) {
    return highFanInTasks.get(task);
  }

  /** See {@link #hasHighFanIn}. */
  public IntStream getHighFanInTasks() {
    return highFanInTasks.stream();
  }

  public long getPriority(int task) {
    return priorities[task];
  }

  /** Returns the same instance for all tasks with equal requirements. */
  public Requirements getRequirements(int task) {
    return requirements.get(task);
  }

  /** Returns the tasks on the cycle of channels through {@code task}, if there is one. */
  public List<Integer> getChannelCycle(int task) {
    return !channelCycles.isEmpty() && getTask(task).hasChannelCycle()
        ? Collections.unmodifiableList(
            requireNonNull(channelCycles.get(getTask(task).getChannelCycle())))
        : List.of();
  }

  /** Returns the index of the named task, or refuses if there is none. */
  public int getTaskIndex(String name) {
    Integer index = indexesByName.get(name);
    if (index == null) {
      throw new RefusalException(
          RefusalException.Code.NOT_FOUND, "the run has no task \"" + name + "\"");
    }
    return index;
  }

  /** Returns the tasks that depend directly on {@code task}. */
  public int[] getDependents(int task) {
    return dependents.getOrigins(task);
  }

  /**
   * Returns the dependents that follow {@code task} through {@code needs}, whatever they read. An
   * edge of a build sees the files of all its dependencies, so there are none.
   */
  public int[] getOrderedDependents(int task) {
    return orderedDependents.getOrigins(task);
  }

  /** Returns the tasks that one of {@code tasks} depends on, directly or not. */
  public BitSet findAncestors(IntStream tasks) {
    BitSet ancestors = new BitSet();
    Reachability.addReachableTasks(
        tasks.flatMap(this::getDependencies), this::getDependencies, ancestors);
    return ancestors;
  }

  /** Returns {@code task} and the tasks that wait for it, through dependencies and channels. */
  public BitSet findDownstreamTasks(int task) {
    BitSet downstream = new BitSet();
    Reachability.addReachableTasks(
        IntStream.of(task),
        origin ->
            IntStream.concat(
                Arrays.stream(getDependents(origin)),
                getTask(origin).getReceiversList().stream().mapToInt(Integer::intValue)),
        downstream);
    return downstream;
  }

  /** Returns the tasks whose files can include an output of {@code producer}. */
  public IntStream findOutputReaders(int producer) {
    return hasSharedWorkspace()
        ? findDownstreamTasks(producer).stream().filter(task -> task != producer)
        : Arrays.stream(getDependents(producer));
  }

  /** Returns a position of {@code task} that is above those of its dependencies. */
  public int getTopologicalRank(int task) {
    return topologicalRanks.get()[task];
  }

  /** Returns {@code tasks}, each after its ancestors. */
  public IntStream sortTopologically(IntStream tasks) {
    return tasks
        .boxed()
        .sorted(Comparator.comparingInt(this::getTopologicalRank))
        .mapToInt(Integer::intValue);
  }

  /** Returns the task that declares the output {@code path}. */
  public OptionalInt findProducer(String path) {
    Integer producer = producersByOutput.get().get(path);
    return producer == null ? OptionalInt.empty() : OptionalInt.of(producer);
  }

  public List<String> listDyndepFiles() {
    return dyndepFiles.get();
  }

  /** Returns whether the manifest of this Ninja build was generated from one of {@code sources}. */
  public boolean hasManifestInput(List<FileEntry> sources) {
    BuildWorkspace workspace = plan.getSettings().getWorkspace();
    return sources.stream()
        .map(FileEntry::getPath)
        .map(path -> path.startsWith("/") ? path : workspace.getBuildDirectory() + "/" + path)
        .anyMatch(workspace.getManifestInputsList()::contains);
  }

  public IntStream getDependencies(int task) {
    return getTask(task).getDependenciesList().stream().mapToInt(Integer::intValue);
  }

  public boolean isOnDependencyCycle(int task) {
    return getDependencies(task)
        .anyMatch(dependency -> getTopologicalRank(dependency) == getTopologicalRank(task));
  }

  private int[] computeTopologicalRanks() {
    return Digraph.fromTasks(plan.getTasksList(), TaskPlan::getDependenciesList).findComponents();
  }

  private Map<String, Integer> indexOutputs() {
    Map<String, Integer> producers = new HashMap<>();
    for (int task = 0; task < getTaskCount(); task++) {
      for (String output : getTask(task).getOutputsList()) {
        producers.put(output, task);
      }
    }
    return producers;
  }

  private List<String> collectDyndepFiles() {
    return plan.getTasksList().stream()
        .map(TaskPlan::getEdge)
        .filter(EdgePlan::hasDyndep)
        .map(EdgePlan::getDyndep)
        .distinct()
        .toList();
  }

  public int getDependentCount(int task) {
    return dependents.countOrigins(task);
  }

  /** Returns whether one of the producer's {@code outputs} is a result of the whole run. */
  public boolean hasFinalOutput(int producer, List<FileEntry> outputs) {
    Set<String> consumedPaths =
        Arrays.stream(getDependents(producer))
            .boxed()
            .flatMap(dependent -> getInputPaths(dependent, producer))
            .collect(Collectors.toSet());
    return outputs.stream().anyMatch(output -> !consumedPaths.contains(output.getPath()));
  }

  /** Returns the paths of the outputs of {@code producer} that {@code consumer} gets copies of. */
  public Stream<String> getInputPaths(int consumer, int producer) {
    return getPrivateInputs(consumer).getArtifactInputsList().stream()
        .filter(input -> input.getProducer() == producer)
        .map(ArtifactInput::getPath);
  }

  /** Returns the tasks that have a channel to {@code task}. */
  public int[] getSenders(int task) {
    return senders.getOrigins(task);
  }

  public boolean hasChannels(int task) {
    return getTask(task).getReceiversCount() > 0 || senders.countOrigins(task) > 0;
  }

  /** Edges grouped by their target, in compressed sparse row form. */
  private static final class ReverseEdges {
    private final int[] offsets;
    private final int[] origins;

    /** {@code edges} alternates between an origin and its target. */
    ReverseEdges(int taskCount, int[] edges) {
      offsets = new int[taskCount + 1];
      for (int index = 0; index < edges.length; index += 2) {
        offsets[edges[index + 1] + 1]++;
      }
      for (int task = 0; task < taskCount; task++) {
        offsets[task + 1] += offsets[task];
      }
      origins = new int[offsets[taskCount]];
      int[] nextOffsets = offsets.clone();
      for (int index = 0; index < edges.length; index += 2) {
        origins[nextOffsets[edges[index + 1]]++] = edges[index];
      }
    }

    int countOrigins(int target) {
      return offsets[target + 1] - offsets[target];
    }

    int[] getOrigins(int target) {
      return Arrays.copyOfRange(origins, offsets[target], offsets[target + 1]);
    }
  }
}
