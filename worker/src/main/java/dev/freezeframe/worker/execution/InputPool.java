package dev.freezeframe.worker.execution;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import dev.freezeframe.artifact.store.StoreSpace;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.transport.BackgroundLoop;
import dev.freezeframe.worker.linux.InodeEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the copies of large inputs that attempts have left unchanged, for the next attempts with
 * the same content. A copy belongs to one attempt at a time, which may change it in any way.
 * Thread-safe.
 */
final class InputPool implements AutoCloseable {
  /** In whole blocks, so 64 small files suffice. Copying less takes under a millisecond. */
  static final long MIN_COPY_BYTES = 256 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(InputPool.class);
  private static final int MAX_ENTRY_COUNT = 4096;

  /** With fewer releases in the time of one write, the tasks are too long to wait for. */
  private static final int RELEASES_PER_WRITE = 4;

  /** A copy that few attempts have used is deleted before the kernel writes it to the disk. */
  private static final Duration IDLE_TIMEOUT_PER_USE = Duration.ofSeconds(2);

  private static final Duration MIN_HOT_IDLE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration MAX_IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration EVICTION_INTERVAL = Duration.ofMillis(500);

  /**
   * Identifies the copies that can replace each other.
   *
   * @param content the input without its path
   * @param writebackErrorCount a failed write-back may have damaged every earlier copy
   */
  record Key(FileEntry content, long writebackErrorCount) {
    Key {
      content = content.toBuilder().clearPath().build();
    }
  }

  /**
   * A copy that an attempt or this pool has.
   *
   * @param idlePath where it is while the pool has it
   * @param useCount the number of attempts that have released it
   */
  record Copy(Key key, WatchedCopy files, long diskBytes, Path idlePath, int useCount) {}

  private record IdleCopy(Copy copy, long releaseNanos, boolean isHot) {
    boolean isIdleFor(Duration duration) {
      return System.nanoTime() - releaseNanos >= duration.toNanos();
    }

    boolean isExpired() {
      return (isIdleFor(IDLE_TIMEOUT_PER_USE.multipliedBy(copy.useCount()))
              && (!isHot || isIdleFor(MIN_HOT_IDLE_TIMEOUT)))
          || isIdleFor(MAX_IDLE_TIMEOUT);
    }
  }

  /** Writes a new copy. */
  interface CopyWriter {
    void writeCopy() throws IOException, InterruptedException;
  }

  /** The copies with one key. */
  private final class Entry {
    final Condition changed = lock.newCondition();

    /** Most recently released first, so that surplus copies expire. */
    final Deque<IdleCopy> idleCopies = new ArrayDeque<>();

    /** The watched copies, idle or not. */
    int copyCount;

    int writerCount;
    boolean hasSeveralConsumers;
    boolean isHot;

    /** Whether the last copy that left an attempt was of no use to the next. */
    boolean wasDiscarded;

    long writeDurationNanos;

    /** The time of the last release, or else the end of the first write. */
    long progressNanos;

    /**
     * Returns how much longer a copy is worth waiting for. A few copies serve any number of short
     * tasks, so they are written one at a time while that many keep being released.
     */
    long computeWaitNanos(long startNanos) {
      if (wasDiscarded || (writerCount == 0 && copyCount < slotCount)) {
        return 0;
      }
      if (copyCount == 0 || writerCount >= slotCount) {
        return Long.MAX_VALUE;
      }
      long nowNanos = System.nanoTime();
      return Math.min(
          startNanos + writeDurationNanos - nowNanos,
          progressNanos + writeDurationNanos / RELEASES_PER_WRITE - nowNanos);
    }
  }

  private final Path directory;
  private final StoreSpace space;
  private final int slotCount;
  private final AtomicLong lastCopyNumber = new AtomicLong();
  private final BackgroundLoop evictor =
      new BackgroundLoop(Thread.ofVirtual().name("input-evictor"), this::evictCopies);

  /** Guards the entries. */
  private final Lock lock = new ReentrantLock();

  /** Oldest first. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

  private Optional<InodeEvents> events = Optional.empty();
  private boolean hasOpenedEvents;

  /** Deletes the copies of the previous incarnation, which nothing has watched since. */
  InputPool(Path directory, StoreSpace space, int slotCount) throws IOException {
    LocalFiles.deleteRecursively(directory);
    this.directory = directory;
    this.space = space;
    this.slotCount = slotCount;
  }

