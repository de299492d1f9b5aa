package dev.freezeframe.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class SlicedExecutorTest {
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private final Executor sliced = new SlicedExecutor(queue::add, /* maxActionsPerSlice= */ 2);

  @Test
  void otherWorkWaitsForOneSlice() {
    List.of("a", "b", "c", "d", "e").forEach(name -> sliced.execute(() -> events.add(name)));
    queue.add(() -> events.add("other"));

    runUntilIdle();

    assertThat(events).containsExactly("a", "b", "other", "c", "d", "e");
  }

  @Test
  void actionsAddedDuringAndAfterTheLastSliceRun() {
    sliced.execute(() -> sliced.execute(() -> events.add("during")));
    runUntilIdle();
    sliced.execute(() -> events.add("after"));
    runUntilIdle();

    assertThat(events).containsExactly("during", "after");
  }

  private void runUntilIdle() {
    while (!queue.isEmpty()) {
      queue.remove().run();
    }
  }
}
