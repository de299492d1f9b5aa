package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.state.ClusterState;
import dev.freezeframe.coordinator.state.RefusalException;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerState;
import dev.freezeframe.protocol.WorkflowPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tasks on one cycle of channels that have the same dependencies, and are therefore placed all at
 * once.
 *
 * @param firstTask the name of one of them
 */
public record CycleDemand(String firstTask, Map<Requirements, Long> taskCounts) {
  private record Group(int cycle, Set<Integer> dependencies) {}

  /** Returns the plan's distinct demands for memory. Visits every task. */
  public static List<CycleDemand> listDemands(WorkflowPlan plan) {
    Map<Group, List<TaskPlan>> groups =
        plan.getTasksList().stream()
            .filter(task -> task.hasChannelCycle() && task.getRequirements().getMemoryBytes() > 0)
            .collect(
                Collectors.groupingBy(
                    task ->
                        new Group(task.getChannelCycle(), Set.copyOf(task.getDependenciesList())),
                    LinkedHashMap::new,
                    Collectors.toList()));
    Map<Map<Requirements, Long>, CycleDemand> demands = new LinkedHashMap<>();
    for (List<TaskPlan> tasks : groups.values()) {
      demands.computeIfAbsent(
          MemoryPacking.countRequirements(tasks.stream().map(TaskPlan::getRequirements)),
          taskCounts -> new CycleDemand(tasks.getFirst().getName(), taskCounts));
    }
    return List.copyOf(demands.values());
  }

  /**
   * Refuses a demand that exceeds the registered workers, those that are down or drained included.
   */
  public static void checkMemory(List<CycleDemand> demands, ClusterState cluster) {
    List<WorkerDescriptor> workers =
        cluster.getWorkers().values().stream().map(WorkerState::getRegistration).toList();
    for (CycleDemand demand : demands) {
      if (MemoryPacking.findOverflow(demand.taskCounts(), workers, Map.of()).isPresent()) {
        throw demand.createRefusal();
      }
    }
  }

  private RefusalException createRefusal() {
    long memoryMib =
        taskCounts.entrySet().stream()
            .mapToLong(
                entry -> Math.ceilDiv(entry.getKey().getMemoryBytes(), 1 << 20) * entry.getValue())
            .sum();
    return new RefusalException(
        RefusalException.Code.INVALID_STATE,
        "the tasks on the cycle of channels through \"%s\" start together and need %d MiB of memory, which does not fit on the workers: lower their resources.memory or add workers"
            .formatted(firstTask, memoryMib));
  }
}
