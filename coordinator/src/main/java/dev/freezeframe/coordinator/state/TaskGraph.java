package dev.freezeframe.coordinator.state;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.Digraph;
import dev.freezeframe.protocol.EdgePlan;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.protocol.WorkflowPlan;
import dev.freezeframe.protocol.WorkflowSettings;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One immutable version of a run's plan, with its reverse edges and indexes. {@link #appendTask}
 * returns the next version in constant time. {@link GraphChanges} edits existing tasks, in a copy.
 */
public final class TaskGraph {
  public static final int MILLI_CPUS_PER_SLOT = 1000;

  private final TaskStore store;
  private final RunPlan plan;
  private final TaskStore.Node[] nodes;
  private final long[] priorities;
  private final int[] highFanInTasks;
  private final int taskCount;
  private final long taskBytes;
  private final boolean hasChannels;
  private final boolean hasDyndepFiles;
  private final boolean takesOneSlotPerTask;

  // Few runs need these, so they are computed on first use, by any thread.
  private final Supplier<int[]> topologicalRanks = new Lazy<>(this::computeTopologicalRanks);
  private final Supplier<Map<String, Integer>> producersByOutput = new Lazy<>(this::indexOutputs);
  private final Supplier<List<String>> dyndepFiles = new Lazy<>(this::collectDyndepFiles);

  /** Indexes tasks as they are staged, so that creating the run does not visit them again. */
  public static final class Builder {
    private final TaskStore store = new TaskStore();

    final SnapshotList<TaskState> initialStates = new SnapshotList<>(List.of());

    Builder addTasks(List<TaskPlan> added) {
      for (TaskPlan task : added) {
        store.appendTask(task);
        initialStates.add(TaskStates.createInitialState(task));
      }
      return this;
    }

    public int getTaskCount() {
      return store.taskCount;
    }

    /** Returns a graph of the tasks so far. */
    public TaskGraph build(WorkflowSettings settings) {
      return new TaskGraph(settings, store);
    }
  }

  public TaskGraph(WorkflowPlan plan) {
    this(plan.getSettings(), createStore(plan.getTasksList()));
  }

  private static TaskStore createStore(List<TaskPlan> tasks) {
    TaskStore store = new TaskStore();
    tasks.forEach(store::appendTask);
    return store;
  }

  private TaskGraph(WorkflowSettings settings, TaskStore store) {
    this.store = store;
    this.nodes = store.nodes;
    this.priorities = store.priorities;
    this.highFanInTasks = store.highFanInTasks;
    this.taskCount = store.taskCount;
    this.taskBytes = store.taskBytes;
    this.hasChannels = store.hasChannels;
    this.hasDyndepFiles = store.hasDyndepFiles;
    this.takesOneSlotPerTask = store.takesOneSlotPerTask;
    this.plan = new RunPlan(settings, new IndexedList<>(taskCount, this::getTask));
  }

  /**
   * Returns the next version. This one must be the latest, and {@code added} must have a new name
   * and no channels.
   */
  TaskGraph appendTask(TaskPlan added) {
    if (store.taskCount != taskCount) {
      throw new IllegalStateException(
          "the version with %d tasks has a successor with %d"
              .formatted(taskCount, store.taskCount));
    }
    store.appendTask(added);
    return new TaskGraph(plan.getSettings(), store);
  }

  public RunPlan getPlan() {
    return plan;
  }

  private TaskStore.Node getNode(int task) {
    return nodes[Objects.checkIndex(task, taskCount)];
  }

  private OptionalInt findIndex(Map<String, Integer> indexes, String key) {
    Integer index = indexes.get(key);
    return index != null && index < taskCount ? OptionalInt.of(index) : OptionalInt.empty();
  }

  /** Returns the task whose {@code TaskState.sources} holds the upload. */
  public OptionalInt findUploadOwner(String uploadId) {
    return findIndex(store.indexesByUpload, uploadId);
  }

  /** See {@link #findUploadOwner}. */
  public IntStream listUploadOwners() {
    return store.indexesByUpload.values().stream()
        .mapToInt(Integer::intValue)
        .filter(this::hasTask)
        .sorted();
  }

  /** Returns the serialized size of the settings plus that of each task. */
  public long getPlanBytes() {
    return plan.getSettings().getSerializedSize() + taskBytes;
  }

