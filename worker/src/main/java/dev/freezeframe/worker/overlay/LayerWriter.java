package dev.freezeframe.worker.overlay;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.linux.InodeEvents;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Creates read-only layers. Thread-safe.
 *
 * <p>Each layer has its own copy of each file, verified while it is written. A file that shared its
 * inode with the store or with another layer would show a wrong link count to tasks.
 */
final class LayerWriter {
  /** Half of the carrier threads. With all of them, the worker would stop serving its blobs. */
  static final int MAX_COPY_THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final int MIN_FILES_PER_THREAD = 8;

  /** The digests of all files would take 40 MB for each version of a large source tree. */
  private static final long MIN_LARGE_FILE_BYTES = 64 << 10;

  /**
   * A layer with less in files that can be deferred is fetched at once. That takes a fraction of a
   * second, while placeholders slow every observed call and can cost a rerun.
   */
  private static final long MIN_DEFERRED_BYTES = 32 << 20;

  private final BlobStore store;
  private final BlobFetcher fetcher;
  private final PackExtractor extractor;
  private final Supplier<Optional<InodeEvents>> events;

  /** {@code events} provides the group that watches placeholders, without which there are none. */
  LayerWriter(BlobStore store, BlobFetcher fetcher, Supplier<Optional<InodeEvents>> events) {
    this.events = events;
    this.store = store;
    this.fetcher = fetcher;
    this.extractor = new PackExtractor(store);
  }

  /**
   * Creates {@code directory}, and {@code whiteoutDirectory} if the layer deletes anything, and
   * {@code modeDirectory} if it has {@link RestrictedDirectories}.
   */
  Layer writeLayer(
      Path directory,
      Path whiteoutDirectory,
      Path modeDirectory,
      LayerLayout layout,
      LayerContent content)
      throws IOException, InterruptedException {
    layout.createRoots(directory);
    NetChanges changes = combineChanges(layout, content);
    List<Path> directories = new ArrayList<>(List.of(directory));
    if (!changes.listDeletedPaths().isEmpty()) {
      writeWhiteouts(directory, whiteoutDirectory, changes.listDeletedPaths());
      directories.add(whiteoutDirectory);
    }
    List<RemoteTree> trees = changes.listEntries();
    LayerEntries entries = new LayerEntries();
    List<RemoteTree> deferredFiles = new ArrayList<>();
    try (Reservation reservation = store.createReservation()) {
      reservation.readBlobs(
          () -> {
            deferredFiles.addAll(fetchEntries(trees, entries, reservation));
            writeEntries(
                directory,
                entries,
                deferredFiles.stream()
                    .map(file -> file.entry().getPath())
                    .collect(Collectors.toSet()));
          });
    }
    List<Placeholders> placeholders =
        deferredFiles.isEmpty()
            ? List.of()
            : List.of(new Placeholders(directory, store, fetcher, events.get().orElseThrow()));
    for (Placeholders files : placeholders) {
      try {
        files.addFiles(deferredFiles);
      } catch (IOException | InterruptedException e) {
        files.stopWatching();
        throw e;
      }
    }
    Map<Path, Integer> restrictedModes =
        RestrictedDirectories.moveModes(
            directory, modeDirectory, entries.getDirectoriesAndSymbolicLinks());
    List<Path> mountedDirectories = new ArrayList<>(directories);
    if (!restrictedModes.isEmpty()) {
      mountedDirectories.addFirst(modeDirectory);
    }
    return new Layer(
        directories,
        mountedDirectories,
        restrictedModes,
        entries.listHardLinks(),
        entries.getNewestTimeNanos(),
        listLargeFileDigests(directory, entries),
        entries.listLinkNames(),
        placeholders);
  }

  /**
   * Returns the content of a layer that shows the trees of {@code content} above {@code baseRoots},
   * if it is small.
   */
  Optional<LayerContent> findDelta(List<FileEntry> baseRoots, LayerContent content)
      throws InterruptedException {
    InputHandle first = content.getInputs(0);
    List<WorkerAddress> holders = first.getHoldersList().stream().map(content::getWorkers).toList();
    try (Reservation reservation = store.createReservation()) {
      TreeDelta delta =
          new TreeDelta(
              directory -> FileTrees.listChildren(directory, store),
              directory -> {
                if (!directory.hasInlineContent()) {
                  fetcher.fetchBlobs(Map.of(directory.getDirectory(), holders), reservation);
                }
                return FileTrees.listChildren(directory, store);
              });
      return delta
          .findChanges(
              baseRoots, content.getInputsList().stream().map(InputHandle::getEntry).toList())
          .map(
              changes ->
                  content.toBuilder()
                      .clearInputs()
                      .addAllInputs(
                          changes.stream()
                              .map(change -> first.toBuilder().setEntry(change).build())
                              .toList())
                      .build());
    } catch (IOException _) {
      // The store may have evicted a listing of the base. Any other failure recurs in the full
      // layer.
      return Optional.empty();
    }
  }

