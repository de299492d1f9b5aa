package dev.freezeframe.worker.sandbox;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.worker.linux.EntryEvents;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that a host path on which a sandbox's mounts depend has stopped naming the same file.
 * Linux detaches a mount from every namespace if its mount point is deleted, and moves it if an
 * ancestor is renamed, so the task would see the host's files in place of its own. Thread-safe.
 *
 * <p>Every directory entry that the lookup of such a path uses is checked in two ways:
 *
 * <ul>
 *   <li>inotify reports a change at once, also one that is undone later.
 *   <li>At the end, the entry must have its original inode. Where inotify was not available, the
 *       ctimes of the inode and of its directory must not both have changed, as they do in a rename
 *       and in a replacement that reuses the inode number.
 * </ul>
 */
final class HostPathMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostPathMonitor.class);
  private static final Path ROOT = Path.of("/");

  /** The limit of the kernel, which ends a cycle of symbolic links. */
  static final int MAX_LINK_DEPTH = 40;

  /** A directory entry as it was before the sandbox's setup. */
  private record Snapshot(
      FileStatus directory, FileStatus file, Optional<EntryEvents.Entry> watchedEntry) {}

  private final EventLoop loop;
  private final Optional<EntryEvents> events;

  /** Guarded by this monitor, which is never held during a file system operation. */
  private final Map<EntryEvents.Entry, Map<Watch, Path>> watchesByEntry = new HashMap<>();

  private final AtomicInteger overflowCount = new AtomicInteger();

  private final Set<Path> commonPaths;

  /** Guarded by this monitor. Each watch stays registered, which shows whether it is current. */
  private final Map<Path, Watch> watchByCommonPath = new HashMap<>();

  /**
   * @param commonPaths the paths of almost every sandbox, which are looked up again only after a
   *     change. No file system may be mounted on their ancestors later.
   */
  HostPathMonitor(boolean usesInotify, Set<Path> commonPaths) throws ErrnoException {
    this.commonPaths = commonPaths;
    loop = new EventLoop("host-paths", /* favored= */ false);
    events = usesInotify ? tryCreateEvents() : Optional.empty();
    events.ifPresent(
        present ->
            loop.submitAction(() -> loop.watchReadable(present.getDescriptor(), this::readEvents)));
  }

  /** Must precede the mounts on {@code paths}. A path that is missing counts as changed. */
  Watch watchPaths(Collection<Path> paths) {
    // Earlier events concern only earlier sandboxes.
    readEvents();
    var watch = new Watch();
    for (Path path : paths) {
      if (!commonPaths.contains(path)) {
        watch.addPath(path);
      } else if (!tryShareLookup(path, watch)) {
        watch.addPath(path);
        renewCommonWatch(path);
      }
    }
    return watch;
  }

  private synchronized boolean tryShareLookup(Path path, Watch watch) {
    Watch common = watchByCommonPath.get(path);
    if (common == null || common.changedPath.isDone() || !common.hasAllEvents()) {
      return false;
    }
    for (Snapshot snapshot : common.snapshots) {
      watch.registerEntry(snapshot.watchedEntry().orElseThrow(), snapshot.file().path());
    }
    watch.sharedSnapshots.addAll(common.snapshots);
    return true;
  }

  private void renewCommonWatch(Path path) {
    var common = new Watch();
    common.addPath(path);
    synchronized (this) {
      Optional.ofNullable(watchByCommonPath.put(path, common)).ifPresent(Watch::cancel);
    }
  }

  /** The paths of one sandbox. */
  final class Watch {
    private final List<Snapshot> snapshots = new ArrayList<>();

    /** Those of common paths, which are compared only if events have been lost. */
    private final List<Snapshot> sharedSnapshots = new ArrayList<>();

    private final Set<EntryEvents.Entry> watchedEntries = new HashSet<>();
    private final int initialOverflowCount = overflowCount.get();
    private final CompletableFuture<Path> changedPath = new CompletableFuture<>();

    /** Runs {@code listener}, which must not block, as soon as a change is known. */
    void addChangeListener(Runnable listener) {
      var _ = changedPath.thenRun(listener);
    }

    /** Ends the watch, and passes a path that has changed to {@code listener}. Does not block. */
    void finish(Consumer<Optional<Path>> listener) {
      cancel();
      Runnable check = () -> listener.accept(findChangedPath());
      if (overflowCount.get() != initialOverflowCount) {
        snapshots.addAll(sharedSnapshots);
      }
      if (changedPath.isDone() || hasAllEvents()) {
        check.run();
      } else {
        // A network file system may not respond.
        Thread.ofPlatform().name("host-path-check").daemon().start(check);
      }
    }

    void cancel() {
      synchronized (HostPathMonitor.this) {
        readEvents();
        for (EntryEvents.Entry entry : watchedEntries) {
          watchesByEntry.computeIfPresent(
              entry,
              (_, watches) -> {
                watches.remove(this);
                return watches.isEmpty() ? null : watches;
              });
        }
      }
    }

    private boolean hasAllEvents() {
      return snapshots.stream().allMatch(this::hasAllEventsOf);
    }

    private boolean hasAllEventsOf(Snapshot snapshot) {
      return snapshot.watchedEntry().isPresent() && overflowCount.get() == initialOverflowCount;
    }

    private void addPath(Path path) {
      try {
        addLookup(FileStatus.readStatus(ROOT), path, /* linkDepth= */ 0);
      } catch (IOException _) {
        changedPath.complete(path);
      }
    }

    private void registerEntry(EntryEvents.Entry entry, Path path) {
      synchronized (HostPathMonitor.this) {
        watchedEntries.add(entry);
        watchesByEntry.computeIfAbsent(entry, _ -> new HashMap<>()).put(this, path);
      }
    }

    /** Resolves {@code path} from {@code start} as the kernel does, and returns the result. */
    private FileStatus addLookup(FileStatus start, Path path, int linkDepth) throws IOException {
      if (linkDepth > MAX_LINK_DEPTH) {
        throw new IOException("the lookup of " + path + " follows a cycle of links");
      }
      FileStatus current = start;
      for (Path name : path) {
        if (name.toString().equals(".") || name.toString().equals("..")) {
          current = FileStatus.readStatus(current.path().resolve(name).normalize());
          continue;
        }
        FileStatus file = addEntry(current, name);
        if (file.isSymbolicLink()) {
          Path target = Files.readSymbolicLink(file.path());
          file =
              addLookup(
                  target.isAbsolute() ? FileStatus.readStatus(ROOT) : current,
                  target,
                  linkDepth + 1);
        }
        current = file;
      }
      return current;
    }

    /** The status is read last, so that it is either current or followed by an event. */
    private FileStatus addEntry(FileStatus directory, Path name) throws IOException {
      Path path = directory.path().resolve(name);
      OptionalInt watchId =
          events.isPresent()
              ? events.get().tryWatchDirectory(directory.path())
              : OptionalInt.empty();
      Optional<EntryEvents.Entry> entry = Optional.empty();
      if (watchId.isPresent()) {
        entry = Optional.of(new EntryEvents.Entry(watchId.getAsInt(), name.toString()));
        registerEntry(entry.get(), path);
      }
      FileStatus file = FileStatus.readStatus(path);
      snapshots.add(new Snapshot(directory, file, entry));
      return file;
    }

    private Optional<Path> findChangedPath() {
      return changedPath.isDone()
          ? Optional.of(changedPath.join())
          : snapshots.stream()
              .filter(this::hasChanged)
              .findFirst()
              .map(snapshot -> snapshot.file().path());
    }

    private boolean hasChanged(Snapshot snapshot) {
      FileStatus original = snapshot.file();
      try {
        FileStatus current = FileStatus.readStatus(original.path());
        return current.device() != original.device()
            || current.inode() != original.inode()
            || (!hasAllEventsOf(snapshot)
                && current.changeTimeNanos() != original.changeTimeNanos()
                && FileStatus.readStatus(snapshot.directory().path()).changeTimeNanos()
                    != snapshot.directory().changeTimeNanos());
      } catch (IOException _) {
        return true;
      }
    }
  }

  private synchronized void readEvents() {
    if (events.isPresent() && !events.get().readEvents(this::reportChange)) {
      overflowCount.incrementAndGet();
    }
  }

  private void reportChange(EntryEvents.Entry entry) {
    Map.copyOf(watchesByEntry.getOrDefault(entry, Map.of()))
        .forEach((watch, path) -> watch.changedPath.complete(path));
  }

  private static Optional<EntryEvents> tryCreateEvents() {
    try {
      return Optional.of(new EntryEvents());
    } catch (ErrnoException e) {
      LOGGER.warn(
          "A replaced mount point is detected only when its task ends; see fs.inotify.max_user_instances. {}",
          e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    loop.close();
    events.ifPresent(EntryEvents::close);
  }
}
