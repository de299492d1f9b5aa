package dev.freezeframe.coordinator.state;

import dev.freezeframe.protocol.ArtifactInput;
import dev.freezeframe.protocol.FanIn;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tasks and indexes that the versions of a {@link TaskGraph} share. Tasks are only appended,
 * and an entry of an index never changes, so a version is the entries below its task count.
 *
 * <p>One thread appends. Any thread may read a version that it has been handed.
 */
final class TaskStore {
  /** A task and its reverse edges. The fields other than those are written once, by its append. */
  static final class Node {
    TaskPlan plan = TaskPlan.getDefaultInstance();

    // Copied from the plan, where reading one of them costs several cache misses.
    Requirements requirements = Requirements.getDefaultInstance();
    int dependencyCount;
    boolean hasHighFanIn;

    // See TaskLists.
    volatile int[] dependents = TaskLists.EMPTY;
    volatile int[] orderedDependents = TaskLists.EMPTY;
    volatile int[] senders = TaskLists.EMPTY;

    /** Set only for a task with many inputs, where a search per producer takes quadratic time. */
    @Nullable Supplier<Map<Integer, List<String>>> inputPathsByProducer;
  }

  private static final int MAX_UNINDEXED_INPUT_COUNT = 64;

  final Map<String, Integer> indexesByName = new ConcurrentHashMap<>();

  /** By {@code TaskPlan.upload_id}, the first task that has it. */
  final Map<String, Integer> indexesByUpload = new ConcurrentHashMap<>();

  /** By {@code TaskPlan.channel_cycle}. See {@link TaskLists}. */
  final Map<Integer, int[]> channelCycles = new ConcurrentHashMap<>();

  // Only the appending thread reads the remaining fields. A version copies them.
  Node[] nodes = new Node[1];

  /** Dense, since each comparison in a ready queue reads two of them. */
  long[] priorities = new long[1];

  int[] highFanInTasks = TaskLists.EMPTY;
  int taskCount;
  long taskBytes;
  boolean hasChannels;
  boolean hasDyndepFiles;
  boolean takesOneSlotPerTask = true;
  private Requirements lastRequirements = Requirements.getDefaultInstance();
  private final Map<Requirements, Requirements> distinctRequirements =
      new HashMap<>(Map.of(lastRequirements, lastRequirements));

  /** Takes amortized constant time for each edge of {@code task}. */
  void appendTask(TaskPlan task) {
    int index = taskCount++;
    Node node = getOrCreateNode(index);
    node.plan = task;
    // Most tasks have the requirements of their predecessor, and hashing a message is slow.
    if (!task.getRequirements().equals(lastRequirements)) {
      lastRequirements = distinctRequirements.computeIfAbsent(task.getRequirements(), key -> key);
    }
    node.requirements = lastRequirements;
    priorities[index] = task.getPriority();
    node.dependencyCount = task.getDependenciesCount();
    node.hasHighFanIn = FanIn.isHigh(task);
    if (task.getArtifactInputsCount() > MAX_UNINDEXED_INPUT_COUNT) {
      node.inputPathsByProducer = new Lazy<>(() -> indexInputPaths(task));
    }
    taskBytes += task.getSerializedSize();
    hasChannels |= task.getReceiversCount() > 0;
    hasDyndepFiles |= task.getEdge().hasDyndep();
    takesOneSlotPerTask &= node.requirements.getMilliCpus() == TaskGraph.MILLI_CPUS_PER_SLOT;
    indexesByName.put(task.getName(), index);
    if (!task.getUploadId().isEmpty()) {
      indexesByUpload.putIfAbsent(task.getUploadId(), index);
    }
    if (node.hasHighFanIn) {
      highFanInTasks = TaskLists.appendTask(highFanInTasks, index);
    }
    if (task.hasChannelCycle()) {
      int[] cycle = channelCycles.getOrDefault(task.getChannelCycle(), TaskLists.EMPTY);
      channelCycles.put(task.getChannelCycle(), TaskLists.appendTask(cycle, index));
    }
    addReverseEdges(task, index);
  }

  private static Map<Integer, List<String>> indexInputPaths(TaskPlan task) {
    return task.getArtifactInputsList().stream()
        .collect(
            Collectors.groupingBy(
                ArtifactInput::getProducer,
                Collectors.mapping(ArtifactInput::getPath, Collectors.toUnmodifiableList())));
  }

  private void addReverseEdges(TaskPlan task, int index) {
    for (int dependency : task.getDependenciesList()) {
      Node target = getOrCreateNode(dependency);
      target.dependents = TaskLists.appendTask(target.dependents, index);
    }
    for (int dependency : listOrderingDependencies(task)) {
      Node target = getOrCreateNode(dependency);
      target.orderedDependents = TaskLists.appendTask(target.orderedDependents, index);
    }
    for (int receiver : task.getReceiversList()) {
      Node target = getOrCreateNode(receiver);
      target.senders = TaskLists.appendTask(target.senders, index);
    }
  }

  private static Set<Integer> listOrderingDependencies(TaskPlan task) {
    if (task.hasEdge() || (task.getNeedsCount() == 0 && hasInputPerDependency(task))) {
      return Set.of();
    }
    Set<Integer> ordering = new HashSet<>(task.getDependenciesList());
    task.getArtifactInputsList().forEach(input -> ordering.remove(input.getProducer()));
    ordering.addAll(task.getNeedsList());
    return ordering;
  }

  /** Recognizes the usual plan, whose first inputs name its dependencies in their order. */
  private static boolean hasInputPerDependency(TaskPlan task) {
    for (int index = 0; index < task.getDependenciesCount(); index++) {
      if (index >= task.getArtifactInputsCount()
          || task.getArtifactInputs(index).getProducer() != task.getDependencies(index)) {
        return false;
      }
    }
    return true;
  }

  /** A task of a submitted plan may refer to a later one. */
  private Node getOrCreateNode(int index) {
    if (index >= nodes.length) {
      nodes = Arrays.copyOf(nodes, Math.max(index + 1, 2 * nodes.length));
      priorities = Arrays.copyOf(priorities, nodes.length);
    }
    if (nodes[index] == null) {
      nodes[index] = new Node();
    }
    return nodes[index];
  }
}
