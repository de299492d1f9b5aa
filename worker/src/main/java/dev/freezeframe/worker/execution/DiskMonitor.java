package dev.freezeframe.worker.execution;

import dev.freezeframe.artifact.store.StoreSpace;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.worker.linux.DiskWrites;
import dev.freezeframe.worker.linux.FileSystemSpace;
import dev.freezeframe.worker.observation.AllocationObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts cached blobs when anything else fills the file system, such as a task or another worker,
 * and reports when that is not enough. It also records when space was short, so that a failure can
 * be attributed to the disk. A lack of inodes counts as a lack of space.
 *
 * <p>Space can run out and be freed again between two checks. So the disk also counts as full if
 * the machine's writes and the observed tasks' {@code fallocate} calls since a check could have
 * taken what was free then. It does too if a probe write lacks space, since the reported free space
 * reflects neither a quota nor the metadata space of Btrfs.
 */
final class DiskMonitor implements DiskContention.Disk, AutoCloseable {
  private enum Level {
    SUFFICIENT,
    NEARLY_FULL,
    FULL
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);
  private static final long MIN_CHECK_INTERVAL_MS = 1;
  private static final long MAX_CHECK_INTERVAL_MS = 200;

  /**
   * About the speed of writes to the page cache. Checks speed up as the time to fill the disk at
   * this rate shrinks.
   */
  private static final long MAX_WRITE_BYTES_PER_MS = 4 << 20;

  /**
   * No writes fill this much space within {@link #MIN_FILL_DURATION}, so the checks of short tasks
   * need not read the kernel's count of writes more often.
   */
  private static final long AMPLE_FREE_BYTES = 4L << 30;

  private static final Duration MIN_FILL_DURATION = Duration.ofMillis(50);

  /** With less free space, the disk can fill and be emptied again between two late checks. */
  static final long NEARLY_FULL_DISK_BYTES = 16 << 20;

  /** With less free space, a write of a task may have failed, whatever its exit code says. */
  static final long FULL_DISK_BYTES = 1 << 20;

  /** An attempt starts only with this much free space. */
  static final long MIN_START_BYTES = 2 * FULL_DISK_BYTES;

  /** What a free inode counts as, so that one set of thresholds serves both resources. */
  private static final long INODE_BYTES = 64 << 10;

  /** The worker does not learn when an announced allocation has executed. */
  private static final Duration PROJECTION_LIFETIME = Duration.ofSeconds(1);

  private static final String PROBE_FILE_NAME = "write-probe";
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  private final StoreSpace space;
  private final Path directory;
  private final Runnable spaceReclaimer;
  private final DiskContention contention = new DiskContention(this, DiskContention.WAIT_TIMEOUT);
  private final BackgroundLoop loop =
      new BackgroundLoop(Thread.ofVirtual().name("disk-monitor"), this::checkSpace);
  private final DiskWrites writes = new DiskWrites();
  private final boolean countsWrites;
  private final Semaphore checkRequests = new Semaphore(0);
  private Consumer<Boolean> listener = _ -> {};
  private boolean lowOnSpace;
  private boolean probeLacksSpace;
  private long lastProbeNanos = System.nanoTime();
  private Level level = Level.SUFFICIENT;
  private long lastFreeBytes;

  /** Unlike {@link #lastFreeBytes}, it ignores inodes. */
  private long lastFreeBlockBytes = Long.MAX_VALUE;

  /** The least space that a recently announced allocation would leave. It only speeds up checks. */
  private long projectedFreeBytes = Long.MAX_VALUE;

  private long projectionNanos = System.nanoTime();
  private long nextWriteCountNanos = System.nanoTime();
  private long lastCheckNanos = System.nanoTime();
  private volatile long minFileBytes;
  private volatile long lastNearlyFullNanos = System.nanoTime();
  private volatile long lastBelowHeadroomNanos = lastNearlyFullNanos;

  DiskMonitor(StoreSpace space, Path directory, Runnable spaceReclaimer) throws IOException {
    this.spaceReclaimer = spaceReclaimer;
    this.space = space;
    this.directory = directory;
    this.countsWrites = !Files.getFileStore(directory).type().equals("tmpfs");
  }

