package dev.freezeframe.faults.check;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations in a history, and counts that show how much was checked. */
public final class Report {
  private static final int MAX_PRINTED_VIOLATIONS = 20;

  private final Map<Promise, Set<String>> violations = new EnumMap<>(Promise.class);
  private final Map<String, Long> counts = new TreeMap<>();

  @FormatMethod
  void addViolation(Promise promise, String run, @FormatString String format, Object... arguments) {
    violations
        .computeIfAbsent(promise, _ -> new LinkedHashSet<>())
        .add(run + ": " + String.format(format, arguments));
  }

  void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  public Set<Promise> getViolatedPromises() {
    return violations.keySet();
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    violations.forEach(
        (promise, messages) ->
            messages.stream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(message -> lines.add(promise + " " + message)));
    counts.forEach((name, count) -> lines.add(name + ": " + count));
    lines.add("violations: " + violations.values().stream().mapToInt(Set::size).sum());
    return String.join("\n", lines);
  }
}
