package dev.freezeframe.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NightlyWorkloadGeneratorTest {
  @Test
  void fullSizeHasTheDocumentedShape() {
    Workload workload = createGenerator(30_000).generateWorkload(1);

    assertThat(workload.getTasks()).hasSize(30_000);
    assertThat(workload.sumOption(TaskOption.OUTPUT_BYTES) / 1e12).isBetween(2.99, 3.01);
    assertThat(workload.getTasks().stream().mapToInt(task -> task.getProducers().size()).max())
        .hasValue(17_000);
    Map<GeneratedTask, Long> consumerCounts =
        workload.getTasks().stream()
            .flatMap(task -> task.getProducers().stream())
            .collect(Collectors.groupingBy(task -> task, Collectors.counting()));
    assertThat(Collections.frequency(consumerCounts.values(), 2_000L)).isEqualTo(3);
  }

  @Test
  void seedDeterminesTheWorkflowFile(@TempDir Path directory) throws IOException {
    NightlyWorkloadGenerator generator = createGenerator(60);
    Path first = generator.generateWorkload(1).writeFile(directory);

    assertThat(generator.generateWorkload(1).writeFile(directory)).hasSameBinaryContentAs(first);
    assertThat(Files.mismatch(generator.generateWorkload(2).writeFile(directory), first))
        .isNotNegative();
  }

  private static NightlyWorkloadGenerator createGenerator(int taskCount) {
    return new NightlyWorkloadGenerator(
        taskCount, NightlyWorkloadGenerator.FULL_MEAN_OUTPUT_BYTES, 1, Duration.ofMillis(100));
  }
}
