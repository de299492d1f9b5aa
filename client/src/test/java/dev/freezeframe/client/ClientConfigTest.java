package dev.freezeframe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientConfigTest {
  @TempDir private Path directory;

  private ClientConfig loadConfig(String text) throws IOException {
    return ClientConfig.load(Files.writeString(directory.resolve("client.json"), text));
  }

  @Test
  void editedFileGivesTheSameConfigurationAsACleanOne() throws IOException {
    ClientConfig config =
        loadConfig(
            "\uFEFF{\r\n\"endpoints\": [\"https://localhost:7401/\"],\r\n\"token\": \"secret \", \"ca_certificate\": \"ca.pem\"}\r\n\r\n");

    assertThat(config)
        .isEqualTo(
            new ClientConfig(
                List.of(URI.create("https://localhost:7401")),
                "secret",
                directory.resolve("ca.pem")));
    assertThat(loadConfig(config.toJson())).isEqualTo(config);
    assertThat(config.toString()).doesNotContain("secret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"token": secret}                                                              | client.json:1
      {"token": "secret"}                                                            | are required
      {"endpoints": [], "token": "secret", "ca_certificate": "c"}                    | is empty
      {"endpoints": ["http://localhost"], "token": "secret", "ca_certificate": "c"}  | https://HOST:PORT
      {"endpoints": ["https://localhost"], "token": "secret x", "ca_certificate": "c"} | without spaces
      """)
  void invalidFileNamesTheCauseButNotTheToken(String text, String expectedMessage) {
    assertThatThrownBy(() -> loadConfig(text))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
  }
}