  DiskContention getContention() {
    return contention;
  }

  /** Calls {@code listener} with true when space becomes low, and with false when that ends. */
  void start(Consumer<Boolean> listener) {
    this.listener = listener;
    loop.start();
  }

  boolean wasNearlyFullSince(long startNanos) {
    return lastNearlyFullNanos - startNanos > 0;
  }

  boolean wasBelowHeadroomSince(long startNanos) {
    return lastBelowHeadroomNanos - startNanos > 0;
  }

  /**
   * Returns the free space, or the equivalent of the free inodes, and records it if it is short.
   */
  @Override
  public synchronized long measureFreeBytes() {
    long checkNanos = System.nanoTime();
    boolean readsWriteCount = countsWrites && checkNanos - nextWriteCountNanos >= 0;
    long writtenBytes = readsWriteCount ? writes.measureNewBytes() : 0;
    // Inodes are no part of it, since writes to an open file take none.
    boolean mayHaveFilled = writtenBytes > 0 && lastFreeBlockBytes - writtenBytes < FULL_DISK_BYTES;
    FileSystemSpace free = FileSystemSpace.measureSpace(directory);
    if (free.freeBytes() < AMPLE_FREE_BYTES) {
      nextWriteCountNanos = checkNanos;
    } else if (readsWriteCount) {
      nextWriteCountNanos = checkNanos + MIN_FILL_DURATION.toNanos();
    }
    boolean lacksInodes = free.freeInodeCount() < free.freeBytes() / INODE_BYTES;
    long freeBytes = lacksInodes ? free.freeInodeCount() * INODE_BYTES : free.freeBytes();
    if (freeBytes < NEARLY_FULL_DISK_BYTES) {
      lastNearlyFullNanos = checkNanos;
      minFileBytes = lacksInodes ? INODE_BYTES : 0;
    }
    if (free.freeBytes() < space.getHeadroomBytes() || freeBytes < NEARLY_FULL_DISK_BYTES) {
      lastBelowHeadroomNanos = checkNanos;
    }
    Level previousLevel = level;
    level = classifySpace(freeBytes);
    if (level.compareTo(previousLevel) > 0) {
      contention.onShortageBegun();
    }
    // A disk that was full at the last check can have been so until just now.
    if (level == Level.FULL || previousLevel == Level.FULL) {
      contention.onDiskFull(lastCheckNanos);
    }
    if (mayHaveFilled) {
      recordUnseenShortage(lastCheckNanos);
    }
    if (checkNanos - projectionNanos > PROJECTION_LIFETIME.toNanos()) {
      projectedFreeBytes = Long.MAX_VALUE;
    }
    lastFreeBlockBytes = free.freeBytes();
    lastFreeBytes = freeBytes;
    lastCheckNanos = checkNanos;
    return freeBytes;
  }

  /**
   * Must precede a {@code fallocate} of {@code user}. See {@link AllocationObserver.Listener}. It
   * blocks for as long as the file system of {@code file} does.
   */
  void announceAllocation(DiskUser user, Path file, long sizeBytes) {
    // An overlay has a device of its own, but the size of its upper file system. The link of a
    // process that forbids inspection cannot be followed, so its file may be anywhere.
    long capacityBytes = file.toFile().getTotalSpace();
    long diskBytes = directory.toFile().getTotalSpace();
    // No retry could provide more than the whole disk, and the kernel may refuse it at once.
    if (sizeBytes > 0
        && sizeBytes <= diskBytes
        && (capacityBytes == diskBytes || !Files.exists(file))) {
      recordAllocation(user, sizeBytes);
    }
  }

  private synchronized void recordAllocation(DiskUser user, long sizeBytes) {
    measureFreeBytes();
    long freeBytes = lastFreeBlockBytes;
    if (isAboutToFill(freeBytes - sizeBytes, sizeBytes)) {
      // The file may be gone before anything measures it.
      user.recordUsage(Math.min(sizeBytes, freeBytes), 0, user.attempt);
      recordUnseenShortage(System.nanoTime());
    }
    if (getCheckIntervalMs(freeBytes - sizeBytes) < getCheckIntervalMs(Long.MAX_VALUE)) {
      projectedFreeBytes = freeBytes - sizeBytes;
      projectionNanos = System.nanoTime();
      checkRequests.release();
    }
  }

