package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * What the runs' pins take of one resource of the workers, as of the latest audits. Free of I/O.
 */
final class DiskUsage {
  /** The pinned blobs take space on the disks, and their index takes heap. */
  enum Resource {
    DISKS("the workers' disks", PinInventory::getCapacityBytes, PinStatus::getSizeBytes),
    MEMORY("the workers' memory", PinInventory::getMemoryCapacityBytes, PinStatus::getMemoryBytes);

    private final String description;

    @SuppressWarnings("ImmutableEnumChecker") // A method reference has no state.
    private final ToLongFunction<PinInventory> capacityBytes;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Function<PinStatus, Long> pinBytes;

    Resource(
        String description,
        ToLongFunction<PinInventory> capacityBytes,
        Function<PinStatus, Long> pinBytes) {
      this.description = description;
      this.capacityBytes = capacityBytes;
      this.pinBytes = pinBytes;
    }
  }

  /** Parts of the capacity of all workers. The rest is for unfinished runs and sandboxes. */
  private static final double TARGET_FRACTION = 0.4;

  private static final double MAX_FRACTION = 0.8;

  /** The part of one worker's capacity that is worth an audit of its own. */
  private static final double MIN_NOTABLE_FRACTION = 0.01;

  /** Further copies result from drains and outages, so they do not count toward a user's share. */
  private static final int CHARGED_COPY_COUNT = 2;

  private record WorkerUsage(
      Incarnation incarnation,
      long auditNanos,
      long capacityBytes,
      Map<String, Long> bytesByBundle) {}

  private final Map<WorkerId, WorkerUsage> workers = new HashMap<>();

  /** The keys of these two are those of {@link GarbagePlanner#getOwnerId}. */
  private final Map<String, Long> chargedBytesByOwner = new HashMap<>();

  private final Map<String, Long> occupiedBytesByOwner = new HashMap<>();
  private final Resource resource;
  private Map<String, String> runsByAppendedUpload = Map.of();
  private boolean areSumsOutdated;

  DiskUsage(Resource resource) {
    this.resource = resource;
  }

  /** {@code inventory} must have been requested at or after {@code auditNanos}. */
  void recordInventory(PinInventory inventory, long auditNanos) {
    workers.put(
        WorkerId.of(inventory.getIncarnation()),
        new WorkerUsage(
            inventory.getIncarnation(),
            auditNanos,
            resource.capacityBytes.applyAsLong(inventory),
            inventory.getPinsList().stream()
                .collect(Collectors.toMap(PinStatus::getBundleId, resource.pinBytes))));
    areSumsOutdated = true;
  }

  void retainWorkers(Set<WorkerId> workerIds) {
    areSumsOutdated |= workers.keySet().retainAll(workerIds);
  }

  /** Returns the workers on which the attempts of {@code runIds} pin a notable share. */
  List<WorkerId> listWorkersOccupiedBy(Set<String> runIds) {
    return workers.values().stream()
        .filter(
            worker ->
                worker.bytesByBundle().entrySet().stream()
                        .filter(pin -> runIds.contains(GarbagePlanner.getOwnerId(pin.getKey())))
                        .mapToLong(Map.Entry::getValue)
                        .sum()
                    > MIN_NOTABLE_FRACTION * (double) worker.capacityBytes())
        .map(worker -> WorkerId.of(worker.incarnation()))
        .toList();
  }

  /** Takes the run of each upload that no header lists. */
  void setAppendedUploads(Map<String, String> runsByUpload) {
    runsByAppendedUpload = runsByUpload;
  }

  RetentionBudget createBudget(ClusterView cluster) {
    updateSums();
    long capacityBytes = computeCapacityBytes(cluster);
    return new RetentionBudget(
        resource.description,
        (long) (TARGET_FRACTION * capacityBytes),
        (long) (MAX_FRACTION * capacityBytes),
        groupByRun(chargedBytesByOwner, cluster.runs()),
        groupByRun(occupiedBytesByOwner, cluster.runs()),
        findOldestAuditNanos(cluster));
  }

