package dev.freezeframe.ninja.scan;

import com.google.protobuf.ByteString;
import dev.freezeframe.client.storage.CredentialFilter;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.ninja.state.FileDigests;
import dev.freezeframe.ninja.state.RestrictedOutputs;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;

/**
 * Turns source and build directories into Merkle trees, in parallel and with cached digests. Unlike
 * a {@link TreeScanner} it records modes, times and hard links, stores small files and directories
 * without blobs of their own, and leaves out sockets, FIFOs and devices.
 */
final class RootScanner {
  private static final int MAX_INLINE_DIRECTORY_BYTES = 32 << 10;

  /** An edit uploads the listing of each directory above it again, with all that it contains. */
  private static final int MAX_TOTAL_INLINE_BYTES = 256 << 10;

  /** A smaller directory does not justify a blob. */
  private static final int MIN_SEPARATE_DIRECTORY_BYTES = 2 << 10;

  private static final String STATE_DIRECTORY_NAME = ".freezeframe-ninja";
  private static final int DEFAULT_UMASK = 0022;
  private static final int GROUP_WRITE_BIT = 0020;

  /** {@code children} are sorted by name. */
  private record Node(String name, FileStatus status, List<Node> children, String linkTarget) {}

  private final Set<Path> excludedPaths;
  private final CredentialFilter filter;
  private final ScannedBlobs blobs;
  private final FilePacker packer;
  private final RestrictedOutputs restricted;
  private final Map<Path, Long> hardLinkIds = new HashMap<>();

  /** The unreadable outputs of other build directories, whose modes only their builds change. */
  private final Set<Path> foreignOutputs = ConcurrentHashMap.newKeySet();

  private final Set<Digest> referencedBlobs = ConcurrentHashMap.newKeySet();
  private final Set<Digest> directoryBlobs = ConcurrentHashMap.newKeySet();

  RootScanner(
      FileDigests digests,
      Set<Path> excludedPaths,
      CredentialFilter filter,
      ScannedBlobs blobs,
      FileSnapshots snapshots,
      RestrictedOutputs restricted) {
    this.restricted = restricted;
    this.filter = filter;
    this.excludedPaths = excludedPaths;
    this.blobs = blobs;
    this.packer = new FilePacker(digests, filter, blobs, snapshots);
  }

  static InvalidWorkflowException createReadError(Path file, IOException cause) {
    return new InvalidWorkflowException(
        "cannot upload " + file + " (" + cause + "); --exclude leaves it out");
  }

  FileEntry scanRoot(Path root) throws IOException {
    List<Node> children = listDirectory(root);
    List<FileStatus> files = new ArrayList<>();
    collectFiles(children, files);
    ForkJoinTask<?> hardLinks = ForkJoinTask.adapt(() -> findHardLinks(files)).fork();
    packer.addFiles(files);
    hardLinks.join();
    return finishEntry(
        FileEntry.newBuilder().setDirectory(blobs.addContent(serializeDirectory(children))),
        root.toString());
  }

  /** Returns every blob of the trees that have been scanned. */
  Set<Digest> getReferencedBlobs() {
    return referencedBlobs;
  }

  Set<Digest> getDirectoryBlobs() {
    return directoryBlobs;
  }

  private FileEntry finishEntry(FileEntry.Builder builder, String path) {
    FileEntry entry = builder.setPath(path).build();
    FileTrees.findBlob(entry).ifPresent(referencedBlobs::add);
    if (entry.hasDirectory()) {
      FileTrees.findBlob(entry).ifPresent(directoryBlobs::add);
    }
    return entry;
  }

  private List<Node> listDirectory(Path directory) throws IOException {
    List<Path> files = LocalFiles.listChildren(directory);
    Path stateDirectory = directory.resolve(STATE_DIRECTORY_NAME);
    if (files.contains(stateDirectory) && !excludedPaths.contains(stateDirectory)) {
      foreignOutputs.addAll(RestrictedOutputs.listUnreadableOutputs(stateDirectory));
    }
    List<Node> children = mapInParallel(files, this::readNode);
    children.sort(Comparator.comparing(Node::name));
    return children;
  }

