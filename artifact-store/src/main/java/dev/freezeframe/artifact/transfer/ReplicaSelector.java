package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.StorageStatus;
import dev.freezeframe.protocol.WorkerAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;

/** Chooses the peer for a bundle's second copy. Thread-safe. */
public final class ReplicaSelector {
  /** A smaller upload says little about a link, and goes to the peer with the most space. */
  public static final long MIN_LARGE_UPLOAD_BYTES = 16 << 20;

  /** A larger upload is too costly to be sent to a peer only to measure its rate. */
  private static final long MAX_PROBE_BYTES = 256 << 20;

  /** After this time a slow peer is measured again. */
  private static final Duration MAX_RATE_AGE = Duration.ofMinutes(3);

  // A peer that answers later is ranked by its previous answer.
  private static final long MIN_STATUS_TIMEOUT_MS = 20;
  private static final long MAX_STATUS_TIMEOUT_MS = 250;
  private static final long UPLOAD_BYTES_PER_TIMEOUT_MS = 2 << 20;

  /** Longer, because the connection may be new, and that worker saves a whole transfer. */
  private static final long CONSUMER_STATUS_TIMEOUT_MS = 3_000;

  /**
   * Large, because rates in a busy cluster vary severalfold, and starting again adds to its load.
   */
  private static final int MAX_SLOWDOWN_FACTOR = 5;

  private record Rate(double bytesPerNano, long measuredNanos) {}

  private record Candidate(WorkerAddress peer, double estimatedNanos, long availableBytes) {}

  private final StorageClient client;
  private final Map<WorkerAddress, Rate> uploadRates = new ConcurrentHashMap<>();

  public ReplicaSelector(StorageClient client) {
    this.client = client;
  }

  /** Returns {@code peers} in the order in which to try them for {@code sizeBytes}. */
  public List<WorkerAddress> rankPeers(List<WorkerAddress> peers, long sizeBytes) {
    long timeoutMs =
        Math.clamp(
            sizeBytes / UPLOAD_BYTES_PER_TIMEOUT_MS, MIN_STATUS_TIMEOUT_MS, MAX_STATUS_TIMEOUT_MS);
    awaitRefresh(client.getMonitor().refreshStatuses(peers), timeoutMs);
    removeExpiredRates();
    return client.sortByHealth(
        peers.stream()
            .map(peer -> createCandidate(peer, sizeBytes))
            .sorted(
                Comparator.comparingDouble(Candidate::estimatedNanos)
                    .thenComparing(Candidate::availableBytes, Comparator.reverseOrder()))
            .map(Candidate::peer)
            .toList());
  }

  /**
   * Returns whether the worker of a bundle's consumer answers and has space for {@code sizeBytes}.
   */
  public boolean canStoreReplica(WorkerAddress consumer, long sizeBytes) {
    if (client.isSuspect(consumer)) {
      return false;
    }
    awaitRefresh(client.getMonitor().refreshStatus(consumer), CONSUMER_STATUS_TIMEOUT_MS);
    return hasSpace(client.getMonitor().getStatus(consumer), sizeBytes);
  }

  /** Returns the rate below which an upload to {@code peer} should be abandoned, or zero. */
  public double getMinBytesPerSecond(WorkerAddress peer) {
    removeExpiredRates();
    return uploadRates.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(peer))
            .mapToDouble(entry -> entry.getValue().bytesPerNano() * 1e9)
            .average()
            .orElse(0)
        / MAX_SLOWDOWN_FACTOR;
  }

  private void removeExpiredRates() {
    uploadRates
        .values()
        .removeIf(rate -> System.nanoTime() - rate.measuredNanos() > MAX_RATE_AGE.toNanos());
  }

  private static void awaitRefresh(CompletableFuture<Void> refresh, long timeoutMs) {
    refresh.completeOnTimeout(null, timeoutMs, TimeUnit.MILLISECONDS).join();
  }

  private static boolean hasSpace(StorageStatus status, long sizeBytes) {
    return status.getAvailableBytes() - sizeBytes >= 2 * status.getHeadroomBytes();
  }

  public void recordUpload(WorkerAddress peer, long sizeBytes, Duration duration) {
    if (sizeBytes >= MIN_LARGE_UPLOAD_BYTES) {
      uploadRates.merge(
          peer,
          new Rate((double) sizeBytes / duration.toNanos(), System.nanoTime()),
          (previous, latest) ->
              new Rate(
                  (previous.bytesPerNano() + latest.bytesPerNano()) / 2, latest.measuredNanos()));
    }
  }

  public void recordAbandonedUpload(WorkerAddress peer, double minBytesPerSecond) {
    uploadRates.put(peer, new Rate(minBytesPerSecond / 1e9, System.nanoTime()));
  }

  private Candidate createCandidate(WorkerAddress peer, long sizeBytes) {
    StorageStatus status = client.getMonitor().getStatus(peer);
    long availableBytes = status.getAvailableBytes();
    if (sizeBytes < MIN_LARGE_UPLOAD_BYTES || !hasSpace(status, sizeBytes)) {
      return new Candidate(peer, Double.POSITIVE_INFINITY, availableBytes);
    }
    // The peer's other transfers compete for at most as long as this one lasts.
    long competingBytes = Math.min(status.getIncomingBytes(), sizeBytes);
    // A transfer needs CPU time, and the peer may have lost it since its rate was measured.
    double rate = estimateRate(peer, sizeBytes) * (100 - status.getWithheldCpuPercent()) / 100;
    return new Candidate(peer, (sizeBytes + competingBytes / 2.0) / rate, availableBytes);
  }

  private double estimateRate(WorkerAddress peer, long sizeBytes) {
    Rate measured = uploadRates.get(peer);
    if (measured != null) {
      return measured.bytesPerNano();
    }
    DoubleStream others = uploadRates.values().stream().mapToDouble(Rate::bytesPerNano);
    return sizeBytes <= MAX_PROBE_BYTES
        ? Math.nextUp(others.max().orElse(1))
        : others.average().orElse(1);
  }
}
