package dev.freezeframe.simulator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Simulated time, the events that are due in it, and the one source of randomness. */
final class EventQueue {
  private record Event(long dueNanos, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final Queue<Event> events = new PriorityQueue<>();
  private final long seed;
  private final RandomGenerator random;
  private Optional<Consumer<String>> traceOutput = Optional.empty();
  private long nowNanos;
  private long eventCount;

  EventQueue(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  long getSeed() {
    return seed;
  }

  long getNanoTime() {
    return nowNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  void schedule(Duration delay, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delay.toNanos()), ++eventCount, action));
  }

  void runNextEvent() {
    Event event = events.remove();
    nowNanos = event.dueNanos();
    event.action().run();
  }

  boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Returns a value from {@code min} to {@code max}, both included. */
  int drawInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  long drawLong() {
    return random.nextLong();
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a log-uniform duration from a thousandth of {@code maxMs} up to it. */
  Duration drawDuration(double maxMs) {
    return Duration.ofNanos((long) (maxMs * 1e6 * StrictMath.pow(1000, -random.nextDouble())));
  }

  void enableTrace(Consumer<String> output) {
    traceOutput = Optional.of(output);
  }

  /** Writes one line, without the identity hash codes that would differ between two runs. */
  void writeTrace(Object subject, String event, Object detail) {
    traceOutput.ifPresent(
        output ->
            output.accept(
                "%11.6f %s %s %s"
                    .formatted(
                        nowNanos / 1e9,
                        subject,
                        event,
                        detail.toString().replaceAll("(@\\p{XDigit}+)?\\s+", " "))));
  }
}
