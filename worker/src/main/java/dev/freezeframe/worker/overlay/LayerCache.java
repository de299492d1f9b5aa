package dev.freezeframe.worker.overlay;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.LayerPrefetch;
import dev.freezeframe.worker.linux.InodeEvents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The read-only layers that a worker's attempts share. Thread-safe. */
public final class LayerCache implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LayerCache.class);
  private static final int MAX_UNUSED_LAYERS = 64;

  /**
   * The replacement of a damaged layer can be created on another base, which may be damaged too.
   */
  private static final int MAX_TRY_COUNT = 4;

  /** Long enough for the next build of an edit cycle to reuse the layer of its sources. */
  private static final Duration UNUSED_LAYER_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration EVICTION_INTERVAL = Duration.ofSeconds(30);

  /** Provides the content of a layer that is not cached. */
  public interface ContentSource {
    LayerContent fetchContent() throws IOException, InterruptedException;
  }

  private static final class CacheEntry {
    final Path directory;
    final ReentrantLock writeLock = new ReentrantLock();

    /** Its key in the cache, which changes if it turns out to be damaged. */
    ByteString key;

    /** Set before {@link #complete}. */
    volatile @Nullable LayerFingerprint fingerprint;

    volatile @Nullable Layer complete;

    /** Not empty if the layer is a full copy of these source directories, without hard links. */
    volatile List<FileEntry> roots = List.of();

    /** The full copy beneath this layer, to which it holds a reference. */
    volatile @Nullable CacheEntry base;

    boolean isWithdrawn;
    int referenceCount;
    long releaseTimeNanos;

    CacheEntry(ByteString key, Path directory) {
      this.key = key;
      this.directory = directory;
    }

    /** Returns the damaged one among this complete layer and its base. */
    Optional<CacheEntry> findDamagedPart(String run) throws InterruptedException {
      for (CacheEntry part : Stream.concat(Stream.ofNullable(base), Stream.of(this)).toList()) {
        if (!requireNonNull(part.fingerprint).isIntact(run)) {
          return Optional.of(part);
        }
      }
      return Optional.empty();
    }

    Path getWhiteoutDirectory() {
      return directory.resolveSibling(directory.getFileName() + "w");
    }

    Path getModeDirectory() {
      return directory.resolveSibling(directory.getFileName() + "m");
    }

    void deleteFiles() throws IOException {
      Stream.ofNullable(fingerprint).forEach(LayerFingerprint::stopWatching);
      Stream.ofNullable(complete)
          .flatMap(layer -> layer.placeholders().stream())
          .filter(files -> files.getDirectory().equals(directory))
          .forEach(Placeholders::stopWatching);
      LocalFiles.deleteRecursively(directory);
      LocalFiles.deleteRecursively(getWhiteoutDirectory());
      LocalFiles.deleteRecursively(getModeDirectory());
    }
  }

  private final Path directory;
  private final BlobStore store;
  private final LayerWriter writer;

  /** Least recently released first. */
  private final SequencedMap<ByteString, CacheEntry> layers = new LinkedHashMap<>();

  private final Map<Path, CacheEntry> entriesByDirectory = new HashMap<>();

  private long lastLayerNumber;
  private long writebackErrorCount;
  private boolean evictionScheduled;
  private Optional<InodeEvents> events = Optional.empty();
  private boolean hasOpenedEvents;

  /** A group has one listener for each inode, so the layers' watches need their own. */
  private Optional<InodeEvents> changeEvents = Optional.empty();

  private boolean hasOpenedChangeEvents;

  /** Deletes the layers of the previous incarnation, which were never synced to disk. */
  public LayerCache(Path directory, BlobStore store, BlobFetcher fetcher) throws IOException {
    LocalFiles.deleteRecursively(directory);
    this.directory = Files.createDirectories(directory);
    this.store = store;
    this.writer = new LayerWriter(store, fetcher, this::openEvents);
  }

  /**
   * The layer stays unchanged until {@link #releaseLayer}. One that has been changed on disk is
   * created again.
   */
  public Layer acquireLayer(String run, ByteString key, LayerLayout layout, ContentSource source)
      throws IOException, InterruptedException {
    for (int tryIndex = 0; tryIndex < MAX_TRY_COUNT; tryIndex++) {
      CacheEntry layer = acquireEntry(Optional.of(run), key, layout, source);
      Optional<CacheEntry> damaged;
      try {
        damaged = layer.findDamagedPart(run);
      } catch (InterruptedException | RuntimeException e) {
        releaseEntry(layer);
        throw e;
      }
      if (damaged.isEmpty()) {
        return requireNonNull(layer.complete);
      }
      LOGGER.warn("The layer in {} has been changed, so it is replaced", damaged.get().directory);
      withdrawEntry(damaged.get());
      withdrawEntry(layer);
      releaseEntry(layer);
    }
    throw new IOException("another program keeps changing the layers in " + directory);
  }

  /** Withdraws every layer if {@code errorCount}, that of failed write-backs, has risen. */
  public synchronized void recordWritebackErrors(long errorCount) {
    if (errorCount > writebackErrorCount) {
      writebackErrorCount = errorCount;
      List.copyOf(layers.values()).forEach(this::withdrawEntry);
    }
  }

  private CacheEntry acquireEntry(
      Optional<String> run, ByteString key, LayerLayout layout, ContentSource source)
      throws IOException, InterruptedException {
    CacheEntry layer = addReference(key);
    try {
      if (layer.complete == null) {
        completeLayer(run, layer, layout, source);
      }
      return layer;
    } catch (IOException | InterruptedException | RuntimeException e) {
      releaseEntry(layer);
      throw e;
    }
  }

  /** Creates a layer that no attempt uses yet, unless disk space is low. */
  public void prefetchLayer(LayerPrefetch request) throws IOException, InterruptedException {
    if (!isLowOnSpace()) {
      releaseEntry(
          acquireEntry(
              Optional.empty(),
              request.getKey(),
              new LayerLayout(request.getWorkspace()),
              request::getContent));
    }
  }

  public synchronized void releaseLayer(Layer layer) {
    releaseEntry(requireNonNull(entriesByDirectory.get(layer.directories().getFirst())));
  }

  private synchronized void releaseEntry(CacheEntry layer) {
    layer.referenceCount--;
    layer.releaseTimeNanos = System.nanoTime();
    layers.putLast(layer.key, layer);
    scheduleEviction();
  }

  /** Keeps {@code layer} for its present users, under a key that no attempt names. */
  private synchronized void withdrawEntry(CacheEntry layer) {
    layers.remove(layer.key);
    layer.key = ByteString.copyFromUtf8(layer.directory.toString());
    layer.isWithdrawn = true;
    layers.put(layer.key, layer);
  }

  private synchronized CacheEntry addReference(ByteString key) {
    CacheEntry layer =
        layers.computeIfAbsent(
            key, _ -> new CacheEntry(key, directory.resolve(Long.toString(++lastLayerNumber))));
    entriesByDirectory.put(layer.directory, layer);
    layer.referenceCount++;
    return layer;
  }

  private void completeLayer(
      Optional<String> run, CacheEntry layer, LayerLayout layout, ContentSource source)
      throws IOException, InterruptedException {
    layer.writeLock.lockInterruptibly();
    try {
      Layer complete = layer.complete;
      if (complete == null) {
        // An attempt that failed or was destroyed may have left a part.
        layer.deleteFiles();
        if (isLowOnSpace()) {
          deleteUnusedLayers();
        }
        complete = writeLayer(layer, layout, source.fetchContent());
        layer.fingerprint =
            new LayerFingerprint(
                complete.directories().stream()
                    .filter(
                        part ->
                            part.equals(layer.directory)
                                || part.equals(layer.getWhiteoutDirectory()))
                    .toList(),
                complete.placeholders(),
                run,
                this::openChangeEvents);
        layer.complete = complete;
      }
    } finally {
      layer.writeLock.unlock();
    }
  }

  private Layer writeLayer(CacheEntry layer, LayerLayout layout, LayerContent content)
      throws IOException, InterruptedException {
    List<FileEntry> entries = content.getInputsList().stream().map(InputHandle::getEntry).toList();
    // Only the bottom layer has directories with content.
    boolean isBottom =
        listPaths(entries).equals(layout.getRoots().stream().map(Path::toString).toList())
            && entries.stream().anyMatch(entry -> entry.getDirectory().getSizeBytes() > 0);
    Optional<CacheEntry> base = isBottom ? acquireBase(layer, entries) : Optional.empty();
    Optional<LayerContent> delta =
        base.isPresent() ? writer.findDelta(base.get().roots, content) : Optional.empty();
    Layer written =
        writer.writeLayer(
            layer.directory,
            layer.getWhiteoutDirectory(),
            layer.getModeDirectory(),
            layout,
            delta.orElse(content));
    if (delta.isPresent()) {
      return written.stackOn(requireNonNull(base.orElseThrow().complete));
    }
    releaseBase(layer);
    if (isBottom && written.hardLinks().isEmpty()) {
      layer.roots = entries;
    }
    return written;
  }

  /** Selects the most recently used full copy of the same directories. */
  private synchronized Optional<CacheEntry> acquireBase(CacheEntry layer, List<FileEntry> roots) {
    releaseBase(layer);
    for (CacheEntry base : layers.reversed().values()) {
      if (base.complete != null
          && !base.isWithdrawn
          && listPaths(base.roots).equals(listPaths(roots))) {
        base.referenceCount++;
        layer.base = base;
        return Optional.of(base);
      }
    }
    return Optional.empty();
  }

  private synchronized void releaseBase(CacheEntry layer) {
    if (layer.base != null) {
      layer.base.referenceCount--;
      layer.base = null;
    }
  }

  private static List<String> listPaths(List<FileEntry> entries) {
    return entries.stream().map(FileEntry::getPath).toList();
  }

  private synchronized void scheduleEviction() {
    if (!evictionScheduled && !layers.isEmpty()) {
      evictionScheduled = true;
      CompletableFuture.delayedExecutor(
              EVICTION_INTERVAL.toSeconds(), TimeUnit.SECONDS, Thread::startVirtualThread)
          .execute(this::evictLayers);
    }
  }

  /** Deletes every layer that no attempt uses, for an attempt that has lacked space. */
  public void reclaimSpace() {
    deleteUnusedLayers(0);
    // The bases of those layers.
    deleteUnusedLayers(0);
  }

  private void deleteUnusedLayers() {
    deleteUnusedLayers(isLowOnSpace() ? 0 : MAX_UNUSED_LAYERS);
  }

  private void deleteUnusedLayers(int maxRetainedCount) {
    try {
      for (CacheEntry layer : removeUnusedLayers(maxRetainedCount)) {
        layer.deleteFiles();
      }
    } catch (IOException e) {
      LOGGER.atWarn().setCause(e).log("cannot delete unused layers");
    }
  }

  private boolean isLowOnSpace() {
    return store.getSpace().getFreeBytes() < store.getSpace().getHeadroomBytes();
  }

  private void evictLayers() {
    deleteUnusedLayers();
    synchronized (this) {
      evictionScheduled = false;
      scheduleEviction();
    }
  }

  private synchronized List<CacheEntry> removeUnusedLayers(int maxRetainedCount) {
    List<CacheEntry> removed = new ArrayList<>();
    int unusedCount = 0;
    for (Iterator<CacheEntry> iterator = layers.reversed().values().iterator();
        iterator.hasNext(); ) {
      CacheEntry layer = iterator.next();
      boolean expired = System.nanoTime() - layer.releaseTimeNanos > UNUSED_LAYER_TIMEOUT.toNanos();
      if (layer.referenceCount == 0 && (expired || ++unusedCount > maxRetainedCount)) {
        iterator.remove();
        entriesByDirectory.remove(layer.directory);
        releaseBase(layer);
        removed.add(layer);
      }
    }
    return removed;
  }

  private synchronized Optional<InodeEvents> openEvents() {
    if (!hasOpenedEvents) {
      events = InodeEvents.tryOpen(directory);
    }
    hasOpenedEvents = true;
    return events;
  }

  private synchronized Optional<InodeEvents> openChangeEvents() {
    if (!hasOpenedChangeEvents) {
      changeEvents = InodeEvents.tryOpen(directory);
    }
    hasOpenedChangeEvents = true;
    return changeEvents;
  }

  @Override
  public synchronized void close() {
    changeEvents.ifPresent(InodeEvents::close);
    events.ifPresent(InodeEvents::close);
  }
}
