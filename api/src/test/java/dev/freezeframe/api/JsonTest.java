package dev.freezeframe.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  @ParameterizedTest
  @ValueSource(strings = {"1234567890123456789.01", "100.0", "0.10", "1E+400"})
  void publishedNumberKeepsItsDigits(String number) throws IOException {
    assertThat(Json.toText(Json.read(number.getBytes(UTF_8), JsonNode.class))).isEqualTo(number);
  }
}
