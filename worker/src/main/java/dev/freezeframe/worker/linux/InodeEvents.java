package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fanotify group that watches single inodes, through whatever name or mount they are reached.
 * Unlike inotify watches, its marks do not count against a limit that tasks need. Thread-safe.
 */
public final class InodeEvents implements AutoCloseable {
  /** {@code FAN_OPEN}. */
  public static final int OPENED = 0x20;

  /** {@code FAN_ACCESS}. */
  public static final int READ = 0x1;

  /**
   * {@code FAN_MODIFY | FAN_ATTRIB | FAN_CLOSE_WRITE}. A new or deleted name changes the link
   * count, and the end of a writable mapping closes its file.
   */
  public static final int CHANGED = 0xe;

  /** {@code FAN_MOVED_FROM | FAN_MOVED_TO | FAN_CREATE | FAN_DELETE}, of a directory. */
  public static final int ENTRIES_CHANGED = 0x3c0;

  /** {@code FAN_MOVE_SELF}. */
  public static final int MOVED = 0x800;

  /** {@code FAN_ONDIR}, which the mask of a directory must include. */
  public static final int ON_DIRECTORY = 0x40000000;

  private static final Logger LOGGER = LoggerFactory.getLogger(InodeEvents.class);

  /** {@code FAN_CLOEXEC | FAN_NONBLOCK | FAN_REPORT_FID}. */
  private static final int GROUP_FLAGS = 0x203;

  private static final int FAN_UNLIMITED_QUEUE = 0x10;
  private static final int FAN_MARK_ADD = 1;
  private static final int FAN_MARK_REMOVE = 2;
  private static final int FAN_MARK_DONT_FOLLOW = 4;
  private static final int FAN_Q_OVERFLOW = 0x4000;
  private static final int AT_HANDLE_FID = 0x200;

  // struct fanotify_event_metadata, which starts with its length, and one fanotify_event_info_fid.
  private static final int MASK_OFFSET = 8;
  private static final int PID_OFFSET = 20;
  private static final int HANDLE_OFFSET = 36;

  // struct file_handle, which starts with the length of what follows its header.
  private static final int HANDLE_HEADER_BYTES = 8;
  private static final int MAX_HANDLE_BYTES = 128;

  private static final int BUFFER_BYTES = 64 * 1024;
  private static final int MAX_EVENT_BYTES = HANDLE_OFFSET + HANDLE_HEADER_BYTES + MAX_HANDLE_BYTES;

  /** The kernel merges the queued events of an inode, so a loop of writes causes few. */
  private static final long READ_INTERVAL_NANOS = 1_000_000;

  /** A watch takes about 150 bytes of the heap. */
  private static final long MAX_WATCH_COUNT = Runtime.getRuntime().maxMemory() / 1024;

  private static final long OWN_PID = ProcessHandle.current().pid();

  /** Receives the events of an inode, on any thread. Must not block. */
  public interface Listener {
    /** If events have been lost, {@code mask} has all bits and {@code isOwnProcess} is false. */
    void onEvent(int mask, boolean isOwnProcess);
  }

