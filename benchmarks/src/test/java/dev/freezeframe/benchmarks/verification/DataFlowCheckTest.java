package dev.freezeframe.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.benchmarks.workload.FanOutWorkloadGenerator;
import dev.freezeframe.benchmarks.workload.GeneratedTask;
import dev.freezeframe.benchmarks.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DataFlowCheckTest {
  private final Workload workload =
      new FanOutWorkloadGenerator(1, 1, 8, Duration.ofMillis(100)).generateWorkload("test");

  @Test
  void matchingReportsPass() {
    assertThat(findViolations(Map.of(0, 5L), 42)).isEmpty();
  }

  @Test
  void inputFromAnotherAttemptIsAViolation() {
    assertThat(findViolations(Map.of(0, 5L), 41))
        .containsExactly("live/1 read other data than its producers wrote");
  }

  @Test
  void lostAndDuplicatedMessagesAreViolations() {
    assertThat(findViolations(Map.of(), 42))
        .containsExactly("producer/0 sent 5 messages to live/1, which received 0");
    assertThat(findViolations(Map.of(0, 6L), 42))
        .containsExactly("producer/0 sent 5 messages to live/1, which received 6");
  }

  private List<String> findViolations(Map<Integer, Long> receivedCounts, long inputChecksum) {
    TaskReport producer = new TaskReport(List.of(), Map.of(1, 5L), Map.of(), List.of(), 0, 42, 0);
    TaskReport consumer =
        new TaskReport(List.of(), Map.of(), receivedCounts, List.of(), inputChecksum, 0, 0);
    List<GeneratedTask> tasks = workload.getTasks();
    return DataFlowCheck.findViolations(
        workload, Map.of(tasks.get(0), producer, tasks.get(1), consumer));
  }
}