  /** Returns false for an input that is certain to be smaller than {@link #MIN_COPY_BYTES}. */
  static boolean mayHaveCopy(FileEntry input) {
    return input.hasDirectory() || input.getFile().getSizeBytes() >= MIN_COPY_BYTES;
  }

  /**
   * Returns an unchanged copy at its idle path, which the caller must move or release. It waits for
   * one while that is likely to be faster than a write.
   */
  Optional<Copy> acquireCopy(Key key) throws InterruptedException {
    return acquireCopy(key, /* registersWriter= */ false);
  }

  /**
   * Moves a copy to {@code root}, which must not exist, or else has {@code writer} write one there.
   * Returns nothing if that is not watched.
   *
   * @param diskBytes at least {@link #MIN_COPY_BYTES}
   */
  Optional<Copy> acquireOrWriteCopy(
      Key key, Path root, long diskBytes, BlobSource blobs, CopyWriter writer)
      throws IOException, InterruptedException {
    Optional<Copy> copy = acquireCopy(key, /* registersWriter= */ true);
    if (copy.isPresent()) {
      moveCopy(copy.get(), root);
      return copy;
    }
    long startNanos = System.nanoTime();
    try {
      writer.writeCopy();
      // Most inputs have one consumer on a worker.
      if (readEntry(key, entry -> entry.hasSeveralConsumers)) {
        copy = watchCopy(key, root, diskBytes, blobs);
      }
      return copy;
    } finally {
      boolean isWatched = copy.isPresent();
      updateEntry(
          key,
          entry -> {
            entry.writerCount--;
            entry.writeDurationNanos = System.nanoTime() - startNanos;
            if (isWatched && entry.copyCount++ == 0) {
              entry.progressNanos = System.nanoTime();
            }
            entry.wasDiscarded |= !isWatched && entry.hasSeveralConsumers;
            entry.changed.signalAll();
          });
    }
  }

  /**
   * Records that more consumers will follow, so that even the first copy of {@code key} is kept.
   */
  void markHot(Key key) {
    lock.lock();
    try {
      Entry entry = entries.computeIfAbsent(key, _ -> new Entry());
      entry.hasSeveralConsumers = true;
      entry.isHot = true;
      removeOldEntry();
    } finally {
      lock.unlock();
    }
  }

  /** Moves an acquired copy to {@code root}, or deletes it and throws. */
  void moveCopy(Copy copy, Path root) throws IOException {
    try {
      Files.move(copy.idlePath(), root, ATOMIC_MOVE);
    } catch (IOException e) {
      discardCopy(copy);
      throw e;
    }
  }

  private Optional<Copy> acquireCopy(Key key, boolean registersWriter) throws InterruptedException {
    while (true) {
      Optional<Copy> copy = awaitIdleCopy(key, registersWriter);
      if (copy.isEmpty() || copy.get().files().isUnchanged(copy.get().idlePath())) {
        return copy;
      }
      discardCopy(copy.get());
    }
  }

