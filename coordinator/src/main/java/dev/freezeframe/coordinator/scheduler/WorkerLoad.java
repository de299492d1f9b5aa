package dev.freezeframe.coordinator.scheduler;

import dev.freezeframe.coordinator.scheduler.WorkerPool.Presence;
import dev.freezeframe.coordinator.scheduler.WorkerPool.Scope;
import dev.freezeframe.coordinator.state.Placement;
import dev.freezeframe.protocol.Requirements;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** One worker's capacity, and what its attempts take of it. */
final class WorkerLoad {
  final WorkerId worker;
  WorkerDescriptor registration = WorkerDescriptor.getDefaultInstance();
  long milliCpus;
  long excessMilliCpus;
  long uncommittedQueuedMilliCpus;
  long memoryBytes;
  int savingCount;
  Presence presence = Presence.FENCED;
  boolean acceptsWork;
  boolean isLowOnDiskSpace;

  /** While it is positive, the worker gets no task, even one that no other worker can run. */
  int backoffCount;

  /** The requirements of the task for which capacity accumulates. See {@link WorkerClaims}. */
  Optional<Requirements> claim = Optional.empty();

  private final ToolchainExclusions toolchains;
  private final BooleanSupplier hasWorkerWithOverlays;

  WorkerLoad(
      WorkerId worker, ToolchainExclusions toolchains, BooleanSupplier hasWorkerWithOverlays) {
    this.worker = worker;
    this.toolchains = toolchains;
    this.hasWorkerWithOverlays = hasWorkerWithOverlays;
  }

  long getFreeMilliCpus() {
    return (long) registration.getSlots() * WorkerPool.MILLI_CPUS_PER_SLOT - milliCpus;
  }

  /** If no worker has overlays, a task that needs them is assigned, and fails with that cause. */
  boolean meetsRequirements(Requirements requirements) {
    return Placement.meetsRequirements(registration, requirements)
        && !toolchains.isExcluded(registration.getIncarnation(), requirements)
        && (!requirements.getOverlays()
            || !registration.getLacksOverlays()
            || !hasWorkerWithOverlays.getAsBoolean());
  }

  boolean hasCapacityFor(Requirements requirements, Scope scope) {
    boolean ignoresSlots =
        scope == Scope.OVERCOMMITTED || scope == Scope.QUEUEING || scope == Scope.BATCHING;
    return (ignoresSlots || (hasCpusFor(requirements) && !delaysClaim(requirements)))
        && hasMemoryFor(requirements)
        && meetsRequirements(requirements);
  }

  /** A task that asks for more CPUs than the worker has gets the whole worker. */
  private boolean hasCpusFor(Requirements requirements) {
    return milliCpus == 0 || requirements.getMilliCpus() <= getFreeMilliCpus();
  }

  boolean hasMemoryFor(Requirements requirements) {
    return memoryBytes + requirements.getMemoryBytes() <= registration.getMemoryBytes();
  }

  /**
   * While the claim lacks memory, tasks without a reservation keep using the CPUs. The claimant is
   * served first, so no task with the same requirements can overtake it.
   */
  private boolean delaysClaim(Requirements requirements) {
    return claim.isPresent()
        && !claim.get().equals(requirements)
        && (requirements.getMemoryBytes() > 0 || hasMemoryFor(claim.get()));
  }
}
