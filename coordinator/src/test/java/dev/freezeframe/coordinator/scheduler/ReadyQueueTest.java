package dev.freezeframe.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Requirements;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadyQueueTest {
  private static final long[] PRIORITIES = {100, 90, 60, 40};

  private final ReadyQueue queue =
      new ReadyQueue(Requirements.getDefaultInstance(), task -> PRIORITIES[task]);

  @BeforeEach
  void addTasks() {
    queue.addTask(0, List.of());
    queue.addTask(1, List.of(new InputLocality("holder", 10)));
    queue.addTask(2, List.of(new InputLocality("holder", 20)));
    queue.addTask(3, List.of(new InputLocality("holder", 30)));
  }

  @Test
  void givesTheFirstTaskToAMachineWithoutInputs() {
    assertThat(queue.chooseTask("other")).isZero();
  }

  @Test
  void prefersLocalInputOnlyAmongSimilarPriorities() {
    assertThat(queue.chooseTask("holder")).isEqualTo(2);
  }

  @Test
  void skipsTasksThatHaveLeftTheQueue() {
    queue.removeTask(2);
    assertThat(queue.chooseTask("holder")).isEqualTo(1);

    queue.removeTask(1);
    assertThat(queue.chooseTask("holder")).isZero();
  }
}
