package dev.freezeframe.worker.time;

import dev.freezeframe.worker.linux.CachedFileStatus;
import dev.freezeframe.worker.linux.ErrnoException;
import dev.freezeframe.worker.linux.SeccompCall;
import java.util.OptionalLong;

/**
 * Most files that a build examines are missing, or older than the task's first stop. Their {@code
 * stat} needs no translation, which saves four context switches. A file that changes between this
 * check and the call shows its real time once.
 */
final class OldFiles {
  private static final int AT_FDCWD = -100;
  private static final int AT_SYMLINK_NOFOLLOW = 0x100;
  private static final ThreadLocal<CachedFileStatus> STATUS =
      ThreadLocal.withInitial(CachedFileStatus::new);

  private OldFiles() {}

  /** Returns whether {@code call} examines a file whose times {@code times} does not change. */
  static boolean isOldFile(TimeCall kind, SeccompCall call, FileTimes times) {
    int descriptorNumber = (int) call.getArgument(0);
    try {
      OptionalLong nanos =
          switch (kind) {
            case FSTAT -> findLatestTime(call, descriptorNumber, 0, 0);
            case STAT -> findLatestTime(call, AT_FDCWD, call.getArgument(0), 0);
            case LSTAT -> findLatestTime(call, AT_FDCWD, call.getArgument(0), AT_SYMLINK_NOFOLLOW);
            case NEWFSTATAT ->
                findLatestTime(call, descriptorNumber, call.getArgument(1), call.getArgument(3));
            case STATX ->
                findLatestTime(call, descriptorNumber, call.getArgument(1), call.getArgument(2));
            default -> OptionalLong.empty();
          };
      return nanos.isPresent() && times.precedesIntervals(nanos.getAsLong());
    } catch (ErrnoException _) {
      return false;
    }
  }

  private static OptionalLong findLatestTime(
      SeccompCall call, int directoryNumber, long pathAddress, long flags) throws ErrnoException {
    int threadId = call.getThreadId();
    String path = pathAddress == 0 ? "" : TaskAccess.getMemory().readString(threadId, pathAddress);
    // The character that replaces invalid UTF-8.
    return path.indexOf('\uFFFD') >= 0
        ? OptionalLong.empty()
        : STATUS
            .get()
            .findLatestTime(threadId, directoryNumber, path, (flags & AT_SYMLINK_NOFOLLOW) == 0);
  }
}
