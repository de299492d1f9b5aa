package dev.freezeframe.task;

import java.util.Collection;
import java.util.HexFormat;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Encodes plain Java values as JSON, so that this library needs no dependency. */
final class JsonEncoder {
  private JsonEncoder() {}

  static String encodeValue(@Nullable Object value) {
    if (value == null || value instanceof Boolean || value instanceof Number) {
      return String.valueOf(value);
    }
    if (value instanceof CharSequence || value instanceof Character || value instanceof Enum<?>) {
      return encodeString(value.toString());
    }
    if (value instanceof Map<?, ?> map) {
      StringJoiner json = new StringJoiner(",", "{", "}");
      map.forEach(
          (key, element) ->
              json.add(encodeString(String.valueOf(key)) + ":" + encodeValue(element)));
      return json.toString();
    }
    if (value instanceof Collection<?> elements) {
      return elements.stream()
          .map(JsonEncoder::encodeValue)
          .collect(Collectors.joining(",", "[", "]"));
    }
    throw new IllegalArgumentException(
        "value of type "
            + value.getClass().getTypeName()
            + " is not a Boolean, Number, String, enum, Collection, Map or null");
  }

  private static String encodeString(String text) {
    StringBuilder json = new StringBuilder("\"");
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character == '"' || character == '\\') {
        json.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        json.append(character);
      }
    }
    return json.append('"').toString();
  }
}