  private Optional<Node> readNode(Path file) {
    // Another build directory may be in use.
    if (excludedPaths.contains(file)
        || foreignOutputs.contains(file)
        || file.endsWith(STATE_DIRECTORY_NAME)) {
      return Optional.empty();
    }
    try {
      FileStatus status = FileStatus.readStatus(file);
      String name = TreeScanner.decodePath(file.getFileName(), file);
      if (status.isRegularFile()) {
        return Optional.of(new Node(name, status, List.of(), ""))
            .filter(_ -> filter.acceptFileName(file));
      }
      if (status.isSymbolicLink() && filter.acceptEntry(file)) {
        String target = TreeScanner.decodePath(Files.readSymbolicLink(file), file);
        return Optional.of(new Node(name, status, List.of(), target));
      }
      return status.isDirectory() && filter.acceptDirectory(file)
          ? Optional.of(new Node(name, status, listDirectory(file), ""))
          : Optional.empty();
    } catch (NoSuchFileException _) {
      // A temporary file has been deleted since its directory was listed.
      return Optional.empty();
    } catch (IOException e) {
      throw createReadError(file, e);
    }
  }

  private static void collectFiles(List<Node> nodes, List<FileStatus> files) {
    for (Node node : nodes) {
      if (node.status().isRegularFile()) {
        files.add(node.status());
      }
      collectFiles(node.children(), files);
    }
  }

  private void findHardLinks(List<FileStatus> files) {
    Map<List<Long>, FileStatus> firstNames = new HashMap<>();
    for (FileStatus file : files) {
      FileStatus first =
          firstNames.putIfAbsent(List.of(file.inode(), file.changeTimeNanos()), file);
      if (first != null) {
        long id =
            FileMetadata.computeHardLinkId(first.path().toString(), first.modifiedTimeNanos());
        hardLinkIds.put(first.path(), id);
        hardLinkIds.put(file.path(), id);
      }
    }
  }

  private ByteString serializeDirectory(List<Node> children) {
    List<FileEntry> entries =
        mapInParallel(
            children, child -> describeNode(child).map(entry -> finishEntry(entry, child.name())));
    long inlineBytes = 0;
    for (FileEntry entry : entries) {
      inlineBytes += entry.getInlineContent().size();
    }
    if (inlineBytes > MAX_TOTAL_INLINE_BYTES) {
      entries.replaceAll(this::separateDirectory);
    }
    return Directory.newBuilder().addAllEntries(entries).build().toByteString();
  }

  private FileEntry separateDirectory(FileEntry entry) {
    if (entry.getInlineContent().size() < MIN_SEPARATE_DIRECTORY_BYTES) {
      return entry;
    }
    blobs.addSource(entry.getDirectory(), (_, output) -> entry.getInlineContent().writeTo(output));
    return finishEntry(entry.toBuilder().clearInlineContent(), entry.getPath());
  }

  private Optional<FileEntry.Builder> describeNode(Node node) {
    FileStatus status = node.status();
    if (status.isRegularFile()) {
      return packer
          .removeEntry(status.path())
          .map(
              entry ->
                  FileMetadata.recordMode(entry, restricted.getMode(status), DEFAULT_UMASK)
                      .setHardLinkId(hardLinkIds.getOrDefault(status.path(), 0L)));
    }
    FileEntry.Builder entry = FileEntry.newBuilder().setModifiedTimeNs(status.modifiedTimeNanos());
    if (status.isSymbolicLink()) {
      return Optional.of(entry.setSymlinkTarget(node.linkTarget()));
    }
    ByteString content = serializeDirectory(node.children());
    if (content.size() <= MAX_INLINE_DIRECTORY_BYTES) {
      entry.setDirectory(Digests.computeDigest(content)).setInlineContent(content);
    } else {
      entry.setDirectory(blobs.addContent(content));
    }
    // Every task that writes below a directory with a mode reports that directory as an output.
    int umask = DEFAULT_UMASK & ~(status.mode() & GROUP_WRITE_BIT);
    return Optional.of(FileMetadata.recordMode(entry, restricted.getMode(status), umask));
  }

  /** Returns the results that are present, in the order of {@code items}. */
  private static <T, R> List<R> mapInParallel(List<T> items, Function<T, Optional<R>> function) {
    List<R> results = new ArrayList<>(items.size());
    // While the pool has a backlog, splitting a directory among threads only costs time.
    if (ForkJoinTask.getSurplusQueuedTaskCount() > 0 || items.size() == 1) {
      items.forEach(item -> function.apply(item).ifPresent(results::add));
    } else {
      items.parallelStream().map(function).toList().forEach(item -> item.ifPresent(results::add));
    }
    return results;
  }
}
