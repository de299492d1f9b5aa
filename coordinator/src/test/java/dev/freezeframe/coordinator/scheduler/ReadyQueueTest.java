package dev.freezeframe.coordinator.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.Requirements;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadyQueueTest {
  private static final MachineId HOLDER = new MachineId("holder");
  private static final MachineId OTHER = new MachineId("other");
  private static final long[] PRIORITIES = {100, 90, 60, 40};

  private final ReadyQueue queue =
      new ReadyQueue(Requirements.getDefaultInstance(), task -> PRIORITIES[task]);

  @BeforeEach
  void addTasks() {
    queue.addTask(0, List.of(), false);
    queue.addTask(1, List.of(new InputLocality(HOLDER, 10)), false);
    queue.addTask(2, List.of(new InputLocality(HOLDER, 20)), false);
    queue.addTask(3, List.of(new InputLocality(HOLDER, 30)), true);
  }

  @Test
  void givesTheFirstTaskToAMachineWithoutInputs() {
    assertThat(queue.chooseTask(OTHER)).hasValue(0);
  }

  @Test
  void prefersLocalInputOnlyAmongSimilarPriorities() {
    assertThat(queue.chooseTask(HOLDER)).hasValue(2);
  }

  @Test
  void skipsTasksThatHaveLeftTheQueue() {
    queue.removeTask(2);
    assertThat(queue.chooseTask(HOLDER)).hasValue(1);

    queue.removeTask(1);
    assertThat(queue.chooseTask(HOLDER)).hasValue(0);
  }

  @Test
  void givesARestrictedTaskOnlyToAHolder() {
    List.of(0, 1, 2).forEach(queue::removeTask);
    assertThat(queue.chooseTask(HOLDER)).hasValue(3);
    assertThat(queue.chooseTask(OTHER)).isEmpty();

    queue.liftRestriction(3);
    assertThat(queue.chooseTask(OTHER)).hasValue(3);
  }
}
