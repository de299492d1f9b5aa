package dev.freezeframe.condition;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.UnsignedLong;
import com.google.protobuf.NullValue;
import java.io.IOException;
import java.math.BigInteger;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses variables into compact CEL values. Jackson is loaded only by conditions that need it. */
final class JsonValues {
  /** Canonicalization refuses an object with many similar keys. The worker limits numbers. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNumberLength(Integer.MAX_VALUE).build())
          .build();

  /** Above this, the probing of {@link Map#copyOf} is slow for similar keys. */
  private static final int MAX_COMPACT_MAP_SIZE = 32;

  /** Published values, which record the keys that an evaluation has not found in them. */
  private static final class PublishedMap extends AbstractMap<String, Object> {
    private final Map<String, Object> values;
    private final Set<Object> absentKeys;

    PublishedMap(Map<String, Object> values, Set<Object> absentKeys) {
      this.values = values;
      this.absentKeys = absentKeys;
    }

    @Override
    public boolean containsKey(Object key) {
      return get(key) != null;
    }

    @Override
    public @Nullable Object get(Object key) {
      Object value = values.get(key);
      if (value == null) {
        absentKeys.add(key);
      }
      return value == null ? null : checkRange(value);
    }

    @Override
    public Set<Entry<String, Object>> entrySet() {
      return Maps.transformValues(values, JsonValues::checkRange).entrySet();
    }
  }

  private final Set<Object> absentKeys;

  JsonValues(Set<Object> absentKeys) {
    this.absentKeys = absentKeys;
  }

  Map<String, Object> parseVariables(Map<String, String> variables) {
    Map<String, Object> values = new HashMap<>();
    variables.forEach((name, text) -> values.put(name, parseValue(text)));
    return new PublishedMap(values, absentKeys);
  }

  private Object parseValue(String text) {
    try (JsonParser parser = JSON.createParser(text)) {
      parser.nextToken();
      return readValue(parser);
    } catch (IOException _) {
      return text;
    }
  }

  private Object readValue(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT ->
          parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? convertLargeInteger(parser.getBigIntegerValue())
              : (Object) parser.getLongValue();
      case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
      case VALUE_NULL -> NullValue.NULL_VALUE;
      case START_ARRAY -> readArray(parser);
      case START_OBJECT -> readObject(parser);
      case null, default -> throw new JsonParseException(parser, "expected a value");
    };
  }

  private static Object convertLargeInteger(BigInteger value) {
    return value.signum() > 0 && value.bitLength() <= Long.SIZE
        ? UnsignedLong.valueOf(value)
        : value;
  }

  /** CEL has no wider integers, and a rounded one would equal its neighbors. */
  private static Object checkRange(Object value) {
    if (value instanceof BigInteger) {
      throw new IllegalArgumentException(
          "a variable has an integer that does not fit in 64 bits; publish it as a string or a float");
    }
    return value;
  }

  private List<Object> readArray(JsonParser parser) throws IOException {
    List<Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(readValue(parser));
    }
    List<Object> list = List.copyOf(elements);
    return list.stream().anyMatch(BigInteger.class::isInstance)
        ? Lists.transform(list, JsonValues::checkRange)
        : list;
  }

  private Map<String, Object> readObject(JsonParser parser) throws IOException {
    Map<String, Object> properties = new HashMap<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      parser.nextToken();
      properties.put(name, readValue(parser));
    }
    return new PublishedMap(
        properties.size() > MAX_COMPACT_MAP_SIZE ? properties : Map.copyOf(properties), absentKeys);
  }
}
