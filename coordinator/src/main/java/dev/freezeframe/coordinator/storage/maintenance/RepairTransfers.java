package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.WorkerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * The replications that repair has started and that have not ended. A target can answer pings while
 * its disk is stalled, so a replication that takes long is repeated on another. Free of I/O.
 */
final class RepairTransfers {
  /** A target with this many slow replications gets no further one. */
  private static final int MAX_SLOW_COUNT = 16;

  /** One replication, which began at {@code startNanos}. */
  record Transfer(String bundleId, WorkerId target, long startNanos) {}

  private final LongSupplier clockNanos;
  private final Map<String, List<Transfer>> transfersByBundle = new HashMap<>();
  private final Map<WorkerId, List<Transfer>> transfersByTarget = new HashMap<>();

  private final Set<WorkerId> failedTargets = new HashSet<>();

  RepairTransfers(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  Transfer addTransfer(String bundleId, WorkerId target) {
    var transfer = new Transfer(bundleId, target, clockNanos.getAsLong());
    transfersByBundle.computeIfAbsent(bundleId, _ -> new ArrayList<>()).add(transfer);
    transfersByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(transfer);
    return transfer;
  }

  void removeTransfer(Transfer transfer) {
    removeTransfer(transfersByBundle, transfer.bundleId(), transfer);
    removeTransfer(transfersByTarget, transfer.target(), transfer);
  }

  void recordResult(WorkerId target, boolean hasSucceeded) {
    if (hasSucceeded) {
      failedTargets.remove(target);
    } else {
      failedTargets.add(target);
    }
  }

  /** Returns whether the replication to {@code target} that ended last has failed. */
  boolean hasFailed(WorkerId target) {
    return failedTargets.contains(target);
  }

  /** Returns whether a replication of {@code bundle} to {@code target} may start now. */
  boolean permitsTransfer(Bundle bundle, WorkerId target) {
    List<Transfer> earlier = transfersByBundle.getOrDefault(bundle.getId(), List.of());
    if (earlier.isEmpty()) {
      return countSlowTransfers(target) < MAX_SLOW_COUNT;
    }
    long sizeBytes =
        Stream.concat(
                bundle.getEntriesList().stream().map(FileEntry::getFile),
                bundle.getBlobsList().stream())
            .mapToLong(Digest::getSizeBytes)
            .sum();
    return !isSlow(target)
        && hasLasted(
            earlier.getLast(), StorageClient.computeStallTimeout(sizeBytes, earlier.size() - 1));
  }

  boolean isSlow(WorkerId target) {
    List<Transfer> transfers = transfersByTarget.get(target);
    return transfers != null && hasLasted(transfers.getFirst(), MaintenanceContext.MAX_STEP_WAIT);
  }

  private long countSlowTransfers(WorkerId target) {
    return transfersByTarget.getOrDefault(target, List.of()).stream()
        .takeWhile(transfer -> hasLasted(transfer, MaintenanceContext.MAX_STEP_WAIT))
        .count();
  }

  private boolean hasLasted(Transfer transfer, Duration duration) {
    return clockNanos.getAsLong() - transfer.startNanos() >= duration.toNanos();
  }

  private static <K> void removeTransfer(Map<K, List<Transfer>> index, K key, Transfer transfer) {
    requireNonNull(index.get(key)).remove(transfer);
    index.remove(key, List.of());
  }
}
