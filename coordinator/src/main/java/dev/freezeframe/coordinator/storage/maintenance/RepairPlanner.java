package dev.freezeframe.coordinator.storage.maintenance;

import dev.freezeframe.artifact.transfer.RendezvousOrder;
import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.SavedBundle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides how to repair bundles, from one view of the cluster and the latest audits. Free of I/O.
 */
public final class RepairPlanner {
  private static final int REQUIRED_MACHINE_COUNT = 2;

  /** Ranking all workers for each bundle would limit repair on a large cluster. */
  private static final int MAX_RANKED_TARGET_COUNT = 16;

  private record AuditedTarget(WorkerAddress address, Set<String> intactBundles) {}

  /** What is known about the copy of a recorded holder. */
  private enum CopyState {
    INTACT,
    /** The worker has restarted, and has not been audited yet. */
    UNAUDITED,
    /** The worker has restarted and has a pin with the bundle's ID. */
    SURVIVED_RESTART,
    /** The worker has restarted with an empty or old disk. */
    ABSENT,
    DAMAGED,
    FENCED
  }

  private final ClusterView cluster;
  private final Map<WorkerId, PinAudit> audits;
  private final Set<WorkerId> unresponsiveWorkers;
  private final List<WorkerAddress> targets;
  private final List<AuditedTarget> auditedTargets = new ArrayList<>();
  private final RepairTransfers transfers;
  private final long round;

  /**
   * Each {@code round} chooses other targets, so a worker that cannot store a copy blocks nothing.
   * The {@code unresponsiveWorkers} have a session, so unlike other unreachable workers they are
   * never fenced.
   */
  RepairPlanner(
      ClusterView cluster,
      Map<WorkerId, PinAudit> audits,
      Set<WorkerId> unresponsiveWorkers,
      RepairTransfers transfers,
      long round) {
    this.unresponsiveWorkers = unresponsiveWorkers;
    this.transfers = transfers;
    this.cluster = cluster;
    this.audits = audits;
    this.targets = listTargets(cluster);
    this.round = round;
    for (WorkerAddress target : targets) {
      PinAudit audit = audits.get(WorkerId.of(target));
      if (audit != null) {
        auditedTargets.add(new AuditedTarget(target, audit.intactBundles()));
      }
    }
  }

  /** Returns the workers that may receive new copies. */
  public static List<WorkerAddress> listTargets(ClusterView cluster) {
    return listReachableWorkers(cluster).stream()
        .map(WorkerDescriptor::getAddress)
        .filter(address -> !cluster.drainedMachines().contains(MachineId.of(address)))
        .filter(address -> !cluster.leavingWorkers().contains(WorkerId.of(address)))
        .toList();
  }

  static List<WorkerDescriptor> listReachableWorkers(ClusterView cluster) {
    return cluster.workers().values().stream()
        .filter(worker -> !worker.getFenced())
        .map(WorkerState::getRegistration)
        .filter(worker -> cluster.reachableWorkers().contains(WorkerId.of(worker.getAddress())))
        .toList();
  }

  /** Returns whether the bundle needs no repair. */
  boolean isHealthy(SavedBundle saved) {
    List<Incarnation> lasting = listLastingHolders(saved);
    return lasting.size() == saved.getHoldersCount()
        && listMachines(lasting).size() >= REQUIRED_MACHINE_COUNT
        && !needsHandover(saved);
  }

  /** Returns whether only leaving workers can serve the bundle, and another one could take it. */
  boolean needsHandover(SavedBundle saved) {
    if (cluster.leavingWorkers().isEmpty() || targets.isEmpty()) {
      return false;
    }
    List<WorkerId> readable = listReadableHolders(saved).stream().map(WorkerId::of).toList();
    return !readable.isEmpty() && cluster.leavingWorkers().containsAll(readable);
  }

  /** Returns whether a reachable holder has a copy that is not known to be absent or damaged. */
  boolean isAvailable(SavedBundle saved) {
    return !listReadableHolders(saved).isEmpty();
  }

  private List<Incarnation> listReadableHolders(SavedBundle saved) {
    return selectHolders(saved, CopyState.INTACT, CopyState.UNAUDITED, CopyState.SURVIVED_RESTART)
        .stream()
        .filter(this::isReachable)
        .toList();
  }

