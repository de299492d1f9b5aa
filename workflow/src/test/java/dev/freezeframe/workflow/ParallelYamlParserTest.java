package dev.freezeframe.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ParallelYamlParserTest {
  private static final Path FILE = Path.of("workflow.yaml");
  private static final int SEED_COUNT = 3_000;
  private static final String HEADER = "name: größe\nx-base: &base {run: a}\ntasks: # all\n\n";
  private static final String PLAIN_TASK = "  task-N:\n    run: echo N\n";

  /** Text that looks like a task boundary, depends on other tasks, or is invalid. */
  private static final List<String> UNUSUAL_FRAGMENTS =
      List.of(
          "  \"quoted N\": {run: a}\n",
          "  empty-N:\n",
          "  keep-N:\n    run: |+\n      a\n\n\n",
          "  folded-N:\n    run: a\n      b\n  # comment\n",
          "  text-N:\n    run: \"a\n  b: c\n  d: e\"\n",
          "  flow-N: {\n  run: a,\n  retries: 1\n  }\n",
          "  alias-N: *base\n",
          "  merge-N:\n    <<: *base\n",
          "  redefine-N: &base {run: N}\n",
          "  define-N: &other {run: N}\n",
          "  other-N: *other\n",
          "  <<: {task-1: {run: merged}}\n",
          "<<: {tasks: {merged: a}}\n",
          "  ? key-N\n  : {run: a}\n",
          "  return-N:\r    run: a\n",
          "pools:\n  link: 1\n",
          "tasks:\n",
          "---\n",
          "...\n",
          "  scalar\n",
          " dedented: a\n",
          "\ttab: a\n");

  @Test
  void resultIsThatOfTheSequentialParser() {
    int parsedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      String text = generateDocument(random);
      byte[] content = text.getBytes(UTF_8);

      Optional<Node> parsed = ParallelYamlParser.tryParse(FILE, content, random.nextInt(2, 20));

      if (parsed.isPresent()) {
        parsedCount++;
        assertThat(parsed)
            .as("seed %d:%n%s", seed, text)
            .contains(YamlDocumentParser.parseText(FILE, content));
      }
    }
    assertThat(parsedCount).isGreaterThan(SEED_COUNT / 4);
  }

  private static String generateDocument(RandomGenerator random) {
    StringBuilder text = new StringBuilder(HEADER);
    for (int index = random.nextInt(2, 10); index >= 0; index--) {
      String fragment =
          random.nextInt(4) == 0
              ? UNUSUAL_FRAGMENTS.get(random.nextInt(UNUSUAL_FRAGMENTS.size()))
              : PLAIN_TASK;
      text.append(fragment.replace("N", Integer.toString(index)));
    }
    return random.nextBoolean()
        ? text.toString()
        : "\uFEFF" + text.toString().replace("\n", "\r\n");
  }
}
