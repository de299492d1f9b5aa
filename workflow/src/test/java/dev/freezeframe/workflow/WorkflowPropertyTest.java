package dev.freezeframe.workflow;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.freezeframe.protocol.TaskPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded properties of the reader. */
class WorkflowPropertyTest {
  private static final int[] ALPHABET =
      "ab01 \t\n\"'\\:#,-*&!|>%@{}[]<?./é中😀".codePoints().toArray();
  private static final String YAML =
      """
      x-common: &common {retries: 1, resources: {cpus: 2, memory: 1GiB}}
      tasks:
        a:
          <<: *common
          run: |
            echo "a" > out
          outputs: [out]
        b: {run: "cat\\x20out", inputs: [out], timeout: 5s, env: {A: 'b'}}
      """;

  @TempDir Path directory;

  @Test
  void bothParsersPreserveArbitraryText() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      String name = createText(random, 20);
      // Some commands are long enough to cross the scanner's buffer boundaries.
      String command = createText(random, seed % 30 == 0 ? 300_000 : 100);
      TaskPlan expected = TaskPlan.newBuilder().setName(name).setCommand(command).build();

      for (String fileName : List.of("w.json", "w.yaml")) {
        Path file = Files.writeString(directory.resolve(fileName), formatJson(name, command));
        assertThat(WorkflowReader.read(file).toPlan(List.of()).getTasksList())
            .as("seed %d, %s", seed, fileName)
            .containsExactly(expected);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"w.yaml", "w.json"})
  void mutatedFileIsReadOrRefusedWithLine(String fileName) throws IOException {
    String original = fileName.endsWith("json") ? formatJson("a", "echo") : YAML;
    int refusalCount = 0;
    for (int seed = 0; seed < 3000; seed++) {
      Path file =
          Files.writeString(directory.resolve(fileName), mutateText(original, new Random(seed)));
      try {
        WorkflowReader.read(file);
      } catch (RuntimeException e) {
        assertThat(e)
            .as("seed %d", seed)
            .isInstanceOf(InvalidWorkflowException.class)
            .hasMessageMatching("(?s)" + Pattern.quote(file.toString()) + ":[1-9]\\d*: .+");
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1000, 2999);
  }

  private static String mutateText(String text, Random random) {
    List<Integer> codePoints = new ArrayList<>(text.codePoints().boxed().toList());
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      int index = random.nextInt(codePoints.size());
      if (random.nextBoolean()) {
        codePoints.remove(/* index */ index);
      } else {
        codePoints.add(index, ALPHABET[random.nextInt(ALPHABET.length)]);
      }
    }
    return codePoints.stream().map(codePoint -> Character.toString(codePoint)).collect(joining());
  }

  private static String createText(Random random, int maxLength) {
    StringBuilder text = new StringBuilder("x");
    random
        .ints(random.nextInt(maxLength), 0, ALPHABET.length)
        .forEach(index -> text.appendCodePoint(ALPHABET[index]));
    return text.toString();
  }

  private static String formatJson(String name, String command) {
    JsonStringEncoder encoder = JsonStringEncoder.getInstance();
    return "{\"tasks\": {\"%s\": {\"run\": \"%s\"}}}"
        .formatted(
            new String(encoder.quoteAsString(name)), new String(encoder.quoteAsString(command)));
  }
}
