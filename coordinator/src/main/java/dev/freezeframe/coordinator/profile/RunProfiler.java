package dev.freezeframe.coordinator.profile;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.profile.AttemptOutcome;
import dev.freezeframe.api.profile.RunProfile;
import dev.freezeframe.api.profile.Timeline;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.TaskState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds the profile of a run. It visits every task, so the control thread does not use it. */
public final class RunProfiler {
  private final RunView run;
  private final long durationMs;
  private final RunSpans spans;
  private final CriticalPathFinder pathFinder;
  private final List<Span> criticalPath;
  private final List<Span> executions;

  /** {@code activities} are by task index, and {@code wallTimeMs} is from the leader's clock. */
  public RunProfiler(RunView run, List<ActivityReport.Activity> activities, long wallTimeMs) {
    this.run = run;
    this.durationMs = RunStates.getRunningTimeMs(run.header(), wallTimeMs);
    this.spans = new RunSpans(run, activities, durationMs);
    this.pathFinder = new CriticalPathFinder(run.graph(), spans);
    this.criticalPath = pathFinder.findPath();
    this.executions =
        spans
            .listSpans()
            .filter(span -> span.worker().isPresent())
            .sorted(Comparator.comparingLong(Span::startMs))
            .toList();
  }

  public RunProfile buildProfile(boolean includesTimeline) {
    return new RunProfile(
        run.header().getId(),
        run.header().getEpoch(),
        RunState.valueOf(run.header().getState().name()),
        durationMs,
        spans.isComplete(),
        new RunProfile.Totals(
            executions.size(),
            listReuseTimesMs().size(),
            sumExecutions(span -> span.getQueueMs(spans.computeReadyMs(span))),
            sumExecutions(span -> span.phases().getInputMs()),
            sumExecutions(Span::executionMs),
            sumExecutions(span -> span.phases().getSaveMs())),
        pathFinder.describePath(criticalPath, computeConfirmationMs()),
        includesTimeline ? buildTimeline() : null);
  }

  private long computeConfirmationMs() {
    boolean hasSucceeded = RunState.valueOf(run.header().getState().name()) == RunState.SUCCEEDED;
    return hasSucceeded && !criticalPath.isEmpty()
        ? Math.max(0, durationMs - criticalPath.getLast().endMs())
        : 0;
  }

  /** Returns when each task that has a reused result got it, by task ID. */
  Map<String, Long> listReuseTimesMs() {
    Map<String, Long> timesMs = new LinkedHashMap<>();
    for (int task = 0; task < run.tasks().size(); task++) {
      if (run.tasks().get(task).getPhase() != TaskState.Phase.SUCCEEDED
          || run.graph().getTask(task).getEdge().getPhony()) {
        continue;
      }
      List<Span> taskSpans = spans.getSpans(task);
      if (taskSpans.isEmpty()) {
        timesMs.put(run.graph().getTaskName(task), 0L);
      } else if (taskSpans.getLast().outcome() == AttemptOutcome.REUSED) {
        timesMs.put(run.graph().getTaskName(task), taskSpans.getLast().endMs());
      }
    }
    return timesMs;
  }

  Timeline buildTimeline() {
    List<String> workers =
        executions.stream().map(span -> span.worker().orElseThrow()).distinct().sorted().toList();
    Map<String, LaneAllocator> allocators = new HashMap<>();
    List<Integer> lanes = new ArrayList<>();
    for (Span span : executions) {
      lanes.add(
          allocators
              .computeIfAbsent(span.worker().orElseThrow(), _ -> new LaneAllocator())
              .allocateLane(span.startMs(), span.getSaveEndMs()));
    }
    Map<Integer, Span> criticalSpans =
        criticalPath.stream().collect(Collectors.toMap(Span::task, span -> span));
    return new Timeline(
        IntStream.range(0, run.tasks().size()).mapToObj(run.graph()::getTaskName).toList(),
        workers,
        run.history().stream()
            .filter(EpochEvent::hasRunningTimeMs)
            .map(this::describeEvent)
            .toList(),
        new Timeline.AttemptColumns(
            mapExecutions(Span::task),
            mapExecutions(Span::attempt),
            mapExecutions(span -> Collections.binarySearch(workers, span.worker().orElseThrow())),
            lanes,
            mapExecutions(Span::outcome),
            mapExecutions(span -> span.equals(criticalSpans.get(span.task()))),
            mapExecutions(spans::computeReadyMs),
            mapExecutions(Span::startMs),
            mapExecutions(Span::getInputEndMs),
            mapExecutions(Span::getExecutionStartMs),
            mapExecutions(Span::getExecutionEndMs),
            mapExecutions(Span::getSaveEndMs),
            mapExecutions(span -> span.getQueueMs(spans.computeReadyMs(span)))));
  }

  private Timeline.Marker describeEvent(EpochEvent event) {
    return new Timeline.Marker(
        event.getRunningTimeMs(),
        event.getEpoch(),
        Json.formatEnum(event.getKind()),
        event.hasTask() ? run.graph().getTaskName(event.getTask()) : null);
  }

  private long sumExecutions(ToLongFunction<Span> value) {
    return executions.stream().mapToLong(value).sum();
  }

  private <T> List<T> mapExecutions(Function<Span, T> value) {
    return executions.stream().map(value).toList();
  }
}
