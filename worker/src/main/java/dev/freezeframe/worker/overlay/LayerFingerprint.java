package dev.freezeframe.worker.overlay;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.worker.linux.InodeEvents;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Detects a change of any name, mode or content in a layer after its creation. Thread-safe. */
final class LayerFingerprint {
  /** Within one run, the checks of a layer are this many times their duration apart. */
  private static final int CHECK_INTERVAL_FACTOR = 50;

  /** A smaller layer is read quickly. */
  static final int MIN_WATCHED_FILE_COUNT = 1000;

  /** A watch does not see a disk that returns other bytes, so it only postpones a check. */
  private static final Duration MAX_CHECK_AGE = Duration.ofMinutes(10);

  private final List<Path> directories;
  private final Supplier<Optional<InodeEvents>> events;
  private final List<Placeholders> placeholders;
  private final long expectedHash;

  /** Guards the fields below. */
  private final ReentrantLock lock = new ReentrantLock();

  private final Set<String> checkedRuns = new HashSet<>();
  private long lastCheckNanos;
  private long nextCheckNanos;
  private long checkIntervalNanos;
  private int fileCount;

  /** Covers the layer since its last check. A layer that only one run uses needs none. */
  private volatile Optional<LayerWatch> watch = Optional.empty();

  private boolean isDamaged;

  /** {@code run} is the one for which the layer has just been created, if that is known. */
  LayerFingerprint(
      List<Path> directories,
      List<Placeholders> placeholders,
      Optional<String> run,
      Supplier<Optional<InodeEvents>> events)
      throws IOException, InterruptedException {
    run.ifPresent(checkedRuns::add);
    this.directories = directories;
    this.placeholders = placeholders;
    this.events = events;
    long startNanos = System.nanoTime();
    this.expectedHash = computeHash();
    scheduleCheck(startNanos);
  }

  /** Reads the layer again, unless it has recently been confirmed for {@code run}. */
  boolean isIntact(String run) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      long startNanos = System.nanoTime();
      boolean isNewRun = checkedRuns.add(run);
      if (isNewRun
          && startNanos - lastCheckNanos < MAX_CHECK_AGE.toNanos()
          && watch.filter(present -> !present.mayHaveChanged()).isPresent()) {
        nextCheckNanos = startNanos + checkIntervalNanos;
      } else if (!isDamaged && (isNewRun || startNanos - nextCheckNanos >= 0)) {
        checkLayer(run, isNewRun);
        scheduleCheck(startNanos);
      }
      return !isDamaged;
    } finally {
      lock.unlock();
    }
  }

  void stopWatching() {
    watch.ifPresent(LayerWatch::removeListeners);
  }

  private void checkLayer(String run, boolean isNewRun) throws InterruptedException {
    stopWatching();
    boolean needsWatch = (isNewRun || watch.isPresent()) && fileCount >= MIN_WATCHED_FILE_COUNT;
    watch = needsWatch ? events.get().map(LayerWatch::new) : Optional.empty();
    try {
      isDamaged = !hasExpectedHash();
    } catch (InterruptedException e) {
      checkedRuns.remove(run);
      stopWatching();
      throw e;
    }
  }

  private boolean hasExpectedHash() throws InterruptedException {
    try {
      return computeHash() == expectedHash;
    } catch (IOException _) {
      return false;
    }
  }

  private void scheduleCheck(long startNanos) {
    lastCheckNanos = startNanos;
    checkIntervalNanos = (System.nanoTime() - startNanos) * CHECK_INTERVAL_FACTOR;
    nextCheckNanos = startNanos + checkIntervalNanos;
  }

  /** Returns a sum, which does not depend on the order of the entries. */
  private long computeHash() throws IOException, InterruptedException {
    Map<Path, Digest> unfilledDigests = new HashMap<>();
    placeholders.forEach(files -> unfilledDigests.putAll(files.listDigests()));
    AtomicLong hash = new AtomicLong();
    List<Path> paths = directories;
    fileCount = 0;
    while (!paths.isEmpty()) {
      fileCount += paths.size();
      Queue<Path> children = new ConcurrentLinkedQueue<>();
      ParallelTasks.runUntilFailure(
          paths,
          LayerWriter.MAX_COPY_THREADS,
          path -> {
            Optional<LayerWatch> present = watch;
            if (present.isPresent()) {
              present.get().addFile(FileStatus.readStatus(path));
            }
            FileStatus status = FileStatus.readStatus(path);
            hash.addAndGet(
                Digests.computeId(
                    ByteString.copyFromUtf8(
                        path
                            + "\0"
                            + status.mode()
                            + "\0"
                            + describeContent(status, unfilledDigests))));
            if (status.isDirectory()) {
              children.addAll(LocalFiles.listChildren(path));
            }
          });
      paths = List.copyOf(children);
    }
    return hash.get();
  }

  private static String describeContent(FileStatus status, Map<Path, Digest> unfilledDigests)
      throws IOException {
    if (status.isSymbolicLink()) {
      return Files.readSymbolicLink(status.path()).toString();
    }
    if (!status.isRegularFile()) {
      return "";
    }
    if ((status.mode() & FileMetadata.OWNER_READ_BIT) == 0) {
      return Long.toString(status.changeTimeNanos());
    }
    Digest unfilled = unfilledDigests.get(status.path());
    if (unfilled != null) {
      return Digests.toHex(unfilled);
    }
    try (InputStream content = Files.newInputStream(status.path())) {
      return Digests.toHex(
          Digests.copyAndHash(content, status.sizeBytes(), OutputStream.nullOutputStream()));
    }
  }
}
