package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * An inotify instance that reports deleted, renamed and replaced directory entries. Unlike with a
 * {@link java.nio.file.WatchService}, a read returns every event that precedes it.
 */
public final class EntryEvents implements AutoCloseable {
  private static final int IN_NONBLOCK = 0x800;
  private static final int IN_MOVED_FROM = 0x40;
  private static final int IN_MOVED_TO = 0x80;
  private static final int IN_DELETE = 0x200;
  private static final int IN_Q_OVERFLOW = 0x4000;

  // The layout of struct inotify_event, which starts with the watch ID.
  private static final int MASK_OFFSET = 4;
  private static final int NAME_LENGTH_OFFSET = 12;
  private static final int NAME_OFFSET = 16;

  private static final int BUFFER_BYTES = 16 * 1024;

  /** The size of {@code struct statfs} in longs. It starts with the type. */
  private static final int FILE_SYSTEM_STATUS_LENGTH = 15;

  /** The file systems that only this kernel changes, so that inotify reports every change. */
  private static final Set<Long> LOCAL_FILE_SYSTEM_TYPES =
      Set.of(
          0x9123683eL, // btrfs
          0xef53L, // ext4
          0xf2f52010L, // f2fs
          0x794c7630L, // overlay
          0x01021994L, // tmpfs
          0x58465342L, // xfs
          0x2fc12fc1L); // zfs

  /** The entry {@code name} of the directory with {@code watchId}. */
  public record Entry(int watchId, String name) {}

  private final Descriptor descriptor;
  private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES, Long.BYTES);
  private final Map<Integer, Boolean> isLocalByWatchId = new ConcurrentHashMap<>();

  public EntryEvents() throws ErrnoException {
    descriptor =
        new Descriptor(SystemCall.INOTIFY_INIT1.invoke(IN_NONBLOCK | Descriptor.O_CLOEXEC));
  }

  /** Is readable while there are events. */
  public Descriptor getDescriptor() {
    return descriptor;
  }

  /**
   * Watches {@code directory} until it is deleted, and returns the same ID for each call. Returns
   * nothing if it is unreadable, on a network file system, or beyond the user's limit. Thread-safe.
   */
  public OptionalInt tryWatchDirectory(Path directory) {
    try (Arena arena = Arena.ofConfined()) {
      long pathAddress = arena.allocateFrom(directory.toString()).address();
      int watchId =
          (int)
              SystemCall.INOTIFY_ADD_WATCH.tryInvoke(
                  descriptor.getNumber(), pathAddress, IN_MOVED_FROM | IN_MOVED_TO | IN_DELETE);
      if (watchId < 0) {
        return OptionalInt.empty();
      }
      Boolean isLocal = isLocalByWatchId.get(watchId);
      if (isLocal == null) {
        MemorySegment status = arena.allocate(JAVA_LONG, FILE_SYSTEM_STATUS_LENGTH);
        isLocal =
            SystemCall.STATFS.tryInvoke(pathAddress, status.address()) == 0
                && LOCAL_FILE_SYSTEM_TYPES.contains(status.get(JAVA_LONG, 0));
        isLocalByWatchId.put(watchId, isLocal);
      }
      return isLocal ? OptionalInt.of(watchId) : OptionalInt.empty();
    }
  }

  /**
   * Passes each changed entry to {@code consumer}, and returns false if events have been lost. Does
   * not block. Not thread-safe.
   */
  public boolean readEvents(Consumer<Entry> consumer) {
    boolean isComplete = true;
    while (true) {
      long byteCount =
          SystemCall.READ.tryInvoke(descriptor.getNumber(), buffer.address(), BUFFER_BYTES);
      if (byteCount <= 0) {
        return isComplete && byteCount == -ErrnoException.EAGAIN;
      }
      for (long offset = 0; offset < byteCount; ) {
        int watchId = buffer.get(JAVA_INT, offset);
        int nameLength = buffer.get(JAVA_INT, offset + NAME_LENGTH_OFFSET);
        isComplete &= (buffer.get(JAVA_INT, offset + MASK_OFFSET) & IN_Q_OVERFLOW) == 0;
        if (nameLength > 0) {
          consumer.accept(new Entry(watchId, buffer.getString(offset + NAME_OFFSET)));
        } else {
          // The watch has ended with its directory.
          isLocalByWatchId.remove(watchId);
        }
        offset += NAME_OFFSET + nameLength;
      }
    }
  }

  @Override
  public void close() {
    descriptor.close();
  }
}
