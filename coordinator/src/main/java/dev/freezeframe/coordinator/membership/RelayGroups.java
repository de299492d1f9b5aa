package dev.freezeframe.coordinator.membership;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Divides workers into groups, whose oldest member relays directives to the others.
 *
 * <p>A machine with several workers has groups of its own, so that its slowness does not delay the
 * directives of other machines. See journal/freeze-latency.md. All other workers share groups.
 */
final class RelayGroups {
  /** Smaller groups would cost the leader too many frames. */
  private static final int MIN_MACHINE_GROUP_SIZE = 4;

  private static final class Machine {
    final Set<WorkerId> workers = new LinkedHashSet<>();

    /** Empty until the machine has had enough workers. */
    final List<SequencedSet<WorkerId>> groups = new ArrayList<>();
  }

  private record Member(MachineId machine, SequencedSet<WorkerId> group) {}

  private final int maxGroupSize;
  private final Map<WorkerId, Member> members = new HashMap<>();
  private final Map<MachineId, Machine> machines = new HashMap<>();
  private final List<SequencedSet<WorkerId>> sharedGroups = new ArrayList<>();

  RelayGroups(int maxGroupSize) {
    this.maxGroupSize = maxGroupSize;
  }

  void addWorker(WorkerId worker, MachineId machineId) {
    if (members.containsKey(worker)) {
      return;
    }
    Machine machine = machines.computeIfAbsent(machineId, _ -> new Machine());
    machine.workers.add(worker);
    if (!machine.groups.isEmpty()) {
      assignGroup(worker, machineId, machine.groups);
    } else if (machine.workers.size() < MIN_MACHINE_GROUP_SIZE) {
      assignGroup(worker, machineId, sharedGroups);
    } else {
      machine.workers.forEach(moved -> assignGroup(moved, machineId, machine.groups));
    }
  }

  void removeWorker(WorkerId worker) {
    Member member = requireNonNull(members.remove(worker));
    member.group().remove(worker);
    Set<WorkerId> machineWorkers = requireNonNull(machines.get(member.machine())).workers;
    machineWorkers.remove(worker);
    if (machineWorkers.isEmpty()) {
      machines.remove(member.machine());
    }
  }

  WorkerId getRelay(WorkerId worker) {
    return requireNonNull(members.get(worker)).group().getFirst();
  }

  /** Moves the worker to the first of {@code groups} that is not full, or to a new one. */
  private void assignGroup(
      WorkerId worker, MachineId machineId, List<SequencedSet<WorkerId>> groups) {
    SequencedSet<WorkerId> group =
        groups.stream()
            .filter(candidate -> candidate.size() < maxGroupSize)
            .findFirst()
            .orElse(null);
    if (group == null) {
      group = new LinkedHashSet<>();
      groups.add(group);
    }
    group.add(worker);
    Member previous = members.put(worker, new Member(machineId, group));
    if (previous != null) {
      previous.group().remove(worker);
    }
  }
}
