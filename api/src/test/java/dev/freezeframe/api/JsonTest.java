package dev.freezeframe.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.inspection.TaskInspection;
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-0.0",
        "-0",
        "1e99999999999",
        "0.10",
        "[-0.0,{\"a\":1e-99999999999},null,\"b\",7]"
      })
  void inspectionKeepsTheValueOfAVariable(String value) throws IOException {
    byte[] reply = ("{\"variables\":{\"x\":" + value + ",\"y\":null}}").getBytes(UTF_8);

    assertThat(Json.read(reply, TaskInspection.class).variables())
        .hasToString("{x=" + value + ", y=null}");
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