  private Optional<Copy> awaitIdleCopy(Key key, boolean registersWriter)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    lock.lock();
    try {
      while (true) {
        Entry entry = entries.get(key);
        if (entry != null) {
          entry.hasSeveralConsumers = true;
          if (!entry.idleCopies.isEmpty()) {
            return Optional.of(entry.idleCopies.removeFirst().copy());
          }
          long waitNanos = entry.computeWaitNanos(startNanos);
          if (waitNanos > 0) {
            var _ = entry.changed.awaitNanos(waitNanos);
            continue;
          }
        }
        if (registersWriter) {
          entries.computeIfAbsent(key, _ -> new Entry()).writerCount++;
          removeOldEntry();
        }
        return Optional.empty();
      }
    } finally {
      lock.unlock();
    }
  }

  private void removeOldEntry() {
    if (entries.size() > MAX_ENTRY_COUNT) {
      Map.Entry<Key, Entry> oldest = requireNonNull(entries.pollFirstEntry());
      if (oldest.getValue().copyCount + oldest.getValue().writerCount > 0) {
        entries.putLast(oldest.getKey(), oldest.getValue());
      }
    }
  }

  private Optional<Copy> watchCopy(Key key, Path root, long diskBytes, BlobSource blobs) {
    try {
      Optional<InodeEvents> group = openEvents();
      return group.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new Copy(
                  key,
                  new WatchedCopy(group.get(), key.content(), root, blobs),
                  diskBytes,
                  directory.resolve(Long.toString(lastCopyNumber.incrementAndGet())),
                  0));
    } catch (IOException e) {
      LOGGER.info("Cannot watch the input {}, so no other task gets it: {}", root, e.getMessage());
      // Their marks count against the same limit.
      discardIdleCopies(idle -> idle.isIdleFor(IDLE_TIMEOUT_PER_USE));
      return Optional.empty();
    }
  }

  private synchronized Optional<InodeEvents> openEvents() throws IOException {
    if (!hasOpenedEvents) {
      events = InodeEvents.tryOpen(Files.createDirectories(directory));
      hasOpenedEvents = true;
      evictor.start();
    }
    return events;
  }

  /**
   * Takes {@code copy} from {@code root}, where no process uses it any more. Returns false, and
   * leaves it to the caller, if it cannot be {@linkplain WatchedCopy#tryRestore restored} or disk
   * space is low.
   */
  boolean tryReleaseCopy(Copy copy, Path root) {
    try {
      if (!space.keepsHeadroom(0) || !copy.files().tryRestore(root)) {
        return false;
      }
      Files.move(root, copy.idlePath(), ATOMIC_MOVE);
    } catch (IOException e) {
      LOGGER.debug("cannot keep the input {}", root, e);
      return false;
    }
    var used =
        new Copy(copy.key(), copy.files(), copy.diskBytes(), copy.idlePath(), copy.useCount() + 1);
    updateEntry(
        copy.key(),
        entry -> {
          entry.progressNanos = System.nanoTime();
          entry.wasDiscarded = false;
          entry.idleCopies.addFirst(new IdleCopy(used, entry.progressNanos, entry.isHot));
          entry.changed.signal();
        });
    return true;
  }

  /** Stops watching {@code copy}, and deletes it if it is at its idle path. */
  void discardCopy(Copy copy) {
    updateEntry(copy.key(), entry -> entry.wasDiscarded = true);
    deleteCopy(copy);
  }

  /** Deletes the idle copies if {@code requiredBytes} more would leave less than the headroom. */
  void reclaimSpace(long requiredBytes) {
    if (!space.keepsHeadroom(requiredBytes)) {
      discardIdleCopies();
    }
  }

  void discardIdleCopies() {
    discardIdleCopies(_ -> true);
  }

  private void evictCopies() throws InterruptedException {
    Thread.sleep(EVICTION_INTERVAL);
    reclaimSpace(0);
    discardIdleCopies(IdleCopy::isExpired);
  }

  private void discardIdleCopies(Predicate<IdleCopy> selector) {
    List<IdleCopy> removed = new ArrayList<>();
    lock.lock();
    try {
      for (Entry entry : entries.values()) {
        entry.idleCopies.removeIf(idle -> selector.test(idle) && removed.add(idle));
      }
    } finally {
      lock.unlock();
    }
    removed.forEach(idle -> deleteCopy(idle.copy()));
  }

  private void deleteCopy(Copy copy) {
    updateEntry(
        copy.key(),
        entry -> {
          entry.copyCount--;
          entry.changed.signalAll();
        });
    copy.files().stopWatching();
    try {
      LocalFiles.deleteRecursively(copy.idlePath());
    } catch (IOException e) {
      LOGGER.warn("cannot delete the idle input {}", copy.idlePath(), e);
    }
  }

  /** An entry stays while it has a copy or a writer. */
  private <T> T readEntry(Key key, Function<Entry, T> reader) {
    lock.lock();
    try {
      return reader.apply(requireNonNull(entries.get(key)));
    } finally {
      lock.unlock();
    }
  }

  private void updateEntry(Key key, Consumer<Entry> update) {
    var _ =
        readEntry(
            key,
            entry -> {
              update.accept(entry);
              return entry;
            });
  }

  @Override
  public synchronized void close() {
    evictor.close();
    events.ifPresent(InodeEvents::close);
  }
}