  /** Returns whether every holder is fenced or is known to have no intact copy. */
  boolean areHoldersGone(SavedBundle saved) {
    return selectHolders(saved, CopyState.FENCED, CopyState.ABSENT, CopyState.DAMAGED).size()
        == saved.getHoldersCount();
  }

  /** Returns the slots of the workers that can take work. */
  long countSlots() {
    return targets.stream()
        .mapToLong(target -> getWorker(WorkerId.of(target)).getRegistration().getSlots())
        .sum();
  }

  /** Returns nothing if the bundle is healthy, or nothing can be done for it now. */
  Optional<RepairAction> planRepair(SavedBundle saved) {
    Optional<Incarnation> survivor =
        selectHolders(saved, CopyState.SURVIVED_RESTART).stream()
            .filter(this::isReachable)
            .findFirst();
    if (survivor.isPresent()) {
      return survivor.map(holder -> new RepairAction.ConfirmCopy(holder, getAddress(holder)));
    }
    List<Incarnation> absent = selectHolders(saved, CopyState.ABSENT);
    if (!absent.isEmpty()) {
      return Optional.of(new RepairAction.UpdateHolders(List.of(), absent));
    }
    List<Incarnation> lasting = listLastingHolders(saved);
    // A drain needs two reachable copies, so it would wait forever for an unresponsive holder.
    boolean isDraining = saved.getHoldersList().stream().anyMatch(this::isDrained);
    Set<MachineId> machines =
        listMachines(
            lasting.stream()
                .filter(holder -> !isDraining || !unresponsiveWorkers.contains(WorkerId.of(holder)))
                .toList());
    // A copy that awaits its audit counts only for as long as that audit can be expected.
    machines.addAll(
        listMachines(
            selectHolders(saved, CopyState.UNAUDITED).stream().filter(this::isReachable).toList()));
    boolean needsHandover = needsHandover(saved);
    if (machines.size() < REQUIRED_MACHINE_COUNT || needsHandover) {
      // If no other machine has a target, one beside a leaving holder keeps the bundle available.
      if (needsHandover && targets.stream().map(MachineId::of).allMatch(machines::contains)) {
        machines.clear();
      }
      List<WorkerAddress> sources =
          saved.getHoldersList().stream().filter(this::isReachable).map(this::getAddress).toList();
      return (isAvailable(saved) ? chooseTarget(saved, machines) : chooseSalvageTarget(saved))
          .map(target -> new RepairAction.Replicate(target, sources));
    }
    // Other holders stay recorded until two copies are within reach, since they may yet be needed.
    List<Incarnation> surplus =
        saved.getHoldersList().stream().filter(holder -> !lasting.contains(holder)).toList();
    boolean redundant =
        listMachines(lasting.stream().filter(this::isReachable).toList()).size()
            >= REQUIRED_MACHINE_COUNT;
    // Naming the lasting holders refuses the record if one has been lost since, and gives them to
    // every reference of the run to the same upload, all of which lose the surplus.
    return redundant && !surplus.isEmpty()
        ? Optional.of(new RepairAction.UpdateHolders(lasting, surplus))
        : Optional.empty();
  }

  private Optional<WorkerAddress> chooseTarget(SavedBundle saved, Set<MachineId> excludedMachines) {
    String bundleId = saved.getBundle().getId();
    Predicate<WorkerAddress> isPermitted =
        target ->
            !excludedMachines.contains(MachineId.of(target))
                && transfers.permitsTransfer(saved.getBundle(), WorkerId.of(target));
    long firstIndex =
        new SplittableRandom(((long) bundleId.hashCode() << Integer.SIZE) + round).nextInt();
    Stream<WorkerAddress> sample =
        IntStream.range(0, targets.size())
            .mapToObj(offset -> targets.get(Math.floorMod(firstIndex + offset, targets.size())))
            .filter(isPermitted)
            .limit(MAX_RANKED_TARGET_COUNT);
    Stream<WorkerAddress> earlierHolders =
        auditedTargets.stream()
            .filter(target -> target.intactBundles().contains(bundleId))
            .map(AuditedTarget::address)
            .filter(isPermitted);
    return Stream.concat(earlierHolders, sample).min(createTargetOrder(saved));
  }

