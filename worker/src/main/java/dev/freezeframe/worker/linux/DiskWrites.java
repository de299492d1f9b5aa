package dev.freezeframe.worker.linux;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Counts the bytes that all processes of the machine write to the page cache of any disk. Deleting
 * a file does not lower the count. It omits {@code fallocate}, direct I/O and tmpfs. Not
 * thread-safe.
 */
public final class DiskWrites {
  private static final Path COUNTER_FILE = Path.of("/proc/vmstat");
  private static final Pattern DIRTIED_PAGES = Pattern.compile("\nnr_dirtied (\\d+)");
  private static final long PAGE_BYTES =
      (int) Libc.callFunction(Libc.findFunction("getpagesize"), 0, 0);

  private final ReadBuffer buffer = new ReadBuffer();
  private long dirtiedPageCount = -1;

  /** Returns the bytes since the last successful call, or 0 if that is unknown. */
  public long measureNewBytes() {
    try (var file = Descriptor.openFile(COUNTER_FILE, Descriptor.Access.READ)) {
      Matcher counter = DIRTIED_PAGES.matcher(buffer.readText(file, 0));
      if (!counter.find()) {
        return 0;
      }
      long previousCount = dirtiedPageCount;
      dirtiedPageCount = Long.parseLong(counter.group(1));
      return previousCount < 0 ? 0 : Math.max(0, dirtiedPageCount - previousCount) * PAGE_BYTES;
    } catch (IOException _) {
      // The next call includes these bytes.
      return 0;
    }
  }
}
