package dev.freezeframe.dap;

import static java.util.Objects.requireNonNullElse;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.task.TaskInfo;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.session.TaskFocus;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.TaskOutputText;
import dev.freezeframe.client.text.TerminalText;
import dev.freezeframe.client.text.Units;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.lsp4j.debug.ExceptionBreakMode;
import org.eclipse.lsp4j.debug.ExceptionInfoResponse;
import org.eclipse.lsp4j.debug.StackFrame;
import org.eclipse.lsp4j.debug.StackTraceArguments;
import org.eclipse.lsp4j.debug.StackTraceResponse;
import org.eclipse.lsp4j.debug.ThreadsResponse;

/** Presents tasks as threads. Each has one stack frame, whose ID is the thread's. */
final class TaskThreads {
  /** The protocol cannot page threads, and editors request all of them at every stop. */
  private static final int MAX_THREADS = 500;

  private final FreezeframeClient client;
  private final String run;
  private final WorkflowSource source;
  private final Map<String, Integer> idsByTask = new HashMap<>();
  private final List<String> tasks = new ArrayList<>();

  TaskThreads(FreezeframeClient client, String run, WorkflowSource source) {
    this.client = client;
    this.run = run;
    this.source = source;
  }

  int getThreadId(String task) {
    return idsByTask.computeIfAbsent(
        task,
        _ -> {
          tasks.add(task);
          return tasks.size();
        });
  }

  String getTask(int threadId) {
    if (threadId < 1 || threadId > tasks.size()) {
      throw new IllegalArgumentException("unknown thread or frame " + threadId);
    }
    return tasks.get(threadId - 1);
  }

  List<Integer> listThreadIds(RunStatus status) {
    return TaskFocus.listTasks(client, status, MAX_THREADS).stream()
        .map(this::getThreadId)
        .toList();
  }

  ThreadsResponse listThreads() {
    ThreadsResponse response = new ThreadsResponse();
    response.setThreads(
        TaskFocus.listTasks(client, client.getStatus(run), MAX_THREADS).stream()
            .map(this::createThread)
            .toArray(org.eclipse.lsp4j.debug.Thread[]::new));
    return response;
  }

  StackTraceResponse getStackTrace(StackTraceArguments arguments) {
    StackTraceResponse response = new StackTraceResponse();
    response.setTotalFrames(1);
    boolean includesFirstFrame = requireNonNullElse(arguments.getStartFrame(), 0) == 0;
    response.setStackFrames(
        includesFirstFrame
            ? new StackFrame[] {createFrame(arguments.getThreadId())}
            : new StackFrame[0]);
    return response;
  }

  ExceptionInfoResponse getExceptionInfo(int threadId) {
    String task = getTask(threadId);
    TaskFailure failure =
        TaskFailure.findFailure(client.getStatus(run), task)
            .orElseThrow(() -> new IllegalArgumentException("task " + task + " has not failed"));
    ExceptionInfoResponse response = new ExceptionInfoResponse();
    response.setExceptionId(failure.cause());
    response.setDescription(
        failure.summary()
            + "\n"
            + TerminalText.renderLines(
                TaskOutputText.formatLines(failure.logTail(), ""), /* showsColors= */ false));
    response.setBreakMode(ExceptionBreakMode.ALWAYS);
    return response;
  }

  private org.eclipse.lsp4j.debug.Thread createThread(String task) {
    var thread = new org.eclipse.lsp4j.debug.Thread();
    thread.setId(getThreadId(task));
    thread.setName(task);
    return thread;
  }

  private StackFrame createFrame(int threadId) {
    TaskInfo task = client.getNeighbors(run, getTask(threadId)).task();
    StackFrame frame = new StackFrame();
    frame.setId(threadId);
    frame.setName(
        StatusText.formatAttempt(task.task(), task.attempt())
            + ": "
            + StatusText.formatWords(task.state())
            + ", "
            + Units.formatMs(task.elapsedMs()));
    frame.setCanRestart(true);
    source.locateFrame(frame, task.task());
    return frame;
  }
}
