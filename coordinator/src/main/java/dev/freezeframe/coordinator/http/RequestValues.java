package dev.freezeframe.coordinator.http;

import dev.freezeframe.api.Json;
import dev.freezeframe.coordinator.blocking.ApiException;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses and checks the values in a request. Each refusal names the parameter. */
public final class RequestValues {
  private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

  private RequestValues() {}

  public static long parseLong(String name, String text, long minimum, long maximum) {
    try {
      return checkRange(name, Long.parseLong(text), minimum, maximum);
    } catch (NumberFormatException e) {
      throw createRefusal(name, "an integer", text);
    }
  }

  public static long checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw createRefusal(name, "from " + minimum + " to " + maximum, Long.toString(value));
    }
    return value;
  }

  /** Returns {@code text}, or the empty string for null. */
  public static String checkLength(String name, @Nullable String text, int maxLength) {
    if (text != null && text.length() > maxLength) {
      throw ApiException.createInvalidRequest(
          "\"" + name + "\" exceeds the limit of " + maxLength + " characters");
    }
    return text == null ? "" : text;
  }

  /** Converts the field {@code timeout_ms} of a body. */
  public static Duration toTimeout(@Nullable Long timeoutMs, Duration defaultTimeout) {
    return timeoutMs == null
        ? defaultTimeout
        : Duration.ofMillis(checkRange("timeout_ms", timeoutMs, 0, MAX_TIMEOUT.toMillis()));
  }

  /** Returns the query parameter {@code timeout_ms}. */
  public static Duration getTimeoutParameter(ApiExchange exchange, Duration defaultTimeout) {
    return Duration.ofMillis(
        exchange
            .findLongParameter("timeout_ms", 0, MAX_TIMEOUT.toMillis())
            .orElse(defaultTimeout.toMillis()));
  }

  static boolean parseBoolean(String name, String text) {
    return switch (text) {
      case "true" -> true;
      case "false" -> false;
      default -> throw createRefusal(name, "true or false", text);
    };
  }

  static <E extends Enum<E>> E parseEnum(String name, String text, Class<E> type) {
    return Stream.of(type.getEnumConstants())
        .filter(constant -> Json.formatEnum(constant).equals(text))
        .findFirst()
        .orElseThrow(() -> createRefusal(name, describeEnum(type), text));
  }

  static String describeEnum(Class<?> type) {
    return Stream.of(type.getEnumConstants())
        .map(constant -> Json.formatEnum((Enum<?>) constant))
        .collect(Collectors.joining(", ", "one of ", ""));
  }

  private static ApiException createRefusal(String name, String expected, String actual) {
    return ApiException.createInvalidRequest(
        "\"%s\" must be %s, but is \"%s\"".formatted(name, expected, actual));
  }
}
