package dev.freezeframe.worker.execution;

import dev.freezeframe.protocol.Termination;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes a command that the kernel has killed for lack of memory: it has ended by SIGKILL, and
 * the machine's count of such kills has increased since its launch.
 */
final class OomKillCounter {
  private static final int SIGKILL_EXIT_CODE = 128 + 9;
  private static final Pattern COUNT_LINE = Pattern.compile("\noom_kill (\\d+)");

  private final Path statisticsFile;
  private long launchCount = Long.MAX_VALUE;

  /** {@code statisticsFile} has the format of {@code /proc/vmstat}. */
  OomKillCounter(Path statisticsFile) {
    this.statisticsFile = statisticsFile;
  }

  void recordLaunch() {
    launchCount = readCount(Long.MAX_VALUE);
  }

  Termination explainTermination(Termination termination) {
    return termination.getExitCode() == SIGKILL_EXIT_CODE
            && !termination.getMessage().startsWith(Terminations.OUT_OF_MEMORY_PREFIX)
            && readCount(0) > launchCount
        ? termination.toBuilder()
            .setMessage(
                Terminations.OUT_OF_MEMORY_PREFIX
                    + termination.getMessage()
                    + " while the kernel's OOM killer was active; declare what the task needs in"
                    + " resources.memory")
            .build()
        : termination;
  }

  private long readCount(long defaultCount) {
    try {
      Matcher matcher = COUNT_LINE.matcher(Files.readString(statisticsFile));
      return matcher.find() ? Long.parseLong(matcher.group(1)) : defaultCount;
    } catch (IOException _) {
      // The count only improves a message.
      return defaultCount;
    }
  }
}
