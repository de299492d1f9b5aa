package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.ProcessTable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The threads that stay traced until their call is complete. A thread has only one tracer, so a
 * completion is an interruption unless no process of the task can have tried to attach during it.
 */
final class OpenCompletions {
  private record Completion(String description, ProcessSnapshot initialProcesses) {}

  private final Supplier<List<Integer>> pidSource;
  private final ProgramTraits traits;
  private final Consumer<String> interruptionListener;
  private final Map<TaskThread, Completion> completions = new ConcurrentHashMap<>();

  OpenCompletions(
      Supplier<List<Integer>> pidSource,
      ProgramTraits traits,
      Consumer<String> interruptionListener) {
    this.pidSource = pidSource;
    this.traits = traits;
    this.interruptionListener = interruptionListener;
  }

  /** Does nothing for {@code dd} and {@code unzip}, which no stop may disturb. */
  void openCompletion(TaskThread thread, String callName, ProcessTable table) {
    if (!completions.containsKey(thread)
        && !traits.repeatsShortWrite(thread.pid())
        && !traits.repeatsShortRead(thread.pid())) {
      String description =
          "%s was traced until the end of its %s, so that no debugger of the task could attach"
              .formatted(thread.describeProcess(table), callName);
      completions.put(thread, new Completion(description, readSnapshot(thread, table)));
    }
  }

  /** Must precede the release of {@code thread}. */
  void closeCompletion(TaskThread thread, ProcessTable table) {
    Completion completion = completions.get(thread);
    if (completion != null
        && readSnapshot(thread, table).mayHaveHadTracer(completion.initialProcesses())) {
      interruptionListener.accept(completion.description());
    }
    completions.remove(thread);
  }

  /** Reports the completions that the end of the task has left open. Thread-safe. */
  void reportRemainingCompletions() {
    completions.values().stream().map(Completion::description).forEach(interruptionListener);
  }

  private ProcessSnapshot readSnapshot(TaskThread thread, ProcessTable table) {
    return ProcessSnapshot.readSnapshot(pidSource.get(), thread.pid(), table, traits);
  }
}
