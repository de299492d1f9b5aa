package dev.freezeframe.worker.overlay;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.InvalidTreeException;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;

/**
 * Creates read-only layers. Thread-safe.
 *
 * <p>A blob is copied once for each path and modification time, and layers hold hard links to that
 * copy. Linking the blob itself would give equal files one inode, which {@code cp} and {@code tar}
 * notice, and would let later damage to the store reach tasks unverified.
 */
final class LayerWriter {
  /** Half of the carrier threads. With all of them, the worker would stop serving its blobs. */
  private static final int MAX_COPY_THREADS =
      Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final int MIN_FILES_PER_THREAD = 8;

  /** The digests of all files would take 40 MB for each version of a large source tree. */
  private static final long MIN_LARGE_FILE_BYTES = 64 << 10;

  private final Path copyDirectory;
  private final BlobStore store;
  private final BlobFetcher fetcher;
  private final PackExtractor extractor;

  LayerWriter(Path copyDirectory, BlobStore store, BlobFetcher fetcher) throws IOException {
    this.copyDirectory = Files.createDirectories(copyDirectory);
    this.store = store;
    this.fetcher = fetcher;
    this.extractor = new PackExtractor(store);
  }

  /** Creates {@code directory}, and {@code whiteoutDirectory} if the layer deletes anything. */
  Layer writeLayer(Path directory, Path whiteoutDirectory, LayerLayout layout, LayerContent content)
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
    try (Reservation reservation = store.createReservation()) {
      reservation.readBlobs(
          () -> {
            fetcher.fetchTrees(trees, reservation);
            for (RemoteTree tree : trees) {
              entries.addTree(tree.entry(), store);
            }
            writeEntries(directory, entries);
          });
    }
    return new Layer(
        directories,
        entries.listHardLinks(),
        entries.getNewestTimeNanos(),
        listLargeFileDigests(directory, entries),
        entries.listLinkNames());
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

  private void writeEntries(Path layer, LayerEntries entries)
      throws IOException, InterruptedException {
    TreeWriter writer = new TreeWriter(layer);
    List<FileEntry> unpackedFiles = new ArrayList<>();
    List<FileEntry> packedFiles = new ArrayList<>();
    for (FileEntry file : entries.getFiles()) {
      if (file.hasPacked()) {
        packedFiles.add(file);
      } else {
        writer.createParents(file.getPath());
        unpackedFiles.add(file);
      }
    }
    writeFilesInParallel(layer, unpackedFiles);
    // The parallel threads create most directories of a source tree.
    extractPacks(layer, PackExtractor.groupFiles(packedFiles));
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

  private void extractPacks(Path layer, List<List<FileEntry>> packs)
      throws IOException, InterruptedException {
    if (!packs.isEmpty()) {
      Queue<ByteString> keys = new ConcurrentLinkedQueue<>();
      ParallelTasks.runUntilFailure(
          packs, MAX_COPY_THREADS, files -> keys.add(extractor.extractFiles(layer, files)));
      extractor.recordCompleteLayer(layer, keys);
    }
  }

  /** Deletes the copies to which no layer has a link. */
  void deleteUnusedCopies() throws IOException {
    extractor.forgetDeletedLayers();
    try (DirectoryStream<Path> copies = Files.newDirectoryStream(copyDirectory)) {
      for (Path copy : copies) {
        if (Files.getAttribute(copy, "unix:nlink").equals(1)) {
          Files.delete(copy);
        }
      }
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
            writeFile(file, writer);
          }
        });
  }

  private void writeFile(FileEntry entry, TreeWriter writer) throws IOException {
    if (entry.hasInlineContent() || !entry.hasModifiedTimeNs() || entry.getHardLinkId() != 0) {
      writer.writeEntry(entry, store);
      FileMetadata.applyModifiedTime(entry, writer.createParents(entry.getPath()));
      return;
    }
    Path file = writer.createParents(entry.getPath());
    Path copy = copyDirectory.resolve(Digests.toHex(Digests.computeDigest(entry.toByteString())));
    if (Files.exists(copy) && tryLink(file, copy)) {
      return;
    }
    writer.writeEntry(entry, store);
    FileMetadata.applyModifiedTime(entry, file);
    tryLink(copy, file);
  }

  /**
   * Fails if {@code link} exists, {@code existing} has been deleted, or the inode has too many
   * links.
   */
  static boolean tryLink(Path link, Path existing) throws IOException {
    try {
      Files.createLink(link, existing);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }
}
