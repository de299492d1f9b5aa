package dev.freezeframe.coordinator.profile;

import dev.freezeframe.api.profile.MachineProfile;
import dev.freezeframe.api.profile.MachineProfile.Cause;
import dev.freezeframe.coordinator.state.RunStates;
import dev.freezeframe.coordinator.state.RunView;
import dev.freezeframe.protocol.ActivityReport;
import dev.freezeframe.protocol.EpochEvent;
import dev.freezeframe.protocol.UsageReply;
import dev.freezeframe.protocol.UsageRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Builds the {@link MachineProfile} of a run. It visits every task, so the control thread does not
 * use it.
 */
public final class MachineProfiler {
  private static final int MAX_PHASE_COUNT = 12;
  private static final int MAX_LATE_MACHINE_COUNT = 10;

  /** What follows the phase in a task ID, as in {@code compile/main.o} or {@code shard-17}. */
  private static final Pattern PHASE_SUFFIX =
      Pattern.compile("(?<=.)(/.*|[-_. ]?\\d+)$", Pattern.DOTALL);

  private final RunView run;
  private final long durationMs;
  private final RunSpans spans;
  private final UnaryOperator<String> findMachine;
  private final List<Span> executions;
  private final MachineProfile.Phase total;

  /**
   * {@code findMachine} maps a worker's ID to its machine. The others are as for {@link
   * RunProfiler}.
   */
  public MachineProfiler(
      RunView run,
      List<ActivityReport.Activity> activities,
      long wallTimeMs,
      UnaryOperator<String> findMachine) {
    this.run = run;
    this.durationMs = RunStates.getRunningTimeMs(run.header(), wallTimeMs);
    this.spans = new RunSpans(run, activities, durationMs);
    this.findMachine = findMachine;
    this.executions = spans.listSpans().filter(span -> span.worker().isPresent()).toList();
    this.total = describePhase("(all)", executions);
  }

  /** Returns the machines that have executed an attempt. */
  public Collection<String> listMachines() {
    return findLastSpans(executions).keySet();
  }

  /** Asks for two windows: until 90% of the machines were done, and the whole run. */
  public UsageRequest createUsageRequest(long wallTimeMs) {
    return UsageRequest.newBuilder()
        .addWindows(createWindow(total.ninetyPercentDoneMs(), wallTimeMs))
        .addWindows(createWindow(durationMs, wallTimeMs))
        .build();
  }

  /** {@code repliesByMachine} has the workers' replies to {@link #createUsageRequest}. */
  public MachineProfile buildProfile(Map<String, List<UsageReply>> repliesByMachine) {
    return new MachineProfile(
        run.header().getId(),
        durationMs,
        listPhases(),
        total,
        MachineUsage.sumUsage(repliesByMachine.values(), /* windowIndex= */ 0).orElse(null),
        findLastSpans(executions).entrySet().stream()
            .filter(last -> last.getValue().endMs() >= total.ninetyPercentDoneMs())
            .sorted(Comparator.comparingLong(last -> -last.getValue().endMs()))
            .limit(MAX_LATE_MACHINE_COUNT)
            .map(
                last ->
                    describeLateMachine(
                        last.getKey(),
                        last.getValue(),
                        repliesByMachine.getOrDefault(last.getKey(), List.of())))
            .toList());
  }

  /** The run has been running from each epoch's start for as long as its clock then advanced. */
  private UsageRequest.Window createWindow(long endMs, long wallTimeMs) {
    UsageRequest.Window.Builder window = UsageRequest.Window.newBuilder();
    long nextStartMs = endMs;
    for (EpochEvent event : run.history().reversed()) {
      if (event.getRunningTimeMs() < nextStartMs) {
        window
            .addIntervalsBuilder()
            .setStartAgeMs(Math.max(0, wallTimeMs - event.getTimeMs()))
            .setDurationMs(nextStartMs - event.getRunningTimeMs());
        nextStartMs = event.getRunningTimeMs();
      }
    }
    return window.build();
  }

