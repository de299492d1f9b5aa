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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The read-only layers that a worker's attempts share. Thread-safe. */
public final class LayerCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(LayerCache.class);
  private static final int MAX_UNUSED_LAYERS = 64;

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
    volatile @Nullable Layer complete;

    /** Not empty if the layer is a full copy of these source directories, without hard links. */
    volatile List<FileEntry> roots = List.of();

    /** The full copy beneath this layer, to which it holds a reference. */
    @Nullable CacheEntry base;

    int referenceCount;
    long releaseTimeNanos;

    CacheEntry(Path directory) {
      this.directory = directory;
    }

    Path getWhiteoutDirectory() {
      return directory.resolveSibling(directory.getFileName() + "w");
    }

    Path getModeDirectory() {
      return directory.resolveSibling(directory.getFileName() + "m");
    }

    void deleteFiles() throws IOException {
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

  private long lastLayerNumber;
  private boolean evictionScheduled;

  /** Deletes the layers of the previous incarnation, which were never synced to disk. */
  public LayerCache(Path directory, BlobStore store, BlobFetcher fetcher) throws IOException {
    LocalFiles.deleteRecursively(directory);
    this.directory = Files.createDirectories(directory);
    this.store = store;
    this.writer = new LayerWriter(store, fetcher);
  }

  /** The layer stays unchanged until {@link #releaseLayer}. */
  public Layer acquireLayer(ByteString key, LayerLayout layout, ContentSource source)
      throws IOException, InterruptedException {
    CacheEntry layer = addReference(key);
    try {
      Layer complete = layer.complete;
      return complete != null ? complete : completeLayer(layer, layout, source);
    } catch (IOException | InterruptedException | RuntimeException e) {
      releaseLayer(key);
      throw e;
    }
  }

  /** Creates a layer that no attempt uses yet, unless disk space is low. */
  public void prefetchLayer(LayerPrefetch request) throws IOException, InterruptedException {
    if (!isLowOnSpace()) {
      acquireLayer(request.getKey(), new LayerLayout(request.getWorkspace()), request::getContent);
      releaseLayer(request.getKey());
    }
  }

  public synchronized void releaseLayer(ByteString key) {
    CacheEntry layer = requireNonNull(layers.get(key));
    layer.referenceCount--;
    layer.releaseTimeNanos = System.nanoTime();
    layers.putLast(key, layer);
    scheduleEviction();
  }

  private synchronized CacheEntry addReference(ByteString key) {
    CacheEntry layer =
        layers.computeIfAbsent(
            key, _ -> new CacheEntry(directory.resolve(Long.toString(++lastLayerNumber))));
    layer.referenceCount++;
    return layer;
  }

  private Layer completeLayer(CacheEntry layer, LayerLayout layout, ContentSource source)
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
        layer.complete = complete;
      }
      return complete;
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
      if (base.complete != null && listPaths(base.roots).equals(listPaths(roots))) {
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

  private void deleteUnusedLayers() {
    try {
      for (CacheEntry layer : removeUnusedLayers(isLowOnSpace() ? 0 : MAX_UNUSED_LAYERS)) {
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
        releaseBase(layer);
        removed.add(layer);
      }
    }
    return removed;
  }
}