  private void recordUnseenShortage(long startNanos) {
    lastNearlyFullNanos = System.nanoTime();
    contention.onDiskFull(startNanos);
  }

  /** Returns the error of a file system that has become read-only or has shut down. Blocks. */
  Optional<IOException> findDiskFailure() {
    try {
      Files.setLastModifiedTime(directory, FileTime.from(Instant.now()));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e).filter(failure -> Terminations.mentionsBrokenDisk(failure.toString()));
    }
  }

  /** Probes only while the worker has attempts, or until a shortage has ended. */
  private void probeSpace() {
    long startNanos = System.nanoTime();
    if (startNanos - lastProbeNanos < PROBE_INTERVAL.toNanos()
        || !(probeLacksSpace || contention.hasUsers())) {
      return;
    }
    lastProbeNanos = startNanos;
    Path file = directory.resolve(PROBE_FILE_NAME);
    try {
      try {
        Files.write(file, new byte[1]);
      } finally {
        Files.deleteIfExists(file);
      }
      probeLacksSpace = false;
    } catch (IOException e) {
      probeLacksSpace = Terminations.mentionsFullDisk(e.toString());
    }
    if (probeLacksSpace) {
      recordUnseenShortage(startNanos);
    }
  }

  @Override
  public void reclaimSpace() {
    spaceReclaimer.run();
    try {
      // The need is unknown, since a file system may refuse a fallocate without taking space.
      space.evictBlobs(directory.toFile().getTotalSpace());
    } catch (IOException e) {
      LOGGER.atWarn().setCause(e).log("cannot evict cached blobs");
    }
  }

  @Override
  public long getMinFileBytes() {
    return minFileBytes;
  }

  /** A disk counts as full if, at its current rate, it will be before the next check. */
  private Level classifySpace(long freeBytes) {
    if (freeBytes >= NEARLY_FULL_DISK_BYTES) {
      return Level.SUFFICIENT;
    }
    long expectedWriteBytes = Math.max(0, lastFreeBytes - freeBytes);
    return isAboutToFill(freeBytes, expectedWriteBytes) ? Level.FULL : Level.NEARLY_FULL;
  }

  private static boolean isAboutToFill(long freeBytes, long expectedWriteBytes) {
    return freeBytes < NEARLY_FULL_DISK_BYTES && freeBytes - expectedWriteBytes < FULL_DISK_BYTES;
  }

  @Override
  public void close() {
    loop.close();
  }

  private void checkSpace() throws InterruptedException {
    // Eviction would hide that the disk was full.
    measureFreeBytes();
    try {
      space.evictBlobs(0);
    } catch (IOException e) {
      LOGGER.atWarn().setCause(e).log("cannot evict cached blobs");
    }
    probeSpace();
    long freeBytes = measureFreeBytes();
    reportLowSpace(freeBytes);
    if (checkRequests.tryAcquire(getCheckIntervalMs(freeBytes), TimeUnit.MILLISECONDS)) {
      checkRequests.drainPermits();
    }
  }

  private synchronized long getCheckIntervalMs(long freeBytes) {
    return Math.clamp(
        (Math.min(freeBytes, projectedFreeBytes) - NEARLY_FULL_DISK_BYTES) / MAX_WRITE_BYTES_PER_MS,
        MIN_CHECK_INTERVAL_MS,
        MAX_CHECK_INTERVAL_MS);
  }

  private void reportLowSpace(long freeBytes) {
    boolean isLow =
        probeLacksSpace
            || space.getFreeBytes()
                < Math.max(space.getHeadroomBytes() / 2, space.getRequiredRewriteBytes())
            || (minFileBytes > 0 && freeBytes < NEARLY_FULL_DISK_BYTES);
    if (isLow != lowOnSpace) {
      lowOnSpace = isLow;
      LOGGER
          .atInfo()
          .addKeyValue("free_bytes", freeBytes)
          .log(isLow ? "disk space is low" : "disk space is no longer low");
      listener.accept(isLow);
    }
  }
}
