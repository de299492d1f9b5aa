package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Divides the holders that a worker reads from into groups, each of which is read through one
 * {@link BlobProxy}. A holder keeps its group, so successive fetches reuse the same connections.
 * Thread-safe.
 */
final class ProxyGroups {
  // These three are below the number of connections that a worker keeps open.
  private static final int MAX_DIRECT_HOLDER_COUNT = 48;
  private static final int GROUP_COUNT = 44;
  private static final int PREFERRED_GROUP_SIZE = 56;

  /** After this time, idle connections are being closed. */
  private static final Duration MAX_IDLE_DURATION = Duration.ofMinutes(1);

  /**
   * Groups stay balanced if a machine's holders are all counted before the next machine is
   * assigned.
   */
  private static final Comparator<WorkerAddress> MACHINE_ORDER =
      Comparator.comparing(WorkerAddress::getMachine).thenComparing(WorkerAddress::getWorker);

  private static final class Group {
    WorkerAddress proxy;
    int holderCount;

    Group(WorkerAddress proxy) {
      this.proxy = proxy;
    }
  }

  private final Predicate<WorkerAddress> isSuspect;
  private final List<Group> groups = new ArrayList<>();
  private final Map<String, Group> groupsByWorker = new HashMap<>();
  private final Map<String, Group> groupsByMachine = new HashMap<>();
  private long expiryNanos = System.nanoTime();

  ProxyGroups(Predicate<WorkerAddress> isSuspect) {
    this.isSuspect = isSuspect;
  }

  /**
   * Returns one batch for each group. Returns none if this fetch and all recent ones have had few
   * enough holders to ask them directly.
   */
  synchronized List<FetchBatch> planBatches(Map<Digest, WorkerAddress> holderByBlob) {
    Map<WorkerAddress, List<Digest>> blobsByHolder =
        holderByBlob.keySet().stream()
            .collect(
                Collectors.groupingBy(
                    holderByBlob::get, () -> new TreeMap<>(MACHINE_ORDER), Collectors.toList()));
    if (blobsByHolder.size() > MAX_DIRECT_HOLDER_COUNT) {
      expiryNanos = System.nanoTime() + MAX_IDLE_DURATION.toNanos();
    } else if (System.nanoTime() - expiryNanos >= 0) {
      groups.clear();
      groupsByWorker.clear();
      groupsByMachine.clear();
      return List.of();
    }
    Map<Group, List<Digest>> blobsByGroup = new LinkedHashMap<>();
    blobsByHolder.forEach(
        (holder, digests) -> {
          Group group =
              groupsByWorker.computeIfAbsent(holder.getWorker(), _ -> assignGroup(holder));
          if (isSuspect.test(group.proxy)) {
            group.proxy = holder;
          }
          blobsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(digests);
        });
    return blobsByGroup.entrySet().stream()
        .map(
            entry ->
                new FetchBatch(
                    new FetchSource.Proxy(entry.getKey().proxy, holderByBlob), entry.getValue()))
        .toList();
  }

  /** The workers of a machine share a group, so that few pairs of machines communicate. */
  private Group assignGroup(WorkerAddress holder) {
    Group group = groupsByMachine.get(holder.getMachine());
    if (group == null || group.holderCount >= PREFERRED_GROUP_SIZE) {
      if (groups.size() < GROUP_COUNT) {
        groups.add(new Group(holder));
      }
      group = Collections.min(groups, Comparator.comparingInt(candidate -> candidate.holderCount));
      groupsByMachine.put(holder.getMachine(), group);
    }
    group.holderCount++;
    return group;
  }
}
