package dev.freezeframe.artifact.transfer;

import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.RangeRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/**
 * Downloads one blob on several routes at once. Each is asked for another stripe whenever it has
 * delivered one, and only for stripes that its worker already has, so a slow route delays only its
 * own part. A download that would take long adds routes.
 */
public final class StripedDownload {
  /** A smaller blob is downloaded over one connection. */
  public static final long MIN_BLOB_BYTES = 32 << 20;

  private static final Duration RATE_INTERVAL = Duration.ofSeconds(1);

  /** The remaining time above which further connections save more than their handshakes cost. */
  private static final Duration MIN_PARALLEL_DURATION = Duration.ofSeconds(1);

  /** Much higher, because forwarded bytes cross the network twice. */
  private static final Duration MIN_FORWARDING_DURATION = Duration.ofSeconds(12);

  private static final int MAX_PARALLEL_ROUTES = 4;

  // The calling thread wakes after this much progress or time.
  private static final long PROGRESS_INTERVAL_BYTES = 16 << 20;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMillis(250);

  /** Bounds the added routes of all downloads of the process, and so their receive windows. */
  private static final Semaphore ROUTE_PERMITS = new Semaphore(12);

  private final StorageClient client;

  private final StripedFile file;
  private final StripeSchedule schedule;

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<RangeReceiver> firstReceivers = new ArrayList<>();
  private final List<RangeRoute> forwardedRoutes = new ArrayList<>();
  private final Set<RangeRoute> addedRoutes = new HashSet<>();
  private final Set<RangeRoute> failedRoutes = ConcurrentHashMap.newKeySet();
  private final long startNanos = System.nanoTime();
  private long rateCheckCount;

  /**
   * Prepares to download every stripe of {@code file}, which must exist.
   *
   * @param prefixListener see {@link StripeSchedule}
   */
  StripedDownload(StorageClient client, StripedFile file, LongConsumer prefixListener) {
    this.client = client;
    this.file = file;
    this.schedule = new StripeSchedule(file, prefixListener);
  }

  void downloadOffer(BlobOffer offer, ProgressObserver observer) throws IOException {
    var direct =
        new RangeRoute(
            offer.getProducer(),
            0,
            RangeRequest.newBuilder().setDigest(offer.getDigest()).setAdditional(true).build());
    offer.getForwardersList().stream().map(direct::forwardThrough).forEach(forwardedRoutes::add);
    downloadStripes(List.of(direct), observer);
  }

  void downloadBlob(Digest digest, FetchSource.Striped sources) throws IOException {
    RangeRequest request =
        RangeRequest.newBuilder().setDigest(digest).setAwaitsFetch(!sources.areHolders()).build();
    List<RangeRoute> routes =
        sources.workers().stream().map(worker -> new RangeRoute(worker, 0, request)).toList();
    downloadStripes(routes, _ -> {});
  }

  /** Fails if every route does. */
  private void downloadStripes(List<RangeRoute> routes, ProgressObserver observer)
      throws IOException {
    try {
      if (!schedule.isComplete()) {
        routes.forEach(route -> firstReceivers.add(startReceiver(route)));
      }
      for (long observedBytes = 0; !schedule.isComplete(); ) {
        long receivedBytes =
            schedule.awaitProgress(observedBytes + PROGRESS_INTERVAL_BYTES, PROGRESS_TIMEOUT);
        file.completePrefix(schedule.getPrefixBytes());
        observer.onWritten(receivedBytes - observedBytes);
        observedBytes = receivedBytes;
        addRoutesIfSlow(receivedBytes);
      }
    } finally {
      executor.shutdownNow();
      executor.close();
      ROUTE_PERMITS.release(addedRoutes.size());
    }
  }

  private RangeReceiver startReceiver(RangeRoute route) {
    var receiver = new RangeReceiver(route, schedule);
    executor.execute(
        () -> {
          receiver.receiveStripes(client, file);
          failedRoutes.add(route);
        });
    return receiver;
  }

  private void addRoutesIfSlow(long receivedBytes) {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (receivedBytes == 0 || elapsedNanos < (rateCheckCount + 1) * RATE_INTERVAL.toNanos()) {
      return;
    }
    rateCheckCount++;
    releaseFailedForwarders();
    double remainingNanos =
        (double) elapsedNanos * (file.getSizeBytes() - receivedBytes) / receivedBytes;
    // The first checks would not yet show what the parallel routes achieve.
    if (rateCheckCount > 2 && remainingNanos > MIN_FORWARDING_DURATION.toNanos()) {
      forwardedRoutes.forEach(this::addRoute);
    }
    if (remainingNanos > MIN_PARALLEL_DURATION.toNanos()) {
      firstReceivers.stream()
          .filter(RangeReceiver::hasWholeBlob)
          .flatMap(receiver -> receiver.getRoute().listParallelRoutes().stream())
          .sorted(Comparator.comparingInt(RangeRoute::connectionIndex))
          .limit(MAX_PARALLEL_ROUTES)
          .forEach(this::addRoute);
    }
  }

  /** A forwarder refuses while it is busy, so a refusal is retried. */
  private void releaseFailedForwarders() {
    for (RangeRoute route : forwardedRoutes) {
      if (failedRoutes.remove(route) && addedRoutes.remove(route)) {
        ROUTE_PERMITS.release();
      }
    }
  }

  private void addRoute(RangeRoute route) {
    if (!addedRoutes.contains(route) && ROUTE_PERMITS.tryAcquire()) {
      addedRoutes.add(route);
      startReceiver(route);
    }
  }
}
