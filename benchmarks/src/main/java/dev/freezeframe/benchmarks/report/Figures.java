package dev.freezeframe.benchmarks.report;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Named values in the order in which they were added, with nested sections. Thread-safe. */
public final class Figures {
  private final Map<String, Object> values = Collections.synchronizedMap(new LinkedHashMap<>());

  public Figures getSection(String name) {
    return (Figures) values.computeIfAbsent(name, _ -> new Figures());
  }

  public void putText(String name, String text) {
    values.put(name, text);
  }

  public void putCount(String name, long count) {
    values.put(name, count);
  }

  public void putValue(String name, double value) {
    values.put(name, roundValue(value));
  }

  /** Adds nothing if {@code samples} is empty. */
  public <T> void putDistribution(
      String name, Collection<T> samples, ToDoubleFunction<T> valueFunction) {
    Distribution.of(samples.stream().mapToDouble(valueFunction))
        .ifPresent(distribution -> values.put(name, distribution));
  }

  /** Returns one line per value, named by its dotted path. */
  public List<String> formatLines() {
    return formatLines("").toList();
  }

  private Stream<String> formatLines(String prefix) {
    return getValues().entrySet().stream()
        .flatMap(
            value ->
                value.getValue() instanceof Figures section
                    ? section.formatLines(prefix + value.getKey() + ".")
                    : Stream.of("%-48s %s".formatted(prefix + value.getKey(), value.getValue())));
  }

  @JsonValue
  public Map<String, Object> getValues() {
    synchronized (values) {
      return new LinkedHashMap<>(values);
    }
  }

  static double roundValue(double value) {
    return Math.rint(value * 100) / 100;
  }
}
