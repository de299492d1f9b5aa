package dev.freezeframe.worker.overlay;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.ParallelTasks;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.SparseFile;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.LayerContent;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.worker.linux.InodeEvents;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/**
 * The large files of one layer whose content has not been fetched yet. Each is a hole with the
 * right size, mode and time, which should be filled before any call reaches it. The kernel reports
 * every read that comes earlier, so none goes {@linkplain #countEarlyReads unnoticed}. Thread-safe.
 */
public final class Placeholders {
  private static final int WATCHED_EVENTS = InodeEvents.OPENED | InodeEvents.READ;

  /** The gdb of a backtrace reads these, and its calls are not observed. */
  private static final List<String> DEBUG_FILE_SUFFIXES = List.of(".dbg", ".debug", ".dwo", ".dwp");

  private static final int OWNER_READ_WRITE_BITS = 0600;

  /** One file. Its entry has the path relative to the layer. */
  public static final class Placeholder {
    private final RemoteTree source;
    private final long inode;
    private final ReentrantLock lock = new ReentrantLock();

    private volatile OptionalLong inodeId = OptionalLong.empty();

    /** Whether a failed write or another process may have left other bytes than zeros. */
    private volatile boolean isDirty;

    /** Whether the events that are being delivered can be those of the worker's own write. */
    private volatile boolean isBeingFilled;

    private Placeholder(RemoteTree source, long inode) {
      this.source = source;
      this.inode = inode;
    }
  }

  private final Path directory;
  private final BlobStore store;
  private final BlobFetcher fetcher;
  private final InodeEvents events;
  private final AtomicLong earlyReadCount = new AtomicLong();
  private final Map<Long, Placeholder> filesByInode = new ConcurrentHashMap<>();
  private final NavigableMap<String, Placeholder> filesByPath = new ConcurrentSkipListMap<>();

  /** The last names of all files that have been placeholders. */
  private final Set<String> fileNames = ConcurrentHashMap.newKeySet();

  Placeholders(Path directory, BlobStore store, BlobFetcher fetcher, InodeEvents events) {
    this.directory = directory;
    this.store = store;
    this.fetcher = fetcher;
    this.events = events;
  }

  /** A file with several names is excluded, because the worker copies it for some tasks. */
  static boolean canDefer(FileEntry file) {
    return !BlobStore.isSmall(file.getFile().getSizeBytes())
        && !file.hasPacked()
        && !file.hasInlineContent()
        && file.getHardLinkId() == 0
        && DEBUG_FILE_SUFFIXES.stream().noneMatch(file.getPath()::endsWith)
        && (!file.hasMode() || (file.getMode() & OWNER_READ_WRITE_BITS) == OWNER_READ_WRITE_BITS);
  }