  private final Descriptor group;
  private final EventLoop loop;
  private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES, Long.BYTES);
  private final Map<Long, Listener> listenersByInodeId = new ConcurrentHashMap<>();

  private InodeEvents(Descriptor group) throws ErrnoException {
    this.group = group;
    this.loop = new EventLoop("inode-events", /* favored= */ false);
  }

  /** Returns nothing unless the kernel reports the change of a new file in {@code directory}. */
  public static Optional<InodeEvents> tryOpen(Path directory) {
    // Earlier kernels do not report every access through an overlay, which any task can mount.
    if (!KernelVersion.isAtLeast("6.5")) {
      return Optional.empty();
    }
    long number = SystemCall.FANOTIFY_INIT.tryInvoke(GROUP_FLAGS | FAN_UNLIMITED_QUEUE);
    Descriptor group = new Descriptor(-1);
    InodeEvents events = null;
    try {
      group = new Descriptor(number >= 0 ? number : SystemCall.FANOTIFY_INIT.invoke(GROUP_FLAGS));
      events = new InodeEvents(group);
      events.checkDelivery(directory);
      // Without root the queue has 16,384 events, fewer than the deletion of one tree can cause.
      events.loop.watchReadable(group, events::drainQueue);
      return Optional.of(events);
    } catch (IOException e) {
      LOGGER.warn("Cannot use fanotify in {}: {}", directory, e.getMessage());
      Optional.ofNullable(events).ifPresent(InodeEvents::close);
      group.close();
      return Optional.empty();
    }
  }

  private void drainQueue() {
    deliverEvents();
    LockSupport.parkNanos(READ_INTERVAL_NANOS);
  }

  private void checkDelivery(Path directory) throws IOException {
    Path file = Files.createTempFile(directory, "probe", "");
    try {
      var isDelivered = new AtomicBoolean();
      long inodeId = watchInode(file, CHANGED, (_, _) -> isDelivered.set(true));
      Files.setLastModifiedTime(file, FileTime.fromMillis(0));
      deliverEvents();
      removeListener(inodeId);
      if (!isDelivered.get()) {
        throw new IOException("the change of " + file + " was not reported");
      }
    } finally {
      Files.delete(file);
    }
  }

  /**
   * Watches the inode at {@code path} until it is deleted, and returns its {@linkplain #readInodeId
   * ID}. The mark keeps the inode in the kernel's memory.
   */
  public long watchInode(Path path, int mask, Listener listener) throws IOException {
    if (listenersByInodeId.size() >= MAX_WATCH_COUNT) {
      throw new IOException("the heap permits only " + MAX_WATCH_COUNT + " watched files");
    }
    long inodeId = readInodeId(path);
    listenersByInodeId.put(inodeId, listener);
    try {
      changeMark(FAN_MARK_ADD, path, mask);
    } catch (ErrnoException e) {
      removeListener(inodeId);
      throw e;
    }
    return inodeId;
  }

  /** Ends the events in {@code mask}. Those that have been queued are still delivered. */
  public void removeMark(Path path, int mask) throws ErrnoException {
    changeMark(FAN_MARK_REMOVE, path, mask);
  }

  private void changeMark(int operation, Path path, int mask) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      SystemCall.FANOTIFY_MARK.invoke(
          group.getNumber(),
          operation | FAN_MARK_DONT_FOLLOW,
          mask,
          Descriptor.AT_FDCWD,
          arena.allocateFrom(path.toString(), UTF_8).address());
    }
  }

  /** The mark stays until the inode is deleted. */
  public void removeListener(long inodeId) {
    listenersByInodeId.remove(inodeId);
  }

  /** Hashes the file handle, which differs from that of an earlier inode with the same number. */
  public long readInodeId(Path path) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment handle = arena.allocate(HANDLE_HEADER_BYTES + MAX_HANDLE_BYTES, Long.BYTES);
      handle.set(JAVA_INT, 0, MAX_HANDLE_BYTES);
      SystemCall.NAME_TO_HANDLE_AT.invoke(
          Descriptor.AT_FDCWD,
          arena.allocateFrom(path.toString(), UTF_8).address(),
          handle.address(),
          arena.allocate(JAVA_LONG).address(),
          AT_HANDLE_FID);
      return hashHandle(handle);
    }
  }

  private static long hashHandle(MemorySegment handle) {
    return Digests.computeId(
        ByteString.copyFrom(
            handle.asSlice(0, HANDLE_HEADER_BYTES + handle.get(JAVA_INT, 0)).asByteBuffer()));
  }

  /** Returns once the listeners have received every event that precedes this call. */
  public synchronized void deliverEvents() {
    long byteCount = BUFFER_BYTES;
    // A short read has emptied the queue. While a task causes events, EAGAIN may never occur.
    while (byteCount > BUFFER_BYTES - MAX_EVENT_BYTES) {
      byteCount = SystemCall.READ.tryInvoke(group.getNumber(), buffer.address(), BUFFER_BYTES);
      if (byteCount <= 0) {
        if (byteCount != -ErrnoException.EAGAIN) {
          reportLostEvents();
        }
        return;
      }
      for (long offset = 0; offset < byteCount; offset += buffer.get(JAVA_INT, offset)) {
        // The low half of a little-endian mask. An event is aligned to four bytes only.
        int mask = buffer.get(JAVA_INT, offset + MASK_OFFSET);
        if ((mask & FAN_Q_OVERFLOW) != 0 || buffer.get(JAVA_INT, offset) <= HANDLE_OFFSET) {
          reportLostEvents();
          continue;
        }
        Listener listener =
            listenersByInodeId.get(hashHandle(buffer.asSlice(offset + HANDLE_OFFSET)));
        if (listener != null) {
          listener.onEvent(mask, buffer.get(JAVA_INT, offset + PID_OFFSET) == OWN_PID);
        }
      }
    }
  }

  private void reportLostEvents() {
    listenersByInodeId.values().forEach(listener -> listener.onEvent(-1, false));
  }

  @Override
  public void close() {
    loop.close();
    group.close();
  }
}
