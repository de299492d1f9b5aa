package dev.freezeframe.worker.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.nio.file.Path;

/** The files that a process may read, link and move. See {@code landlock(7)}. Not thread-safe. */
public final class LandlockRuleset implements AutoCloseable {
  private static final int CREATE_RULESET_VERSION = 1;
  private static final int RULE_PATH_BENEATH = 1;
  private static final long ACCESS_READ_FILE = 1 << 2;
  private static final long ACCESS_REFER = 1 << 13;
  private static final int EBADFD = 77;
  private static final int O_PATH = 0x200000;
  private static final int O_NOFOLLOW = SystemCall.isX86() ? 0x20000 : 0x8000;

  /** Version 1 lacks {@link #ACCESS_REFER}, and refuses every rename between two directories. */
  private static final int MIN_ABI_VERSION = 2;

  private final Descriptor descriptor;

  /** Creates a ruleset that permits no file. */
  public LandlockRuleset() throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      long attributes = arena.allocateFrom(JAVA_LONG, ACCESS_READ_FILE | ACCESS_REFER).address();
      descriptor =
          new Descriptor(SystemCall.LANDLOCK_CREATE_RULESET.invoke(attributes, Long.BYTES, 0));
    }
  }

  public static boolean isSupported() {
    return SystemCall.LANDLOCK_CREATE_RULESET.tryInvoke(0, 0, CREATE_RULESET_VERSION)
        >= MIN_ABI_VERSION;
  }

  public Descriptor getDescriptor() {
    return descriptor;
  }

  /**
   * Permits the file that is now at {@code path}, or everything that will be below that directory.
   * It reads no status, for which a network file system could block, and follows no last link.
   */
  public void permitPath(Path path) throws ErrnoException {
    try (Arena arena = Arena.ofConfined()) {
      long result =
          SystemCall.OPENAT.tryInvoke(
              Descriptor.AT_FDCWD,
              arena.allocateFrom(path.toString()).address(),
              O_PATH | O_NOFOLLOW | Descriptor.O_CLOEXEC);
      if (result == -ErrnoException.ENOENT || result == -ErrnoException.EACCES) {
        return;
      }
      try (var file = new Descriptor(SystemCall.OPENAT.checkResult(result))) {
        // Only a directory accepts ACCESS_REFER.
        if (tryAddRule(file, ACCESS_READ_FILE | ACCESS_REFER, arena) < 0) {
          long fileResult = tryAddRule(file, ACCESS_READ_FILE, arena);
          // Landlock neither accepts nor restricts the files of internal file systems.
          if (fileResult != -EBADFD) {
            SystemCall.LANDLOCK_ADD_RULE.checkResult(fileResult);
          }
        }
      }
    }
  }

  private long tryAddRule(Descriptor file, long access, Arena arena) {
    // A packed struct landlock_path_beneath_attr, in little-endian order.
    long rule = arena.allocateFrom(JAVA_LONG, access, file.getNumber()).address();
    return SystemCall.LANDLOCK_ADD_RULE.tryInvoke(
        descriptor.getNumber(), RULE_PATH_BENEATH, rule, 0);
  }

  @Override
  public void close() {
    descriptor.close();
  }
}
