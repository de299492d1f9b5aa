package dev.freezeframe.workflow;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses durations, sizes and counts. Invalid text throws {@link IllegalArgumentException}. */
public final class Quantities {
  private static final String NUMBER =
      "((?:\\d{1,18}(?:\\.\\d{1,18})?|\\.\\d{1,18})(?:[eE][-+]?\\d{1,2})?)";
  private static final Pattern TERM = Pattern.compile(NUMBER + " *([a-zA-Z]*) *");

  /** Ten years, so that a deadline in nanoseconds cannot overflow. */
  public static final Duration MAX_DURATION = Duration.ofDays(3650);

  private static final Map<String, Long> MILLISECONDS_BY_UNIT =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "", 1L,
          "b", 1L,
          "kb", 1000L,
          "mb", 1000_000L,
          "gb", 1000_000_000L,
          "tb", 1000_000_000_000L,
          "kib", 1L << 10,
          "mib", 1L << 20,
          "gib", 1L << 30,
          "tib", 1L << 40);

  private Quantities() {}

  /** Parses text such as {@code 500ms}, {@code 1.5s} or {@code 1h30m}. */
  public static Duration parseDuration(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    String expected = "a duration of at most 3650d with a unit (ms, s, m, h or d), such as 30s";
    Matcher term = TERM.matcher(text);
    Duration total = Duration.ZERO;
    do {
      if (!term.lookingAt()) {
        throw createError(text, expected);
      }
      total = total.plusMillis(evaluateTerm(term, MILLISECONDS_BY_UNIT, text, expected));
      if (total.compareTo(MAX_DURATION) > 0) {
        throw createError(text, expected);
      }
      term.region(term.end(), text.length());
    } while (term.regionStart() < text.length());
    return total;
  }

  /** Parses text such as {@code 2GiB} or {@code 500 MB}. A number alone is in bytes. */
  public static long parseBytes(String text) {
    return parseTerm(text, BYTES_BY_UNIT, "a size such as 512MiB, 2GiB or 2GB");
  }

  static long parseMilliCpus(String text) {
    return parseTerm(text, Map.of("", 1000L), "a number of CPUs such as 2 or 0.5");
  }

  /** Parses a decimal integer. A leading zero does not make it octal. */
  static int parseCount(String text) {
    if (!text.matches("\\d{1,9}(\\.0+)?")) {
      throw createError(text, "an integer from 0 to 999999999");
    }
    return new BigDecimal(text).intValue();
  }

  private static long parseTerm(String text, Map<String, Long> units, String expected) {
    Matcher term = TERM.matcher(text);
    if (!term.matches()) {
      throw createError(text, expected);
    }
    return evaluateTerm(term, units, text, expected);
  }

  private static long evaluateTerm(
      Matcher term, Map<String, Long> units, String text, String expected) {
    Long factor = units.get(term.group(2).toLowerCase(Locale.ROOT));
    if (factor == null) {
      throw createError(text, expected);
    }
    BigDecimal value = new BigDecimal(term.group(1)).multiply(BigDecimal.valueOf(factor));
    if (value.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw createError(text, expected);
    }
    return value.setScale(0, RoundingMode.CEILING).longValue();
  }

  private static IllegalArgumentException createError(String text, String expected) {
    return new IllegalArgumentException(
        "expected " + expected + ", but found " + Diagnostics.quoteValue(text));
  }
}
