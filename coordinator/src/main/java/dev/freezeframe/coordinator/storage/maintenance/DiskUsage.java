package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.WorkerId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the runs have pinned on the workers' disks, as of the latest audits. Free of I/O. */
final class DiskUsage {
  /** The keys of {@code bytesByOwner} are those of {@link GarbagePlanner#getOwnerId}. */
  private record WorkerUsage(long capacityBytes, Map<String, Long> bytesByOwner) {}

  private final Map<WorkerId, WorkerUsage> workers = new HashMap<>();

  void recordInventory(PinInventory inventory) {
    Map<String, Long> bytesByOwner = new HashMap<>();
    for (PinStatus pin : inventory.getPinsList()) {
      bytesByOwner.merge(
          GarbagePlanner.getOwnerId(pin.getBundleId()), pin.getSizeBytes(), Long::sum);
    }
    workers.put(
        WorkerId.of(inventory.getIncarnation()),
        new WorkerUsage(inventory.getCapacityBytes(), bytesByOwner));
  }

  void retainWorkers(Set<WorkerId> workerIds) {
    workers.keySet().retainAll(workerIds);
  }

  long getCapacityBytes() {
    return workers.values().stream().mapToLong(WorkerUsage::capacityBytes).sum();
  }

  /** An upload that several runs share counts for the last of {@code runs}. */
  Map<String, Long> computeBytesByRun(List<RunHeader> runs) {
    Map<String, String> runsByUpload = new HashMap<>();
    for (RunHeader run : runs) {
      run.getSourceBundlesList()
          .forEach(saved -> runsByUpload.put(saved.getBundle().getId(), run.getId()));
    }
    Map<String, Long> bytesByRun = new HashMap<>();
    for (WorkerUsage worker : workers.values()) {
      worker
          .bytesByOwner()
          .forEach(
              (owner, bytes) ->
                  bytesByRun.merge(runsByUpload.getOrDefault(owner, owner), bytes, Long::sum));
    }
    return bytesByRun;
  }
}
