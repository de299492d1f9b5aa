package dev.freezeframe.coordinator.node;

import static dev.freezeframe.coordinator.node.PriorityEventQueue.Priority.DEBUGGER;
import static dev.freezeframe.coordinator.node.PriorityEventQueue.Priority.LEASE;
import static dev.freezeframe.coordinator.node.PriorityEventQueue.Priority.NORMAL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class PriorityEventQueueTest {
  private final Deque<Runnable> executorQueue = new ArrayDeque<>();
  private final List<String> events = new ArrayList<>();
  private final List<Integer> backlogs = new ArrayList<>();
  private final PriorityEventQueue queue =
      new PriorityEventQueue(
          executorQueue::add, executorQueue::addFirst, /* maxEventsPerSlice= */ 2, backlogs::add);

  @Test
  void otherWorkWaitsForOneSlice() {
    List.of("a1", "b1", "a2", "c1", "b2").forEach(name -> addEvent(name, NORMAL));
    executorQueue.add(() -> events.add("other"));

    runUntilIdle();

    assertThat(events).containsExactly("a1", "b1", "other", "a2", "c1", "b2");
    assertThat(backlogs).containsExactly(3, 1, 0);
  }

  @Test
  void urgentEventOvertakesOnlyOtherSources() {
    List.of("a1", "b1", "c1", "a2", "c2").forEach(name -> addEvent(name, NORMAL));
    addEvent("b2", LEASE);
    addEvent("c3", DEBUGGER);
    addEvent("c4", NORMAL);

    runUntilIdle();

    assertThat(events).containsExactly("c1", "c2", "c3", "b1", "b2", "a1", "a2", "c4");
  }

  @Test
  void debuggerEventsOvertakeOtherWork() {
    executorQueue.add(() -> events.add("other"));
    List.of("a1", "b1").forEach(name -> addEvent(name, NORMAL));
    List.of("b2", "c1").forEach(name -> addEvent(name, DEBUGGER));

    runUntilIdle();

    assertThat(events).containsExactly("b1", "b2", "c1", "other", "a1");
  }

  @Test
  void eventsAddedDuringAndAfterTheLastSliceRun() {
    queue.addEvent("a", NORMAL, () -> addEvent("a1", NORMAL));
    runUntilIdle();
    addEvent("a2", NORMAL);
    runUntilIdle();

    assertThat(events).containsExactly("a1", "a2");
  }

  /** The first letter of {@code name} is the source. */
  private void addEvent(String name, PriorityEventQueue.Priority priority) {
    queue.addEvent(name.substring(0, 1), priority, () -> events.add(name));
  }

  private void runUntilIdle() {
    while (!executorQueue.isEmpty()) {
      executorQueue.remove().run();
    }
  }
}
