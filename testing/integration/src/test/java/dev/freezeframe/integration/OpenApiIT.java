package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.client.ApiCall;
import dev.freezeframe.fixture.TestCluster;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The document has an operation for each route of a real node, whether or not it is described. */
class OpenApiIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final JsonNode document =
      cluster.getClient().getConnection().send(ApiCall.get("/v1/openapi.json"), JsonNode.class);

  private Map<String, JsonNode> listOperations() {
    Map<String, JsonNode> operations = new TreeMap<>();
    document
        .path("paths")
        .forEachEntry(
            (path, methods) ->
                methods.forEachEntry(
                    (method, operation) -> operations.put(method + " " + path, operation)));
    return operations;
  }

  @Test
  void everyRegisteredRouteIsDescribed() {
    assertThat(listOperations())
        .containsKeys("post /v1/runs/{run}/pause", "post /v1/uploads", "post /v1/runs/{run}/exec")
        .allSatisfy(
            (route, operation) -> {
              assertThat(operation.path("summary").asText())
                  .as("summary of %s in operations.yaml", route)
                  .isNotEmpty();
              assertThat(operation.at("/responses/200/content"))
                  .as("reply of %s", route)
                  .isNotEmpty();
            });
    assertThat(document.findValuesAsText("operationId")).doesNotHaveDuplicates().doesNotContain("");
  }

  @Test
  void everyReferenceResolves() {
    assertThat(document.findValuesAsText("$ref"))
        .isNotEmpty()
        .allMatch(reference -> document.at(reference.substring(1)).isObject());
  }

  @Test
  void onlyLivenessIsPublicAndViewersOnlyRead() {
    assertThat(listOperations().entrySet())
        .filteredOn(entry -> entry.getValue().path("security").isEmpty())
        .extracting(Map.Entry::getKey)
        .containsExactly("get /healthz");
    assertThat(listOperations().entrySet())
        .filteredOn(entry -> entry.getValue().at("/security/0/token/0").asText().equals("viewer"))
        .extracting(Map.Entry::getKey)
        .filteredOn(route -> !route.startsWith("get "))
        .containsExactlyInAnyOrder("post /v1/runs/{run}/download", "post /v1/bulk/download");
  }
}
