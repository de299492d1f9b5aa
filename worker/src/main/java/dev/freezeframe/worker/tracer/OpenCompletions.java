package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ProcessTable;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The threads that stay traced until their call is complete. A thread has only one tracer, so a
 * completion is an interruption if a process of the task may have tried to attach during it.
 */
final class OpenCompletions {
  /** Shorter than the start of {@code gdb}. */
  private static final Duration SEARCH_INTERVAL = Duration.ofMillis(25);

  /** Limits the searches of a task with many processes to a tenth of the time. */
  private static final int MIN_IDLE_RATIO = 9;

  /** The state of the task when a completion began. */
  private sealed interface Baseline {}

  private record RequestCount(OptionalLong value) implements Baseline {}

  /** For a task without a seccomp filter. */
  private record Processes(ProcessSnapshot snapshot) implements Baseline {}

  private record Completion(String description, Baseline baseline) {}

  private final Supplier<List<Integer>> pidSource;
  private final ProgramTraits traits;
  private final AttachmentCounter attachments;
  private final Consumer<String> interruptionListener;
  private final Map<TaskThread, Completion> completions = new ConcurrentHashMap<>();
  private long nextSearchNanos = System.nanoTime();

  OpenCompletions(
      Supplier<List<Integer>> pidSource,
      ProgramTraits traits,
      AttachmentCounter attachments,
      Consumer<String> interruptionListener) {
    this.pidSource = pidSource;
    this.traits = traits;
    this.attachments = attachments;
    this.interruptionListener = interruptionListener;
  }

  void openCompletion(TaskThread thread, String callName, ProcessTable table) {
    if (completions.containsKey(thread)) {
      return;
    }
    OptionalLong requestCount = attachments.findRequestCount();
    String description =
        "%s was traced until the end of its %s, so that no debugger of the task could attach"
            .formatted(thread.describeProcess(table), callName);
    Baseline baseline =
        requestCount.isPresent()
            ? new RequestCount(requestCount)
            : new Processes(readSnapshot(thread, table));
    completions.put(thread, new Completion(description, baseline));
  }

  /**
   * Runs {@code release}, which ends the tracing of {@code thread}. Processes end as soon as it
   * continues, so a snapshot is compared before. A request is refused until then, so the count is
   * compared after.
   */
  void closeCompletion(TaskThread thread, ProcessTable table, Runnable release) {
    Completion completion = completions.get(thread);
    if (completion != null && completion.baseline() instanceof Processes(ProcessSnapshot initial)) {
      if (readSnapshot(thread, table).mayHaveHadTracer(initial)) {
        interruptionListener.accept(completion.description());
      }
      completions.remove(thread);
    }
    release.run();
    if (completion != null && completion.baseline() instanceof RequestCount) {
      reportUnlessUnnoticed(completion);
      completions.remove(thread);
    }
  }

  /**
   * Finds a tracer that starts after the first snapshot of a completion and ends before the last.
   */
  void searchForTracerIfDue() {
    long startNanos = System.nanoTime();
    if (startNanos - nextSearchNanos < 0
        || completions.values().stream().noneMatch(open -> open.baseline() instanceof Processes)) {
      return;
    }
    List<Integer> tracerPids = listTracerPids();
    completions.forEach(
        (thread, completion) -> {
          if (completion.baseline() instanceof Processes
              && tracerPids.stream().anyMatch(pid -> pid != thread.pid())) {
            interruptionListener.accept(completion.description());
          }
        });
    long endNanos = System.nanoTime();
    nextSearchNanos =
        endNanos + Math.max(SEARCH_INTERVAL.toNanos(), MIN_IDLE_RATIO * (endNanos - startNanos));
  }

  /** The processes cannot be listed while the task ends, which is no evidence of a tracer. */
  private List<Integer> listTracerPids() {
    try {
      return pidSource.get().stream().filter(traits::isTracer).toList();
    } catch (UncheckedIOException _) {
      return List.of();
    }
  }

  /** Judges the completions that the end of the task has left open. Thread-safe. */
  void reportRemainingCompletions() {
    completions.values().forEach(this::reportUnlessUnnoticed);
  }

  private void reportUnlessUnnoticed(Completion completion) {
    boolean mayBeNoticed =
        switch (completion.baseline()) {
          case RequestCount(OptionalLong count) -> !count.equals(attachments.findRequestCount());
          case Processes(ProcessSnapshot initial) -> initial.hasEvidenceOfTracer();
        };
    if (mayBeNoticed) {
      interruptionListener.accept(completion.description());
    }
  }

  private ProcessSnapshot readSnapshot(TaskThread thread, ProcessTable table) {
    return ProcessSnapshot.readSnapshot(pidSource.get(), thread.pid(), table, traits);
  }
}
