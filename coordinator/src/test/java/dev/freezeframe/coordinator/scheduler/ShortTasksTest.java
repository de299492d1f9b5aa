package dev.freezeframe.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShortTasksTest {
  private static final List<String> NAMES =
      List.of("lint-a", "lint-b", "shard1", "shard22", "server", "test-a");

  private final ShortTasks workflow = ShortTasks.createForWorkflow(NAMES::get);

  @Test
  void queuesOnlyTheGroupsThatHaveProvedShort() {
    assertThat(listQueueableNames()).isEmpty();

    recordDurations("lint-a", 100, 3);
    recordDurations("shard1", 100, 3);
    recordDurations("server", 1, 3);
    recordDurations("test-a", 100, 30);

    assertThat(listQueueableNames()).containsExactly("lint-a", "lint-b", "shard1", "shard22");
    recordDurations("shard22", 1, 5000);
    assertThat(listQueueableNames()).containsExactly("lint-a", "lint-b");
  }

  @Test
  void queuesNothingWhileATaskThatMayBeLongIsAssigned() {
    recordDurations("lint-a", 100, 3);
    workflow.setAssigned(NAMES.indexOf("lint-a"), true);
    workflow.setAssigned(NAMES.indexOf("server"), true);
    assertThat(listQueueableNames()).isEmpty();

    workflow.setAssigned(NAMES.indexOf("server"), false);
    assertThat(listQueueableNames()).contains("lint-b");
  }

  @Test
  void queuesEveryEdgeOnceOneWasShort() {
    ShortTasks build = ShortTasks.createForNinjaBuild();
    build.setAssigned(0, true);
    assertThat(build.isQueueable(2)).isFalse();

    build.recordDuration(1, 500);
    assertThat(build.isQueueable(2)).isTrue();
  }

  private void recordDurations(String name, int taskCount, long durationMs) {
    for (int index = 0; index < taskCount; index++) {
      workflow.recordDuration(NAMES.indexOf(name), durationMs);
    }
  }

  private List<String> listQueueableNames() {
    return IntStream.range(0, NAMES.size())
        .filter(workflow::isQueueable)
        .mapToObj(NAMES::get)
        .toList();
  }
}
