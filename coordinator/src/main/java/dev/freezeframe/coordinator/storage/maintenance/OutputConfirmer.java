package dev.freezeframe.coordinator.storage.maintenance;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.LogRecord;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerDescriptor;
import dev.freezeframe.protocol.WorkerId;
import dev.freezeframe.protocol.WorkerState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a run succeed once a holder of each final output has said that its copy is intact. Until a
 * worker is fenced, replicated state cannot tell that it has died or lost its disk. An output that
 * no holder confirms is left to the audits and to repair.
 */
final class OutputConfirmer {
  private static final int MAX_CONCURRENT_CALLS = 64;

  private final MaintenanceContext context;
  private final PinAuditor auditor;

  /** The supersession count for which each run is being confirmed. */
  private final Map<String, Long> pendingRuns = new HashMap<>();

  OutputConfirmer(MaintenanceContext context, PinAuditor auditor) {
    this.context = context;
    this.auditor = auditor;
  }

  /** Waits for runs, and starts their confirmations. */
  CompletableFuture<?> confirmNextRuns() {
    return context
        .takeUnconfirmedRuns()
        .thenCompose(
            runs ->
                context
                    .readCluster()
                    .thenAccept(cluster -> runs.forEach(run -> startConfirmation(run, cluster))));
  }

  private void startConfirmation(RunView run, ClusterView cluster) {
    String runId = run.header().getId();
    Long supersessionCount = run.header().getSupersessionCount();
    if (!supersessionCount.equals(pendingRuns.put(runId, supersessionCount))) {
      context.detachStep(
          askHolders(run, cluster)
              .thenCompose(
                  isConfirmed ->
                      isConfirmed
                          ? context.tryCommit(
                              LogRecord.newBuilder()
                                  .setRun(runId)
                                  .setOutputsConfirmedSupersessionCount(supersessionCount))
                          : completedFuture(false))
              .whenComplete((_, _) -> pendingRuns.remove(runId, supersessionCount)));
    }
  }

  /** Completes as soon as every output is confirmed, so a dead holder delays nothing. */
  private CompletableFuture<Boolean> askHolders(RunView run, ClusterView cluster) {
    Set<String> unconfirmedIds = new HashSet<>();
    Map<WorkerId, List<BundleReference>> bundlesByHolder = new LinkedHashMap<>();
    for (BundleReference bundle : BundleReference.listBundles(run, _ -> true)) {
      if (bundle.hasFinalOutput()) {
        unconfirmedIds.add(bundle.getBundleId());
        bundle.saved().getHoldersList().stream()
            .map(WorkerId::of)
            .filter(cluster.reachableWorkers()::contains)
            .forEach(
                holder ->
                    bundlesByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(bundle));
      }
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    context.detachStep(
        MaintenanceContext.runAll(
                bundlesByHolder.entrySet(),
                MAX_CONCURRENT_CALLS,
                entry -> {
                  WorkerState holder = requireNonNull(cluster.workers().get(entry.getKey()));
                  return askHolder(holder.getRegistration(), entry.getValue(), unconfirmedIds)
                      .thenApply(_ -> unconfirmedIds.isEmpty() && result.complete(true));
                })
            .whenComplete((_, _) -> result.complete(unconfirmedIds.isEmpty())));
    return result;
  }

  private CompletableFuture<?> askHolder(
      WorkerDescriptor holder, List<BundleReference> bundles, Set<String> unconfirmedIds) {
    // Only a holder that has restarted since its receipt can have other content under the ID.
    List<Bundle> expected =
        bundles.stream()
            .filter(bundle -> unconfirmedIds.contains(bundle.getBundleId()))
            .map(
                bundle ->
                    bundle.saved().getHoldersList().contains(holder.getIncarnation())
                        ? Bundle.newBuilder().setId(bundle.getBundleId()).build()
                        : bundle.saved().getBundle())
            .toList();
    if (expected.isEmpty()) {
      return completedFuture(true);
    }
    WorkerAddress address = holder.getAddress();
    return context
        .awaitWorker(address, "check pins", context.ports().checkPins(address, expected))
        .thenAccept(
            reply -> {
              Set<String> intactIds =
                  reply.map(PinAudit::fromInventory).map(PinAudit::intactBundles).orElse(Set.of());
              unconfirmedIds.removeAll(intactIds);
              if (!expected.stream().map(Bundle::getId).allMatch(intactIds::contains)) {
                auditor.requestAudit(WorkerId.of(address));
              }
            });
  }
}
