package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.Termination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes a command that the kernel has killed for lack of memory: it has ended by SIGKILL, and
 * the machine's count of such kills has increased since shortly before its launch. Thread-safe.
 */
final class OomKillCounter {
  static final OomKillCounter MACHINE =
      new OomKillCounter(Path.of("/proc/vmstat"), System::nanoTime);

  /** The kernel sums every counter over all CPUs for a read, so launches share one. */
  static final Duration MAX_COUNT_AGE = Duration.ofMillis(100);

  private static final int SIGKILL_EXIT_CODE = 128 + 9;
  private static final Pattern COUNT_LINE = Pattern.compile("\noom_kill (\\d+)");

  private final Path statisticsFile;
  private final LongSupplier clockNanos;
  private OptionalLong lastCount = OptionalLong.empty();
  private long lastReadNanos;

  /** {@code statisticsFile} has the format of {@code /proc/vmstat}. */
  OomKillCounter(Path statisticsFile, LongSupplier clockNanos) {
    this.statisticsFile = statisticsFile;
    this.clockNanos = clockNanos;
  }

  /** Returns the {@code launchCount} of a command that is about to be launched. */
  synchronized long getRecentCount() {
    return lastCount.isPresent() && clockNanos.getAsLong() - lastReadNanos < MAX_COUNT_AGE.toNanos()
        ? lastCount.getAsLong()
        : readCount().orElse(Long.MAX_VALUE);
  }

  Termination explainTermination(Termination termination, long launchCount) {
    return termination.getExitCode() == SIGKILL_EXIT_CODE
            && !termination.getMessage().startsWith(Terminations.OUT_OF_MEMORY_PREFIX)
            && readCount().orElse(0) > launchCount
        ? termination.toBuilder()
            .setMessage(
                Terminations.OUT_OF_MEMORY_PREFIX
                    + termination.getMessage()
                    + " while the kernel's OOM killer was active; declare what the task needs in"
                    + " resources.memory")
            .build()
        : termination;
  }

  private synchronized OptionalLong readCount() {
    lastReadNanos = clockNanos.getAsLong();
    try {
      Matcher matcher = COUNT_LINE.matcher(Files.readString(statisticsFile));
      lastCount =
          matcher.find() ? OptionalLong.of(Long.parseLong(matcher.group(1))) : OptionalLong.empty();
    } catch (IOException _) {
      // The count only improves a message.
      lastCount = OptionalLong.empty();
    }
    return lastCount;
  }
}
