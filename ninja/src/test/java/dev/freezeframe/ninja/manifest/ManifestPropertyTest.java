package dev.freezeframe.ninja.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.workflow.InvalidWorkflowException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seeded properties of the parser. The system property {@code ninja.seeds} runs more seeds. */
class ManifestPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("ninja.seeds", 150);
  private static final int MUTATIONS_PER_SEED = 20;
  private static final byte[] SIGNIFICANT_BYTES = "$:|@= \n\r\t\0#{}./".getBytes(UTF_8);

  @TempDir Path directory;

  @Test
  void commandsEqualThoseOfNinja() throws IOException, InterruptedException {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "command -v ninja").start().waitFor() == 0,
        "ninja is not installed");
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new ManifestGenerator(new Random(seed), directory).writeManifest();
      Process ninja =
          new ProcessBuilder("ninja", "-t", "commands")
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .start();
      List<String> expected = ninja.inputReader(UTF_8).lines().toList();

      assertThat(ninja.waitFor()).as("seed %d: %s", seed, expected).isZero();
      assertThat(ManifestParserTest.listCommands(directory))
          .as("seed %d", seed)
          .isEqualTo(expected);
    }
  }

  @Test
  void mutatedManifestsLoadOrFailWithFileAndLine() throws IOException {
    int refusedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Path manifest = new ManifestGenerator(random, directory).writeManifest();
      byte[] original = Files.readAllBytes(manifest);
      for (int mutation = 0; mutation < MUTATIONS_PER_SEED; mutation++) {
        Files.delete(manifest);
        Files.write(manifest, mutateBytes(original, random));
        try {
          ManifestParserTest.listCommands(directory);
        } catch (InvalidWorkflowException e) {
          assertThat(e.getMessage()).as("seed %d", seed).containsPattern("^/[^:]+:[1-9][0-9]*: .");
          refusedCount++;
        } catch (RuntimeException e) {
          throw new AssertionError("seed " + seed + ", mutation " + mutation, e);
        }
      }
    }
    assertThat(refusedCount).isStrictlyBetween(0, SEED_COUNT * MUTATIONS_PER_SEED);
  }

  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int offset = random.nextInt(bytes.length);
      int otherOffset = random.nextInt(bytes.length);
      switch (random.nextInt(5)) {
        case 0 -> bytes = Arrays.copyOf(bytes, offset + 1);
        case 1 -> bytes[offset] = (byte) random.nextInt(256);
        case 2 ->
            System.arraycopy(
                original,
                otherOffset,
                bytes,
                offset,
                Math.min(random.nextInt(80), bytes.length - Math.max(offset, otherOffset)));
        default -> bytes[offset] = SIGNIFICANT_BYTES[random.nextInt(SIGNIFICANT_BYTES.length)];
      }
    }
    return bytes;
  }
}
