package dev.freezeframe.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import dev.freezeframe.api.Json;
import dev.freezeframe.coordinator.blocking.ApiException;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses request bodies strictly: a misspelled {@code expected_epoch} must not be ignored. */
public final class JsonRequests {
  private JsonRequests() {}

  /** Parses {@code body}, which counts as an empty object if it is empty. */
  public static <T> T parseBody(byte[] body, Class<T> type) throws IOException {
    try {
      T document =
          Json.getMapper()
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .readValue(body.length == 0 ? "{}".getBytes(UTF_8) : body);
      checkPresent("the request body", document);
      return document;
    } catch (UnrecognizedPropertyException e) {
      throw ApiException.createInvalidRequest("unknown field \"" + e.getPropertyName() + "\"");
    } catch (MismatchedInputException e) {
      throw ApiException.createInvalidRequest(
          describeField(e) + " must be " + describeType(e.getTargetType()));
    } catch (JsonProcessingException e) {
      throw ApiException.createInvalidRequest(
          "the request body is not valid JSON: " + e.getOriginalMessage());
    }
  }

  private static void checkPresent(String subject, @Nullable Object value) {
    switch (value) {
      case null -> throw ApiException.createInvalidRequest(subject + " is missing or null");
      case Collection<?> elements ->
          elements.forEach(element -> checkPresent("an element of " + subject, element));
      case Map<?, ?> map -> checkPresent(subject, map.values());
      case Record record -> checkComponents(record);
      default -> {}
    }
  }

  private static void checkComponents(Record record) {
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      Object value = readComponent(record, component);
      if (value != null || Json.isRequired(component)) {
        checkPresent("field \"" + Json.getFieldName(component) + "\"", value);
      }
    }
  }

  private static @Nullable Object readComponent(Record record, RecordComponent component) {
    try {
      component.getAccessor().setAccessible(true);
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + component, e);
    }
  }

  private static String describeField(JsonMappingException failure) {
    String path =
        failure.getPath().stream()
            .map(JsonMappingException.Reference::getFieldName)
            .filter(Objects::nonNull)
            .collect(Collectors.joining("."));
    return path.isEmpty() ? "the request body" : "field \"" + path + "\"";
  }

  private static String describeType(@Nullable Class<?> type) {
    if (type != null && type.isEnum()) {
      return RequestValues.describeEnum(type);
    }
    return switch (type == null ? "" : type.getSimpleName()) {
      case "String" -> "a string";
      case "int", "Integer", "long", "Long" -> "an integer";
      case "boolean", "Boolean" -> "true or false";
      case "List", "ArrayList" -> "an array";
      default -> "one JSON object";
    };
  }
}
