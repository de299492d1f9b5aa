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
    queue.addTask(0, List.of(), false);
    queue.addTask(1, List.of(new InputLocality("holder", 10)), false);
    queue.addTask(2, List.of(new InputLocality("holder", 20)), false);
    queue.addTask(3, List.of(new InputLocality("holder", 30)), true);
  }

  @Test
  void givesTheFirstTaskToAMachineWithoutInputs() {
    assertThat(queue.chooseTask("other")).hasValue(0);
  }

  @Test
  void prefersLocalInputOnlyAmongSimilarPriorities() {
    assertThat(queue.chooseTask("holder")).hasValue(2);
  }

  @Test
  void skipsTasksThatHaveLeftTheQueue() {
    queue.removeTask(2);
    assertThat(queue.chooseTask("holder")).hasValue(1);

    queue.removeTask(1);
    assertThat(queue.chooseTask("holder")).hasValue(0);
  }

  @Test
  void givesARestrictedTaskOnlyToAHolder() {
    List.of(0, 1, 2).forEach(queue::removeTask);
    assertThat(queue.chooseTask("holder")).hasValue(3);
    assertThat(queue.chooseTask("other")).isEmpty();

    queue.liftRestriction(3);
    assertThat(queue.chooseTask("other")).hasValue(3);
  }
}
