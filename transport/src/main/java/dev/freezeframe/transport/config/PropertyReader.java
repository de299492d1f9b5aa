package dev.freezeframe.transport.config;

import java.nio.file.FileSystems;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.PatternSyntaxException;

/** Consumes configuration entries, so that those left over can be reported as unknown. */
final class PropertyReader {
  private static final int MAX_PORT = 65_535;

  private final SortedMap<String, String> remaining;

  PropertyReader(Map<String, String> properties) {
    remaining = new TreeMap<>(properties);
  }

  Optional<String> takeOptional(String key) {
    return Optional.ofNullable(remaining.remove(key))
        .map(String::strip)
        .filter(value -> !value.isEmpty());
  }

  String takeString(String key) {
    return takeOptional(key)
        .orElseThrow(() -> new IllegalArgumentException("'" + key + "' is missing"));
  }

  /** The error omits the value, which may be a token that was pasted in place of its hash. */
  String takeSha256(String key) {
    String text = takeString(key);
    if (!text.matches("\\p{XDigit}{64}")) {
      throw new IllegalArgumentException("'" + key + "' must be 64 hexadecimal digits");
    }
    return text;
  }

  long takeNumber(String key, long minimum, long maximum) {
    String text = takeString(key);
    if (text.matches("[0-9]{1,18}")) {
      long number = Long.parseLong(text);
      if (number >= minimum && number <= maximum) {
        return number;
      }
    }
    throw new IllegalArgumentException(
        "'%s' is '%s', expected an integer from %d to %d".formatted(key, text, minimum, maximum));
  }

  long takeNumber(String key, long minimum, long maximum, long defaultValue) {
    return remaining.containsKey(key) ? takeNumber(key, minimum, maximum) : defaultValue;
  }

  OptionalInt takeOptionalCount(String key) {
    return remaining.containsKey(key)
        ? OptionalInt.of((int) takeNumber(key, 1, Integer.MAX_VALUE))
        : OptionalInt.empty();
  }

  Optional<String> takeOptionalGlob(String key) {
    Optional<String> glob = takeOptional(key);
    try {
      var _ = FileSystems.getDefault().getPathMatcher("glob:" + glob.orElse(""));
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException("'" + key + "' is not a glob: " + e.getDescription(), e);
    }
    return glob;
  }

  int takePort(String key) {
    return (int) takeNumber(key, 1, MAX_PORT);
  }

  int takePort(String key, int defaultPort) {
    return (int) takeNumber(key, 1, MAX_PORT, defaultPort);
  }

  /** Returns the entries whose keys start with {@code prefix}, without that prefix. */
  Map<String, String> takeWithPrefix(String prefix) {
    Map<String, String> matches = remaining.subMap(prefix, prefix + Character.MAX_VALUE);
    Map<String, String> entries = new TreeMap<>();
    matches.forEach((key, value) -> entries.put(key.substring(prefix.length()), value.strip()));
    matches.clear();
    return entries;
  }

  void checkAllTaken() {
    if (!remaining.isEmpty()) {
      throw new IllegalArgumentException("unknown key '" + remaining.firstKey() + "'");
    }
  }
}