  /**
   * Returns what two copies on different machines can use, whether or not the workers are
   * reachable. That is at most twice the capacity outside any one machine.
   */
  private long computeCapacityBytes(ClusterView cluster) {
    Map<String, Long> bytesByDevice = new HashMap<>();
    Map<String, Set<MachineId>> machinesByDevice = new HashMap<>();
    for (WorkerState worker : cluster.workers().values()) {
      WorkerDescriptor registration = worker.getRegistration();
      String device =
          resource == Resource.MEMORY
              ? registration.getIncarnation().getWorker()
              : registration.getFileSystemId();
      bytesByDevice.merge(device, getCapacityBytes(worker), Math::max);
      machinesByDevice
          .computeIfAbsent(device, _ -> new HashSet<>())
          .add(MachineId.of(registration.getAddress()));
    }
    Map<MachineId, Long> exclusiveBytesByMachine = new HashMap<>();
    machinesByDevice.forEach(
        (device, machines) -> {
          if (machines.size() == 1) {
            exclusiveBytesByMachine.merge(
                machines.iterator().next(), bytesByDevice.getOrDefault(device, 0L), Long::sum);
          }
        });
    long totalBytes = bytesByDevice.values().stream().mapToLong(Long::longValue).sum();
    long otherBytes = totalBytes - exclusiveBytesByMachine.values().stream().reduce(0L, Math::max);
    // A single machine saves nothing, and an unknown capacity may be the largest.
    return otherBytes == 0 || bytesByDevice.containsValue(0L)
        ? totalBytes
        : Math.min(totalBytes, CHARGED_COPY_COUNT * otherBytes);
  }

  /** Prefers the audit, since a file system can be enlarged while its worker runs. 0 is unknown. */
  private long getCapacityBytes(WorkerState worker) {
    WorkerDescriptor registration = worker.getRegistration();
    WorkerUsage usage = workers.get(WorkerId.of(registration.getIncarnation()));
    if (usage != null && usage.incarnation().equals(registration.getIncarnation())) {
      return usage.capacityBytes();
    }
    return resource == Resource.MEMORY
        ? registration.getPinMemoryCapacityBytes()
        : registration.getCapacityBytes();
  }

  /**
   * Returns nothing while a capacity is unknown or a reachable worker is unaudited. The pins of an
   * unreachable worker may be missing, which only lowers the sizes of runs.
   */
  private OptionalLong findOldestAuditNanos(ClusterView cluster) {
    boolean isComplete =
        workers.keySet().containsAll(cluster.reachableWorkers())
            && cluster.workers().values().stream().allMatch(worker -> getCapacityBytes(worker) > 0);
    return isComplete
        ? workers.entrySet().stream()
            .filter(entry -> cluster.reachableWorkers().contains(entry.getKey()))
            .mapToLong(entry -> entry.getValue().auditNanos())
            .min()
        : OptionalLong.empty();
  }

  private void updateSums() {
    if (!areSumsOutdated) {
      return;
    }
    areSumsOutdated = false;
    Map<String, List<Long>> copySizesByBundle = new HashMap<>();
    for (WorkerUsage worker : workers.values()) {
      worker
          .bytesByBundle()
          .forEach(
              (bundleId, bytes) ->
                  copySizesByBundle.computeIfAbsent(bundleId, _ -> new ArrayList<>()).add(bytes));
    }
    chargedBytesByOwner.clear();
    occupiedBytesByOwner.clear();
    copySizesByBundle.forEach(
        (bundleId, copySizes) -> {
          String owner = GarbagePlanner.getOwnerId(bundleId);
          // The smallest copies are charged, so a new copy that shares fewer blobs adds nothing.
          copySizes.sort(Comparator.naturalOrder());
          copySizes.stream()
              .limit(CHARGED_COPY_COUNT)
              .forEach(bytes -> chargedBytesByOwner.merge(owner, bytes, Long::sum));
          copySizes.forEach(bytes -> occupiedBytesByOwner.merge(owner, bytes, Long::sum));
        });
  }

  /** An upload that several runs share counts for the last of {@code runs}. */
  private Map<String, Long> groupByRun(Map<String, Long> bytesByOwner, List<RunHeader> runs) {
    Map<String, String> runsByUpload = new HashMap<>(runsByAppendedUpload);
    for (RunHeader run : runs) {
      run.getSourceBundlesList()
          .forEach(saved -> runsByUpload.put(saved.getBundle().getId(), run.getId()));
    }
    Map<String, Long> bytesByRun = new HashMap<>();
    bytesByOwner.forEach(
        (owner, bytes) ->
            bytesByRun.merge(runsByUpload.getOrDefault(owner, owner), bytes, Long::sum));
    return bytesByRun;
  }

  Resource getResource() {
    return resource;
  }
}
