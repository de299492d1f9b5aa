package dev.freezeframe.artifact.transfer;

import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.BlobOffer;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.RangeRequest;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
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
  /** A smaller blob is not worth further connections. */
  public static final long MIN_BLOB_BYTES = 32 << 20;

  private static final Duration RATE_INTERVAL = Duration.ofSeconds(1);

  /** The remaining time above which further connections are worth their handshakes. */
  private static final Duration MIN_PARALLEL_DURATION = Duration.ofSeconds(1);

  /** Much higher, because forwarded bytes cross the network twice. */
  private static final Duration MIN_FORWARDING_DURATION = Duration.ofSeconds(12);

  private static final int MAX_PARALLEL_ROUTES = 4;

  /** Bounds the added routes of all downloads of the process, and so their receive windows. */
  private static final Semaphore ROUTE_PERMITS = new Semaphore(12);

  private final StorageClient client;
  private final long sizeBytes;
  private final Path file;
  private final StripeSchedule schedule;
  private final StripeWriter writer;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<RangeReceiver> firstReceivers = new ArrayList<>();
  private final List<RangeRoute> forwardedRoutes = new ArrayList<>();
  private final Set<RangeRoute> addedRoutes = new HashSet<>();
  private final Set<RangeRoute> failedRoutes = ConcurrentHashMap.newKeySet();
  private final long startNanos = System.nanoTime();
  private long rateCheckCount;

  /** {@code file} must exist. See {@link StripeSchedule} for {@code prefixListener}. */
  StripedDownload(StorageClient client, long sizeBytes, Path file, LongConsumer prefixListener) {
    this.client = client;
    this.sizeBytes = sizeBytes;
    this.file = file;
    this.writer = new StripeWriter(file);
    this.schedule = new StripeSchedule(sizeBytes, prefixListener);
  }

  /** Downloads an offered blob. See {@link #downloadBlob}. */
  void downloadOffer(BlobOffer offer, OutputStream copy) throws IOException {
    var direct =
        new RangeRoute(
            offer.getProducer(),
            0,
            RangeRequest.newBuilder().setDigest(offer.getToken()).setOffered(true).build());
    offer.getForwardersList().stream().map(direct::forwardThrough).forEach(forwardedRoutes::add);
    downloadBlob(List.of(direct), copy);
  }

  void downloadAndVerify(Digest digest, FetchSource.Striped sources) throws IOException {
    RangeRequest request =
        RangeRequest.newBuilder().setDigest(digest).setAwaitsFetch(!sources.areHolders()).build();
    List<RangeRoute> routes =
        sources.workers().stream().map(worker -> new RangeRoute(worker, 0, request)).toList();
    MessageDigest hash = Digests.createHash();
    downloadBlob(routes, new DigestOutputStream(OutputStream.nullOutputStream(), hash));
    if (!Digests.createDigest(hash.digest(), sizeBytes).equals(digest)) {
      throw new CorruptBlobException(digest);
    }
  }

  /** Passes the file to {@code copy} as its prefix grows. Fails if every route does. */
  private void downloadBlob(List<RangeRoute> routes, OutputStream copy) throws IOException {
    try (InputStream input = new PrefixInputStream(Files.newInputStream(file))) {
      routes.forEach(route -> firstReceivers.add(startReceiver(route)));
      Digests.copyBytes(input, sizeBytes, copy);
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
          receiver.receiveStripes(client, writer);
          failedRoutes.add(route);
        });
    return receiver;
  }

  private void addRoutesIfSlow(long receivedBytes) {
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos < (rateCheckCount + 1) * RATE_INTERVAL.toNanos()) {
      return;
    }
    rateCheckCount++;
    releaseFailedForwarders();
    double remainingNanos = (double) elapsedNanos * (sizeBytes - receivedBytes) / receivedBytes;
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

  /** A forwarder refuses while it is busy, so it is worth asking again. */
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

  /** Blocks each read until the bytes that it asks for have been written. */
  private final class PrefixInputStream extends FilterInputStream {
    private long positionBytes;

    PrefixInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      schedule.awaitPrefix(positionBytes + length);
      int count = in.read(buffer, offset, length);
      positionBytes += count;
      addRoutesIfSlow(positionBytes);
      return count;
    }
  }
}