  public int getTaskCount() {
    return taskCount;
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

  /** Returns whether the tasks are remote actions, whose committed results are final. */
  public boolean isRemoteBuild() {
    return plan.getSettings().getIsRemoteBuild();
  }

  /**
   * Returns a plan with the sources and artifacts that are copied to the task's private directory.
   */
  public TaskPlan getPrivateInputs(int task) {
    return hasSharedWorkspace() ? TaskPlan.getDefaultInstance() : getTask(task);
  }

  /** Workers can queue tasks that take one slot each and have no channels, as in a Ninja build. */
  public boolean hasQueueableTasks() {
    return hasSharedWorkspace() || (!hasChannels() && takesOneSlotPerTask);
  }

  public boolean hasChannels() {
    return hasChannels;
  }

  public boolean hasTask(int task) {
    return task >= 0 && task < getTaskCount();
  }

  public boolean hasTask(String name) {
    return findIndex(store.indexesByName, name).isPresent();
  }

  public TaskPlan getTask(int task) {
    return getNode(task).plan;
  }

  public int getDependencyCount(int task) {
    return getNode(task).dependencyCount;
  }

  /** Returns whether the task has so many artifact inputs that they are prefetched. */
  public boolean hasHighFanIn(int task) {
    return getNode(task).hasHighFanIn;
  }

  /** See {@link #hasHighFanIn}. */
  public IntStream getHighFanInTasks() {
    return Arrays.stream(TaskLists.copyTasksBelow(highFanInTasks, taskCount));
  }

  public long getPriority(int task) {
    return priorities[Objects.checkIndex(task, taskCount)];
  }

  /** Returns the same instance for all tasks with equal requirements. */
  public Requirements getRequirements(int task) {
    return getNode(task).requirements;
  }

  /** Returns the tasks on the cycle of channels through {@code task}, if there is one. */
  public List<Integer> getChannelCycle(int task) {
    if (store.channelCycles.isEmpty() || !getTask(task).hasChannelCycle()) {
      return List.of();
    }
    int[] cycle = requireNonNull(store.channelCycles.get(getTask(task).getChannelCycle()));
    return new IndexedList<>(TaskLists.countTasksBelow(cycle, taskCount), index -> cycle[index]);
  }

  /** Returns a number for each task, which two share if each may wait for the other. */
  public int[] findWaitComponents() {
    List<TaskPlan> plans = getPlan().getTasksList();
    return Digraph.fromTasks(plans, TaskPlan::getDependenciesList)
        .addReversed(Digraph.fromTasks(plans, TaskPlan::getReceiversList))
        .findComponents();
  }

  /** Returns the index of the named task, or refuses if there is none. */
  public int getTaskIndex(String name) {
    return findIndex(store.indexesByName, name)
        .orElseThrow(
            () ->
                new RefusalException(
                    RefusalException.Code.NOT_FOUND, "the run has no task \"" + name + "\""));
  }

  /** Returns the tasks that depend directly on {@code task}. */
  public int[] getDependents(int task) {
    return TaskLists.copyTasksBelow(getNode(task).dependents, taskCount);
  }

  /**
   * Returns the dependents that follow {@code task} through {@code needs}, whatever they read. An
   * edge of a build sees the files of all its dependencies, so there are none.
   */
  public int[] getOrderedDependents(int task) {
    return TaskLists.copyTasksBelow(getNode(task).orderedDependents, taskCount);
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
    return hasDyndepFiles ? dyndepFiles.get() : List.of();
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
    return TaskLists.countTasksBelow(getNode(task).dependents, taskCount);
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
    Supplier<Map<Integer, List<String>>> index = getNode(consumer).inputPathsByProducer;
    if (index != null && !hasSharedWorkspace()) {
      return index.get().getOrDefault(producer, List.of()).stream();
    }
    return getPrivateInputs(consumer).getArtifactInputsList().stream()
        .filter(input -> input.getProducer() == producer)
        .map(ArtifactInput::getPath);
  }

  /** Returns the tasks that have a channel to {@code task}. */
  public int[] getSenders(int task) {
    return TaskLists.copyTasksBelow(getNode(task).senders, taskCount);
  }

  public boolean hasChannels(int task) {
    return getTask(task).getReceiversCount() > 0
        || TaskLists.countTasksBelow(getNode(task).senders, taskCount) > 0;
  }

  private static final class IndexedList<T> extends AbstractList<T> implements RandomAccess {
    private final int size;
    private final IntFunction<T> getElement;

    IndexedList(int size, IntFunction<T> getElement) {
      this.size = size;
      this.getElement = getElement;
    }

    @Override
    public T get(int index) {
      return getElement.apply(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
      return size;
    }
  }
}
