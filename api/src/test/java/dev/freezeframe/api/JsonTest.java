package dev.freezeframe.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  @ParameterizedTest
  @ValueSource(strings = {"1234567890123456789.01", "100.0", "0.10", "1E+400"})
  void publishedNumberKeepsItsDigits(String number) throws IOException {
    assertThat(Json.toText(Json.read(number.getBytes(UTF_8), JsonNode.class))).isEqualTo(number);
  }

  @Test
  void objectWithManySimilarKeysIsRead() throws IOException {
    Map<String, String> results = new LinkedHashMap<>();
    for (int index = 0; index < 20_400; index++) {
      results.put(
          "test/matrix/config%02d/suite%02d/shard%02d/run"
              .formatted(index / 600, index / 30 % 20, index % 30),
          "passed");
    }

    assertThat(Json.read(Json.toBytes(results), JsonNode.class)).hasSameSizeAs(results.keySet());
  }
}