  /** Looks for an unrecorded copy, or for damaged copies that may complete each other. */
  private Optional<WorkerAddress> chooseSalvageTarget(SavedBundle saved) {
    List<Incarnation> damaged =
        selectHolders(saved, CopyState.DAMAGED).stream().filter(this::isReachable).toList();
    Stream<Incarnation> unrecorded =
        audits.values().stream()
            .filter(audit -> audit.intactBundles().contains(saved.getBundle().getId()))
            .map(PinAudit::incarnation)
            .filter(this::isReachable);
    return Stream.concat(unrecorded, damaged.size() > 1 ? damaged.stream() : Stream.empty())
        .map(this::getAddress)
        .filter(target -> transfers.permitsTransfer(saved.getBundle(), WorkerId.of(target)))
        .min(createTargetOrder(saved));
  }

  private Comparator<WorkerAddress> createTargetOrder(SavedBundle saved) {
    return Comparator.<WorkerAddress, Boolean>comparing(
            target -> transfers.isSlow(WorkerId.of(target)))
        .thenComparing(target -> !hasReusableCopy(WorkerId.of(target), saved))
        .thenComparing(RendezvousOrder.createComparator(saved.getBundle().getId() + "/" + round));
  }

  /**
   * A replaced copy stays pinned while its run exists, so each repair that ignored it would add
   * another. The target verifies the copy before its receipt.
   */
  private boolean hasReusableCopy(WorkerId target, SavedBundle saved) {
    PinAudit audit = audits.get(target);
    return audit != null
        && audit.intactBundles().contains(saved.getBundle().getId())
        && !transfers.hasFailed(target);
  }

  /** Returns the holders of intact copies on machines that are not drained. */
  private List<Incarnation> listLastingHolders(SavedBundle saved) {
    List<Incarnation> holders = selectHolders(saved, CopyState.INTACT);
    holders.removeIf(this::isDrained);
    return holders;
  }

  private boolean isDrained(Incarnation holder) {
    return cluster.drainedMachines().contains(MachineId.of(getAddress(holder)));
  }

  private List<Incarnation> selectHolders(SavedBundle saved, CopyState... states) {
    List<Incarnation> holders = new ArrayList<>(saved.getHoldersList());
    holders.removeIf(
        holder -> !Arrays.asList(states).contains(classifyCopy(saved.getBundle().getId(), holder)));
    return holders;
  }

  private CopyState classifyCopy(String bundleId, Incarnation holder) {
    WorkerState worker = getWorker(WorkerId.of(holder));
    if (worker.getFenced() || !worker.hasRegistration()) {
      return CopyState.FENCED;
    }
    Incarnation current = worker.getRegistration().getIncarnation();
    PinAudit audit = audits.get(WorkerId.of(holder));
    if (audit == null || !audit.incarnation().equals(current)) {
      return holder.equals(current) ? CopyState.INTACT : CopyState.UNAUDITED;
    }
    if (audit.damagedBundles().contains(bundleId)) {
      return CopyState.DAMAGED;
    }
    // The receipt of the current incarnation may be newer than its audit.
    if (holder.equals(current)) {
      return CopyState.INTACT;
    }
    return audit.intactBundles().contains(bundleId) ? CopyState.SURVIVED_RESTART : CopyState.ABSENT;
  }

  private Set<MachineId> listMachines(List<Incarnation> holders) {
    Set<MachineId> machines = new HashSet<>();
    holders.forEach(holder -> machines.add(MachineId.of(getAddress(holder))));
    return machines;
  }

  private boolean isReachable(Incarnation holder) {
    return cluster.reachableWorkers().contains(WorkerId.of(holder));
  }

  private WorkerAddress getAddress(Incarnation holder) {
    return getWorker(WorkerId.of(holder)).getRegistration().getAddress();
  }

  private WorkerState getWorker(WorkerId worker) {
    return cluster.workers().getOrDefault(worker, WorkerState.getDefaultInstance());
  }
}
