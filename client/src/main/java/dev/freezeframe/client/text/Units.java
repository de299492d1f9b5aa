package dev.freezeframe.client.text;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Formats quantities for people. */
public final class Units {
  private static final List<String> BYTE_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");

  private Units() {}

  public static String formatMs(long millis) {
    Duration duration = Duration.ofMillis(millis);
    if (duration.toSeconds() == 0) {
      return millis + "ms";
    }
    if (duration.toMinutes() == 0) {
      return duration.toSeconds() + "." + duration.toMillisPart() / 100 + "s";
    }
    return duration.toHours() == 0
        ? duration.toMinutes() + "m" + duration.toSecondsPart() + "s"
        : duration.toHours() + "h" + duration.toMinutesPart() + "m";
  }

  public static String formatBytes(long bytes) {
    double value = (double) bytes;
    int unit = 0;
    for (; value >= 1024 && unit < BYTE_UNITS.size() - 1; unit++) {
      value /= 1024;
    }
    return unit == 0
        ? bytes + " B"
        : String.format(Locale.ROOT, "%.1f %s", value, BYTE_UNITS.get(unit));
  }

  /** Returns text such as "1 task" or "2 tasks". */
  public static String formatCount(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }
}