  private List<MachineProfile.Phase> listPhases() {
    List<Map.Entry<String, List<Span>>> groups =
        new ArrayList<>(
            executions.stream().collect(Collectors.groupingBy(this::getPhaseName)).entrySet());
    groups.sort(
        Comparator.<Map.Entry<String, List<Span>>>comparingInt(group -> -group.getValue().size())
            .thenComparing(Map.Entry::getKey));
    if (groups.size() > MAX_PHASE_COUNT) {
      List<Map.Entry<String, List<Span>>> smallGroups =
          groups.subList(MAX_PHASE_COUNT - 1, groups.size());
      List<Span> others = smallGroups.stream().flatMap(group -> group.getValue().stream()).toList();
      smallGroups.clear();
      groups.add(Map.entry("(other)", others));
    }
    return groups.stream()
        .map(group -> describePhase(group.getKey(), group.getValue()))
        .sorted(Comparator.comparingLong(MachineProfile.Phase::halfDoneMs))
        .toList();
  }

  private String getPhaseName(Span span) {
    return PHASE_SUFFIX.matcher(run.graph().getTaskName(span.task())).replaceFirst("");
  }

  private MachineProfile.Phase describePhase(String name, List<Span> members) {
    long[] doneMs = sortValues(findLastSpans(members).values(), Span::endMs);
    return new MachineProfile.Phase(
        name,
        members.size(),
        doneMs.length,
        getPercentile(doneMs, 50),
        getPercentile(doneMs, 90),
        getPercentile(doneMs, 100),
        computePercentiles(members, span -> span.phases().getInputMs()),
        computePercentiles(members, Span::executionMs),
        computePercentiles(members, span -> span.phases().getSaveMs()));
  }

  private Map<String, Span> findLastSpans(List<Span> members) {
    return members.stream()
        .collect(
            Collectors.toMap(
                span -> findMachine.apply(span.worker().orElseThrow()),
                Function.identity(),
                BinaryOperator.maxBy(Comparator.comparingLong(Span::endMs))));
  }

  /** Names the step of the last task that took longest after half of the machines were done. */
  private MachineProfile.LateMachine describeLateMachine(
      String machine, Span span, List<UsageReply> replies) {
    var dependency = spans.findLastDependency(span);
    Map<Cause, Long> endsMs = new EnumMap<>(Cause.class);
    endsMs.put(Cause.DEPENDENCY, Math.min(span.startMs(), dependency.map(Span::endMs).orElse(0L)));
    endsMs.put(Cause.EARLIER_ATTEMPT, spans.computeReadyMs(span));
    endsMs.put(Cause.QUEUE, span.startMs() + span.phases().getSlotWaitMs());
    endsMs.put(Cause.INPUT, span.getExecutionStartMs());
    endsMs.put(Cause.EXECUTION, span.getExecutionEndMs());
    endsMs.put(Cause.SAVE, span.endMs());
    // The machine that defines the half has no time after it.
    long startMs = span.endMs() > total.halfDoneMs() ? total.halfDoneMs() : 0;
    Cause cause = Cause.EXECUTION;
    long causeMs = 0;
    for (Map.Entry<Cause, Long> step : endsMs.entrySet()) {
      if (step.getValue() - startMs > causeMs) {
        cause = step.getKey();
        causeMs = step.getValue() - startMs;
      }
      startMs = Math.max(startMs, step.getValue());
    }
    return new MachineProfile.LateMachine(
        machine,
        span.endMs(),
        run.graph().getTaskName(span.task()),
        cause,
        causeMs,
        dependency.map(last -> run.graph().getTaskName(last.task())).orElse(null),
        MachineUsage.sumUsage(List.of(replies), /* windowIndex= */ 1)
            .map(usage -> usage.computeShare(usage.stolenCpuMs()))
            .orElse(null));
  }

  private static MachineProfile.Percentiles computePercentiles(
      List<Span> members, ToLongFunction<Span> getValue) {
    long[] values = sortValues(members, getValue);
    return new MachineProfile.Percentiles(getPercentile(values, 50), getPercentile(values, 99));
  }

  private static long[] sortValues(Collection<Span> members, ToLongFunction<Span> getValue) {
    return members.stream().mapToLong(getValue).sorted().toArray();
  }

  /** Uses the nearest rank, and returns 0 without values. */
  private static long getPercentile(long[] sortedValues, int percent) {
    return sortedValues.length == 0
        ? 0
        : sortedValues[(int) Math.ceilDiv((long) sortedValues.length * percent, 100) - 1];
  }
}
