package dev.freezeframe.coordinator.node;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the events of many sources on a single-threaded executor. An event overtakes the less urgent
 * events of other sources, but never one of its own source: those inherit its priority.
 *
 * <p>Only one slice of events is in the executor's queue, so however many wait here, they delay its
 * other work by one slice. A further slice, which ends with the last {@link Priority#DEBUGGER}
 * event, may be in its urgent queue. Thread-safe.
 */
final class PriorityEventQueue {
  /** In descending order of urgency. */
  enum Priority {
    DEBUGGER,
    LEASE,
    NORMAL
  }

  private static final class Event {
    final String source;

    /** Null once the event has been taken. */
    @Nullable Runnable action;

    Event(String source, Runnable action) {
      this.source = source;
      this.action = action;
    }
  }

  private final Executor executor;
  private final Executor urgentExecutor;
  private final int maxEventsPerSlice;
  private final IntConsumer backlogListener;
  private final Map<String, Queue<Event>> eventsBySource = new HashMap<>();

  /** Keeps an event that has inherited a higher priority until it reaches the head. */
  private final Map<Priority, Queue<Event>> eventsByPriority = new EnumMap<>(Priority.class);

  private int waitingEventCount;
  private boolean isSliceScheduled;
  private boolean isUrgentSliceScheduled;

  /** After each slice, {@code backlogListener} gets the number of events that still wait. */
  PriorityEventQueue(
      Executor executor,
      Executor urgentExecutor,
      int maxEventsPerSlice,
      IntConsumer backlogListener) {
    this.urgentExecutor = urgentExecutor;
    this.executor = executor;
    this.maxEventsPerSlice = maxEventsPerSlice;
    this.backlogListener = backlogListener;
  }

  synchronized void addEvent(String source, Priority priority, Runnable action) {
    Event event = new Event(source, action);
    eventsBySource.computeIfAbsent(source, _ -> new ArrayDeque<>(2)).add(event);
    eventsByPriority.computeIfAbsent(priority, _ -> new ArrayDeque<>()).add(event);
    waitingEventCount++;
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      executor.execute(this::runSlice);
    }
    if (priority == Priority.DEBUGGER && !isUrgentSliceScheduled) {
      isUrgentSliceScheduled = true;
      urgentExecutor.execute(this::runUrgentSlice);
    }
  }

  private void runSlice() {
    runEvents(Priority.NORMAL);
    backlogListener.accept(finishSlice());
  }

  private void runUrgentSlice() {
    runEvents(Priority.DEBUGGER);
    finishUrgentSlice();
  }

  private void runEvents(Priority lowestPriority) {
    for (int index = 0; index < maxEventsPerSlice; index++) {
      Runnable action = takeAction(lowestPriority);
      if (action == null) {
        break;
      }
      action.run();
    }
  }

  private synchronized @Nullable Runnable takeAction(Priority lowestPriority) {
    Event event = findMostUrgentEvent(lowestPriority);
    return event == null ? null : takeOldestAction(event.source);
  }

  private @Nullable Event findMostUrgentEvent(Priority lowestPriority) {
    for (Map.Entry<Priority, Queue<Event>> entry : eventsByPriority.entrySet()) {
      Queue<Event> events = entry.getValue();
      while (!events.isEmpty() && events.element().action == null) {
        events.remove();
      }
      if (!events.isEmpty() && entry.getKey().compareTo(lowestPriority) <= 0) {
        return events.element();
      }
    }
    return null;
  }

  private synchronized void finishUrgentSlice() {
    isUrgentSliceScheduled = findMostUrgentEvent(Priority.DEBUGGER) != null;
    if (isUrgentSliceScheduled) {
      urgentExecutor.execute(this::runUrgentSlice);
    }
  }

  private Runnable takeOldestAction(String source) {
    Queue<Event> events = requireNonNull(eventsBySource.get(source));
    Event event = events.remove();
    if (events.isEmpty()) {
      eventsBySource.remove(source);
    }
    waitingEventCount--;
    Runnable action = requireNonNull(event.action);
    event.action = null;
    return action;
  }

  /** Returns the number of waiting events. */
  private synchronized int finishSlice() {
    isSliceScheduled = waitingEventCount > 0;
    if (isSliceScheduled) {
      executor.execute(this::runSlice);
    }
    return waitingEventCount;
  }
}
