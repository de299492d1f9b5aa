package dev.freezeframe.coordinator.http.openapi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.freezeframe.api.Json;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;

/** Derives JSON Schemas from the API's records, so the two cannot disagree. */
final class RecordSchemas {
  private final ObjectNode definitions = Json.getMapper().createObjectNode();

  /** Returns the schema of every record that has been referred to, by its simple name. */
  ObjectNode getDefinitions() {
    return definitions;
  }

  ObjectNode createSchema(Type type) {
    if (type instanceof ParameterizedType collection) {
      ObjectNode element = createSchema(List.of(collection.getActualTypeArguments()).getLast());
      return collection.getRawType().equals(Map.class)
          ? createTyped("object").set("additionalProperties", element)
          : createTyped("array").set("items", element);
    }
    Class<?> javaClass = (Class<?>) type;
    if (javaClass.isRecord()) {
      defineRecord(javaClass);
      return definitions
          .objectNode()
          .put("$ref", "#/components/schemas/" + javaClass.getSimpleName());
    }
    if (javaClass.isEnum()) {
      return createTyped("string")
          .set("enum", Json.getMapper().valueToTree(javaClass.getEnumConstants()));
    }
    return switch (javaClass.getSimpleName()) {
      case "String" -> createTyped("string");
      case "Instant" -> createTyped("string").put("format", "date-time");
      case "boolean", "Boolean" -> createTyped("boolean");
      case "int", "Integer" -> createTyped("integer").put("format", "int32");
      case "long", "Long" -> createTyped("integer").put("format", "int64");
      case "double", "Double" -> createTyped("number");
      case "JsonNode" -> definitions.objectNode();
      default -> throw new IllegalArgumentException("no schema is defined for " + javaClass);
    };
  }

  private void defineRecord(Class<?> recordClass) {
    ObjectNode definition = createTyped("object");
    ObjectNode properties = definition.putObject("properties");
    ArrayNode required = definition.putArray("required");
    for (RecordComponent component : recordClass.getRecordComponents()) {
      String name = Json.getFieldName(component);
      ObjectNode schema = createSchema(component.getGenericType());
      if (Json.isRequired(component)) {
        properties.set(name, schema);
        required.add(name);
      } else {
        properties.putObject(name).putArray("anyOf").add(schema).add(createTyped("null"));
      }
    }
    JsonNode previous = definitions.replace(recordClass.getSimpleName(), definition);
    if (previous != null && !previous.equals(definition)) {
      throw new IllegalArgumentException("two records are named " + recordClass.getSimpleName());
    }
  }

  private ObjectNode createTyped(String jsonType) {
    return definitions.objectNode().put("type", jsonType);
  }
}
