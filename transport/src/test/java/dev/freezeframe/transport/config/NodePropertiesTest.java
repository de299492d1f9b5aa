package dev.freezeframe.transport.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodePropertiesTest {
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          "test",
          List.of(
              new CoordinatorEndpoint("b", "::1", 7400, 7401),
              new CoordinatorEndpoint("a", "localhost", 7402, 7403)),
          ClusterTimeouts.DEFAULT);
  private static final NodeProperties WORKER =
      NodeProperties.ofCluster(CLUSTER)
          .withEntries(Map.of("id", "007", "machine", "m", "host", "localhost", "port", 7410))
          .withEntries(
              Map.of(
                  "slots",
                  4,
                  "memory-bytes",
                  1024,
                  "disk-quota-bytes",
                  2048,
                  "label.site",
                  "Zürich"));

  @Test
  void workerRequiresNamespacesByDefault() {
    assertThat(WORKER.toWorkerConfig().sandboxMode()).isEqualTo("namespaces");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id=\\uZZ", "# Zürich"})
  void refusesFileThatCannotBeDecoded(String line, @TempDir Path root) throws IOException {
    NodeDirectory directory = new NodeDirectory(root);
    Files.writeString(directory.getConfigFile(), line, StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> NodeProperties.load(directory))
        .isInstanceOf(InvalidConfigException.class)
        .hasMessageContaining("node.properties");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zz", "abcd"})
  void refusesInvalidTokenHash(String hash) {
    NodeProperties properties =
        NodeProperties.ofCluster(CLUSTER)
            .withEntries(Map.of("id", "a", "admin-token-sha256", hash, "join-token-id", "1"));

    assertThatThrownBy(properties::toCoordinatorConfig).hasMessageContaining("64 hexadecimal");
  }

  @Test
  void readsFileWithByteOrderMarkAndCrlf(@TempDir Path root) throws IOException {
    NodeDirectory directory = new NodeDirectory(root);
    WORKER.save(directory);
    Path file = directory.getConfigFile();
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n\r\n"));

    WorkerConfig config = NodeProperties.load(directory).toWorkerConfig();

    assertThat(config).isEqualTo(WORKER.toWorkerConfig());
    assertThat(config.cluster()).isEqualTo(CLUSTER);
    assertThat(config.labels()).isEqualTo(Map.of("site", "Zürich"));
  }

  @Test
  void bindsToTheAdvertisedPortsUnlessOverridden() {
    CoordinatorConfig config =
        NodeProperties.ofCluster(CLUSTER)
            .withEntries(
                Map.of(
                    "id",
                    "a",
                    "admin-token-sha256",
                    "00".repeat(32),
                    "join-token-id",
                    "j",
                    "bind-port",
                    9000))
            .toCoordinatorConfig();

    assertThat(config.bindNodePort()).isEqualTo(9000);
    assertThat(config.getEndpoint().nodePort()).isEqualTo(7402);
    assertThat(config.bindHttpsPort()).isEqualTo(7403);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          slot           | 4      | unknown key 'slot'
          port           | 70000  | expected an integer from 1 to 65535
          machine        | ' '    | is missing
          sandbox        | docker | expected one of [namespaces, auto, none]
          format-version | 2      | is 2, expected 1
          """)
  void namesTheInvalidEntry(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> WORKER.withEntries(Map.of(key, value)).toWorkerConfig())
        .hasMessageContainingAll("node.properties", key, expectedMessage);
  }
}
