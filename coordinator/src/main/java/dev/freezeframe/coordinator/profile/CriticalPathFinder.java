package dev.freezeframe.coordinator.profile;

import dev.freezeframe.api.profile.AttemptOutcome;
import dev.freezeframe.api.profile.RunProfile;
import dev.freezeframe.coordinator.state.TaskGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows what each task waited for, back from the task that ended last. */
record CriticalPathFinder(TaskGraph graph, RunSpans spans) {
  /** Returns one span for each task on the path, first to last. */
  List<Span> findPath() {
    List<Span> path = new ArrayList<>();
    BitSet visitedTasks = new BitSet();
    Optional<Span> next = findFinalSpan();
    while (next.isPresent()) {
      Span span = next.get();
      path.add(span);
      visitedTasks.set(span.task());
      next =
          Stream.of(findAwaitedSender(span), spans.findLastDependency(span))
              .flatMap(Optional::stream)
              .filter(previous -> !visitedTasks.get(previous.task()))
              .findFirst();
    }
    return path.reversed();
  }

  /** Among running attempts, which all end now, this is the one with the longest remaining path. */
  private Optional<Span> findFinalSpan() {
    return spans
        .listSpans()
        .max(
            Comparator.comparingLong(Span::endMs)
                .thenComparing(span -> span.outcome() != AttemptOutcome.SUPERSEDED)
                .thenComparingLong(
                    span ->
                        span.outcome() == AttemptOutcome.RUNNING
                            ? graph.getPriority(span.task())
                            : 0)
                .thenComparingInt(span -> graph.getTopologicalRank(span.task())));
  }

  /** Returns the last sender, if the receiver mostly waited for messages until that one ended. */
  private Optional<Span> findAwaitedSender(Span receiver) {
    return spans
        .findLastSpan(
            Arrays.stream(graph.getSenders(receiver.task())).boxed().toList(), receiver.endMs())
        .filter(
            sender -> {
              long overlapMs = sender.endMs() - receiver.getExecutionStartMs();
              return overlapMs > 0 && receiver.phases().getReceiveWaitMs() > overlapMs / 2;
            });
  }

  /** The time in which the run confirmed its outputs extends the last task's save phase. */
  List<RunProfile.CriticalTask> describePath(List<Span> path, long confirmationMs) {
    return IntStream.range(0, path.size())
        .mapToObj(
            index ->
                describeSpan(
                    path.get(index),
                    index == 0 ? 0 : path.get(index - 1).endMs(),
                    index == path.size() - 1 ? confirmationMs : 0))
        .toList();
  }

  /** Leaves out the time before {@code previousEndMs}, in which a receiver overlaps its sender. */
  private RunProfile.CriticalTask describeSpan(Span span, long previousEndMs, long confirmationMs) {
    long readyMs = spans.computeReadyMs(span);
    long[] phasesMs = {
      span.getQueueMs(readyMs),
      span.phases().getInputMs(),
      span.executionMs(),
      span.phases().getSaveMs()
    };
    long overlapMs = Math.max(0, previousEndMs - readyMs);
    for (int index = 0; index < phasesMs.length; index++) {
      long removedMs = Math.min(overlapMs, phasesMs[index]);
      phasesMs[index] -= removedMs;
      overlapMs -= removedMs;
    }
    return new RunProfile.CriticalTask(
        graph.getTaskName(span.task()),
        span.attempt(),
        span.outcome(),
        span.worker().orElse(null),
        span.endMs() + confirmationMs,
        Math.max(0, readyMs - previousEndMs),
        phasesMs[0],
        phasesMs[1],
        phasesMs[2],
        phasesMs[3] + confirmationMs);
  }
}
