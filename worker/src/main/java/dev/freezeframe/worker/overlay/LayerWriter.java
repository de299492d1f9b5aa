package dev.freezeframe.worker.overlay;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.files.Digests;
import dev.freezeframe.protocol.files.FileTrees;
import dev.freezeframe.protocol.files.InvalidTreeException;
import dev.freezeframe.protocol.files.TreeWriter;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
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

  void writeLayer(Path layer, LayerLayout layout, LayerContent content)
      throws IOException, InterruptedException {
    layout.createRoots(layer);
    List<RemoteTree> trees = selectLastVersions(layout, content);
    try (Reservation reservation = store.createReservation()) {
      reservation.readBlobs(
          () -> {
            fetcher.fetchTrees(trees, reservation);
            writeTrees(layer, trees);
          });
    }
  }

  private void writeTrees(Path layer, List<RemoteTree> trees)
      throws IOException, InterruptedException {
    TreeWriter writer = new TreeWriter(layer);
    List<FileEntry> files = new ArrayList<>();
    for (RemoteTree tree : trees) {
      writeExceptFiles(tree.entry(), writer, files);
    }
    List<FileEntry> unpackedFiles = new ArrayList<>();
    List<FileEntry> packedFiles = new ArrayList<>();
    for (FileEntry file : files) {
      if (file.hasPacked()) {
        packedFiles.add(file);
      } else {
        writer.createParents(file.getPath());
        unpackedFiles.add(file);
      }
    }
    writeFilesInParallel(layer, unpackedFiles);
    extractPacks(layer, PackExtractor.groupFiles(packedFiles));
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

  /** Omits the files that a later entry replaces, and gives each entry its path in the layer. */
  private static List<RemoteTree> selectLastVersions(LayerLayout layout, LayerContent content)
      throws InvalidTreeException {
    Set<Path> laterPaths = new HashSet<>();
    List<RemoteTree> trees = new ArrayList<>();
    for (InputHandle input : content.getInputsList().reversed()) {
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
      if (laterPaths.add(path)) {
        trees.add(
            new RemoteTree(
                entry.toBuilder().setPath(path.toString()).build(),
                input.getHoldersList().stream().map(content::getWorkers).toList()));
      }
    }
    return trees.reversed();
  }

  /**
   * Writes directories, symbolic links and whiteouts, and adds the regular files to {@code files}.
   */
  private void writeExceptFiles(FileEntry entry, TreeWriter writer, List<FileEntry> files)
      throws IOException {
    if (entry.hasFile()) {
      files.add(entry);
    } else if (entry.getDeleted()) {
      OverlayMarkers.createWhiteout(writer.clearPath(entry.getPath()));
    } else {
      List<FileEntry> children = FileTrees.listChildren(entry, store);
      // Any other directory is created with its first descendant, usually by a parallel thread.
      if (children.isEmpty()) {
        writer.writeEntry(entry, store);
      }
      for (FileEntry child : children) {
        writeExceptFiles(child, writer, files);
      }
    }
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
    if (entry.hasInlineContent() || !entry.hasModifiedTimeNs()) {
      writer.writeEntry(entry, store);
      applyModifiedTime(entry, writer.createParents(entry.getPath()));
      return;
    }
    Path file = writer.createParents(entry.getPath());
    Path copy = copyDirectory.resolve(Digests.toHex(Digests.computeDigest(entry.toByteString())));
    if (Files.exists(copy) && tryLink(file, copy)) {
      return;
    }
    writer.writeEntry(entry, store);
    applyModifiedTime(entry, file);
    tryLink(copy, file);
  }

  static void applyModifiedTime(FileEntry entry, Path file) throws IOException {
    if (entry.hasModifiedTimeNs()) {
      FileTime time = FileTime.from(entry.getModifiedTimeNs(), TimeUnit.NANOSECONDS);
      // Without an access time, the JDK would first read the file's.
      Files.getFileAttributeView(file, BasicFileAttributeView.class).setTimes(time, time, null);
    }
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
