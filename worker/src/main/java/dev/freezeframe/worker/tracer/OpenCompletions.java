package dev.freezeframe.worker.tracer;

import dev.freezeframe.worker.linux.AttachmentCounter;
import dev.freezeframe.worker.linux.ProcessTable;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The threads that stay traced until their call is complete. A thread has only one tracer, so a
 * completion is an interruption if a process of the task has tried to attach during it.
 */
final class OpenCompletions {
  /**
   * @param requestCount the number of requests to attach when the completion began
   */
  private record Completion(String description, long requestCount) {}

  private final AttachmentCounter attachments;
  private final Consumer<String> interruptionListener;
  private final Map<TaskThread, Completion> completions = new ConcurrentHashMap<>();

  OpenCompletions(AttachmentCounter attachments, Consumer<String> interruptionListener) {
    this.attachments = attachments;
    this.interruptionListener = interruptionListener;
  }

  void openCompletion(TaskThread thread, String callName, ProcessTable table) {
    completions.computeIfAbsent(
        thread,
        _ ->
            new Completion(
                "%s was traced until the end of its %s, so that no debugger of the task could attach"
                    .formatted(thread.describeProcess(table), callName),
                attachments.getRequestCount()));
  }

  /** Must follow the end of the tracing of {@code thread}, until which a request is refused. */
  void closeCompletion(TaskThread thread) {
    Completion completion = completions.get(thread);
    if (completion != null) {
      reportUnlessUnnoticed(completion);
      completions.remove(thread);
    }
  }

  /** Judges the completions that the end of the task has left open. Thread-safe. */
  void reportRemainingCompletions() {
    completions.values().forEach(this::reportUnlessUnnoticed);
  }

  private void reportUnlessUnnoticed(Completion completion) {
    if (completion.requestCount() != attachments.getRequestCount()) {
      interruptionListener.accept(completion.description());
    }
  }
}