  /**
   * Adds {@code trees} to {@code entries}, and returns the files that it leaves to {@link
   * Placeholders}.
   */
  private List<RemoteTree> fetchEntries(
      List<RemoteTree> trees, LayerEntries entries, Reservation reservation)
      throws IOException, InterruptedException {
    fetcher.fetchListings(trees, Long.MAX_VALUE, reservation);
    List<RemoteTree> files = new ArrayList<>();
    for (RemoteTree tree : trees) {
      entries.addTree(tree.entry(), store);
      for (FileEntry file : entries.getFiles().subList(files.size(), entries.getFiles().size())) {
        files.add(new RemoteTree(file, tree.holders()));
      }
    }
    // Of several entries with one path, any may be written last.
    Map<String, Long> entryCounts =
        Stream.concat(
                entries.getFiles().stream(),
                entries.getLinkedFiles().stream().flatMap(List::stream))
            .collect(Collectors.groupingBy(FileEntry::getPath, Collectors.counting()));
    Predicate<RemoteTree> canDefer =
        file ->
            Placeholders.canDefer(file.entry())
                && entryCounts.getOrDefault(file.entry().getPath(), 0L) == 1;
    boolean defersFiles =
        files.stream()
                    .filter(canDefer)
                    .mapToLong(file -> file.entry().getFile().getSizeBytes())
                    .sum()
                >= MIN_DEFERRED_BYTES
            && events.get().isPresent();
    Map<Boolean, List<RemoteTree>> filesByDeferral =
        files.stream()
            .collect(Collectors.partitioningBy(file -> defersFiles && canDefer.test(file)));
    fetcher.fetchTrees(requireNonNull(filesByDeferral.get(false)), reservation);
    return requireNonNull(filesByDeferral.get(true));
  }

  private static Map<Path, Digest> listLargeFileDigests(Path layer, LayerEntries entries) {
    Map<Path, Digest> digests = new HashMap<>();
    for (FileEntry file : entries.getFiles()) {
      if (file.getFile().getSizeBytes() >= MIN_LARGE_FILE_BYTES) {
        digests.put(layer.resolve(file.getPath()), file.getFile());
      }
    }
    return digests;
  }

  /**
   * The whiteouts are mounted beneath the layer's entries, so a directory that was deleted and
   * created again needs no marker. Their parents are in both parts, because an overlay lists the
   * whiteouts of a directory that it does not merge with another.
   */
  private static void writeWhiteouts(Path directory, Path whiteoutDirectory, List<String> paths)
      throws IOException {
    TreeWriter entryWriter = new TreeWriter(directory);
    TreeWriter whiteoutWriter = new TreeWriter(Files.createDirectory(whiteoutDirectory));
    for (String path : paths) {
      entryWriter.createParents(path);
      OverlayMarkers.createWhiteout(whiteoutWriter.createParents(path));
    }
  }

  private void writeEntries(Path layer, LayerEntries entries, Set<String> deferredPaths)
      throws IOException, InterruptedException {
    TreeWriter writer = new TreeWriter(layer);
    List<FileEntry> unpackedFiles = new ArrayList<>();
    List<FileEntry> packedFiles = new ArrayList<>();
    for (FileEntry file : entries.getFiles()) {
      if (file.hasPacked()) {
        packedFiles.add(file);
      } else if (deferredPaths.contains(file.getPath())) {
        Placeholders.createFile(layer, writer, file);
      } else {
        writer.createParents(file.getPath());
        unpackedFiles.add(file);
      }
    }
    writeFilesInParallel(layer, unpackedFiles);
    // The parallel threads create most directories of a source tree.
    ParallelTasks.runUntilFailure(
        PackExtractor.groupFiles(packedFiles),
        MAX_COPY_THREADS,
        files -> extractor.extractFiles(layer, files));
    for (List<FileEntry> names : entries.getLinkedFiles()) {
      for (FileEntry name : names.subList(1, names.size())) {
        Files.createLink(
            writer.clearPath(name.getPath()), layer.resolve(names.getFirst().getPath()));
      }
    }
    // Children first, since they change the time of their directory and need it to be writable.
    for (FileEntry entry : entries.getDirectoriesAndSymbolicLinks().reversed()) {
      writer.writeEntry(entry, store);
      FileMetadata.applyModifiedTime(entry, layer.resolve(entry.getPath()));
      FileMetadata.applyMode(entry, layer.resolve(entry.getPath()));
    }
  }

  /** Gives each entry its path in the layer. */
  private static NetChanges combineChanges(LayerLayout layout, LayerContent content)
      throws InvalidTreeException {
    NetChanges changes = new NetChanges();
    for (InputHandle input : content.getInputsList()) {
      FileEntry entry = input.getEntry();
      Path path =
          layout
              .findLayerPath(entry.getPath())
              .orElseThrow(
                  () ->
                      new InvalidTreeException(
                          "input \""
                              + entry.getPath()
                              + "\" is outside the source and build directories"));
      changes.addChange(
          new RemoteTree(
              entry.toBuilder().setPath(path.toString()).build(),
              input.getHoldersList().stream().map(content::getWorkers).toList()));
    }
    return changes;
  }

  /** Each thread gets one range, because the kernel serializes the changes to a directory. */
  private void writeFilesInParallel(Path layer, List<FileEntry> files)
      throws IOException, InterruptedException {
    int filesPerThread =
        Math.max(MIN_FILES_PER_THREAD, Math.ceilDiv(files.size(), MAX_COPY_THREADS));
    ParallelTasks.runUntilFailure(
        files.stream().gather(Gatherers.windowFixed(filesPerThread)).toList(),
        MAX_COPY_THREADS,
        batch -> {
          TreeWriter writer = new TreeWriter(layer);
          for (FileEntry file : batch) {
            writer.writeEntry(file, store);
            FileMetadata.applyModifiedTime(file, writer.createParents(file.getPath()));
          }
        });
  }
}
