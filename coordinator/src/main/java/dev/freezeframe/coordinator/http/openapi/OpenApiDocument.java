package dev.freezeframe.coordinator.http.openapi;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.freezeframe.api.ApiError;
import dev.freezeframe.api.Json;
import dev.freezeframe.api.MediaTypes;
import dev.freezeframe.coordinator.http.Route;
import dev.freezeframe.protocol.Release;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/**
 * Builds the OpenAPI document. Paths, methods and roles come from the routes, schemas from the
 * records, and the rest from {@code operations.yaml}.
 */
public final class OpenApiDocument {
  private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");

  private final RecordSchemas schemas = new RecordSchemas();

  private OpenApiDocument() {}

  public static JsonNode buildDocument(List<Route> routes) throws IOException {
    try (InputStream input =
        requireNonNull(OpenApiDocument.class.getResourceAsStream("operations.yaml"))) {
      JsonNode source =
          Json.getMapper()
              .valueToTree(new Load(LoadSettings.builder().build()).loadFromInputStream(input));
      return new OpenApiDocument().assembleDocument(source, routes);
    }
  }

  private JsonNode assembleDocument(JsonNode source, List<Route> routes) {
    ObjectNode document = source.withObjectProperty("document");
    document.withObjectProperty("info").put("version", Release.VERSION);
    for (Route route : routes) {
      ObjectNode operation =
          document
              .withObjectProperty("paths")
              .withObjectProperty(route.template())
              .putObject(route.method().toLowerCase(Locale.ROOT));
      describeOperation(
          operation,
          route,
          source.path("operations").path(route.method() + " " + route.template()));
    }
    ObjectNode components = document.withObjectProperty("components");
    components.withObject("/responses/Error").set("content", describeJson(ApiError.class));
    components.set("schemas", schemas.getDefinitions());
    return document;
  }

  private void describeOperation(ObjectNode operation, Route route, JsonNode source) {
    operation
        .put("operationId", source.path("id").asText())
        .put("summary", source.path("summary").asText());
    var security = operation.putArray("security");
    route
        .requiredRole()
        .ifPresent(role -> security.addObject().putArray("token").add(Json.formatEnum(role)));
    PATH_PARAMETER
        .matcher(route.template())
        .results()
        .forEach(
            match ->
                addParameter(
                    operation,
                    match.group(1),
                    "path",
                    operation.objectNode().put("required", true)));
    source
        .path("query")
        .forEachEntry((name, schema) -> addParameter(operation, name, "query", schema.deepCopy()));
    if (source.has("request")) {
      operation.putObject("requestBody").set("content", describeContent(source.get("request")));
    }
    ObjectNode responses = operation.putObject("responses");
    responses
        .putObject("200")
        .put("description", "Success.")
        .set("content", describeContent(source.path("reply")));
    responses.putObject("default").put("$ref", "#/components/responses/Error");
  }

  private static void addParameter(
      ObjectNode operation, String name, String location, ObjectNode schema) {
    boolean required = schema.remove("required") != null;
    schema.putIfAbsent("type", schema.textNode("string"));
    operation
        .withArrayProperty("parameters")
        .addObject()
        .put("name", name)
        .put("in", location)
        .put("required", required)
        .set("schema", schema);
  }

  /** Expands the name of a record. Anything else is already an OpenAPI content map. */
  private JsonNode describeContent(JsonNode source) {
    try {
      return source.isTextual()
          ? describeJson(Class.forName(Json.class.getPackageName() + "." + source.asText()))
          : source;
    } catch (ClassNotFoundException e) {
      throw new IllegalArgumentException("operations.yaml names the unknown record " + source, e);
    }
  }

  private JsonNode describeJson(Class<?> recordClass) {
    ObjectNode content = Json.getMapper().createObjectNode();
    content.putObject(MediaTypes.JSON).set("schema", schemas.createSchema(recordClass));
    return content;
  }
}