  static void createFile(Path layer, TreeWriter writer, FileEntry entry) throws IOException {
    writer.createFile(entry).close();
    Path path = layer.resolve(entry.getPath());
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(entry.getFile().getSizeBytes());
    }
    FileMetadata.applyModifiedTime(entry, path);
  }

  /**
   * Registers the results of {@link #createFile} in the complete layer. One that cannot be watched
   * is filled at once.
   */
  void addFiles(List<RemoteTree> sources) throws IOException, InterruptedException {
    Path realDirectory = directory.toRealPath();
    List<Placeholder> unwatched = new ArrayList<>();
    for (RemoteTree source : sources) {
      String name = source.entry().getPath();
      Path path = directory.resolve(name);
      // A later entry of the layer can have replaced the file or a directory above it.
      if (Files.isRegularFile(path, NOFOLLOW_LINKS)
          && path.toRealPath().equals(realDirectory.resolve(name))) {
        var file = new Placeholder(source, FileStatus.readStatus(path).inode());
        filesByInode.put(file.inode, file);
        filesByPath.put(name, file);
        fileNames.add(path.getFileName().toString());
        if (!tryWatchFile(file, path)) {
          unwatched.add(file);
        }
      }
    }
    if (!unwatched.isEmpty()) {
      fillFiles(unwatched, Optional.empty());
    }
  }

  private boolean tryWatchFile(Placeholder file, Path path) {
    try {
      file.inodeId =
          OptionalLong.of(
              events.watchInode(
                  path,
                  WATCHED_EVENTS,
                  (mask, isOwnProcess) -> {
                    // An open suffices: a mapping, or the copy-up of a hole, reports no read.
                    if (!isOwnProcess || !file.isBeingFilled || (mask & InodeEvents.READ) != 0) {
                      file.isDirty = true;
                      earlyReadCount.incrementAndGet();
                    }
                  }));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns a number that rises whenever any process may have read the zeros of a placeholder. */
  public long countEarlyReads() {
    events.deliverEvents();
    return earlyReadCount.get();
  }

  Path getDirectory() {
    return directory;
  }

  /** Precedes the deletion of the layer. */
  void stopWatching() {
    filesByInode.values().forEach(file -> file.inodeId.ifPresent(events::removeListener));
  }

  public boolean mayHaveName(String name) {
    return fileNames.contains(name);
  }

  public boolean isEmpty() {
    return filesByInode.isEmpty();
  }

  /** An overlay shows the inode number of a lower file, since all layers are on one file system. */
  public List<Placeholder> findFile(long inode, long sizeBytes) {
    Placeholder file = filesByInode.get(inode);
    return file != null && file.source.entry().getFile().getSizeBytes() == sizeBytes
        ? List.of(file)
        : List.of();
  }

  /** Returns the files at and below {@code path}, which is relative to the layer. */
  public List<Placeholder> listTree(Path path) {
    String name = path.toString();
    // '0' follows '/', so this range is everything below the path.
    return Stream.concat(
            Stream.ofNullable(filesByPath.get(name)),
            filesByPath.subMap(name + "/", name + "0").values().stream())
        .toList();
  }

  /** Omits those of {@code files} that a higher one of {@code layers} replaces or deletes. */
  public List<Placeholder> selectVisibleFiles(List<Placeholder> files, List<Layer> layers)
      throws IOException {
    var merged = new MergedDirectory(Layer.listDirectories(layers));
    List<Placeholder> visible = new ArrayList<>();
    for (Placeholder file : files) {
      Path path = Path.of(file.source.entry().getPath());
      if (merged.findDescendant(path).equals(Optional.of(directory.resolve(path)))) {
        visible.add(file);
      }
    }
    return visible;
  }

  public List<Placeholder> listFiles() {
    return List.copyOf(filesByPath.values());
  }

  /** Returns the digests that the files will have, by absolute path. */
  Map<Path, Digest> listDigests() {
    Map<Path, Digest> digests = new HashMap<>();
    filesByPath.forEach(
        (name, file) -> digests.put(directory.resolve(name), file.source.entry().getFile()));
    return digests;
  }

  /**
   * Fetches and writes {@code files}.
   *
   * @param currentContent the leader's present description of the layer, if the holders at its
   *     creation have failed
   */
  public void fillFiles(List<Placeholder> files, Optional<LayerContent> currentContent)
      throws IOException, InterruptedException {
    Map<Digest, List<WorkerAddress>> holdersByBlob = new LinkedHashMap<>();
    files.forEach(file -> holdersByBlob.put(file.source.entry().getFile(), file.source.holders()));
    currentContent.ifPresent(content -> replaceHolders(holdersByBlob, content));
    try (Reservation reservation = store.createReservation()) {
      reservation.readBlobs(
          () -> {
            fetcher.fetchBlobs(holdersByBlob, reservation);
            ParallelTasks.runUntilFailure(files, LayerWriter.MAX_COPY_THREADS, this::writeFile);
          });
    }
  }

  /** A file that is no input by itself is in one of the directories. */
  private static void replaceHolders(
      Map<Digest, List<WorkerAddress>> holdersByBlob, LayerContent content) {
    Map<Digest, List<WorkerAddress>> fileHolders = new HashMap<>();
    Set<WorkerAddress> directoryHolders = new LinkedHashSet<>();
    for (InputHandle input : content.getInputsList()) {
      List<WorkerAddress> holders =
          input.getHoldersList().stream().map(content::getWorkers).toList();
      if (input.getEntry().hasFile()) {
        fileHolders.put(input.getEntry().getFile(), holders);
      } else if (input.getEntry().getDirectory().getSizeBytes() > 0) {
        directoryHolders.addAll(holders);
      }
    }
    holdersByBlob.replaceAll(
        (digest, _) -> fileHolders.getOrDefault(digest, List.copyOf(directoryHolders)));
  }

  private void writeFile(Placeholder file) throws IOException {
    FileEntry entry = file.source.entry();
    Path path = directory.resolve(entry.getPath());
    file.lock.lock();
    try {
      if (!filesByInode.containsKey(file.inode)) {
        return;
      }
      events.deliverEvents();
      file.isBeingFilled = true;
      FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE, NOFOLLOW_LINKS);
      try (OutputStream output =
          file.isDirty ? Channels.newOutputStream(channel) : new SparseFile(channel)) {
        file.isDirty = true;
        // Damage may have extended the file, which the layer's fingerprint does not yet cover.
        channel.truncate(entry.getFile().getSizeBytes());
        store.copyBlob(entry.getFile(), output);
      }
      FileMetadata.applyModifiedTime(entry, path);
      if (file.inodeId.isPresent()) {
        events.removeMark(path, WATCHED_EVENTS);
        events.deliverEvents();
        events.removeListener(file.inodeId.getAsLong());
      }
      filesByPath.remove(entry.getPath());
      filesByInode.remove(file.inode);
    } finally {
      events.deliverEvents();
      file.isBeingFilled = false;
      file.lock.unlock();
    }
  }
}
