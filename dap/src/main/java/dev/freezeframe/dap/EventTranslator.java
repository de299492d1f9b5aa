package dev.freezeframe.dap;

import dev.freezeframe.api.run.HistoryEntry;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.client.ClientException;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.session.TaskFocus;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.storage.DownloadResult;
import dev.freezeframe.client.text.CommandText;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.text.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.lsp4j.debug.ContinuedEventArguments;
import org.eclipse.lsp4j.debug.ExitedEventArguments;
import org.eclipse.lsp4j.debug.StoppedEventArguments;
import org.eclipse.lsp4j.debug.StoppedEventArgumentsReason;
import org.eclipse.lsp4j.debug.TerminatedEventArguments;
import org.eclipse.lsp4j.debug.ThreadEventArguments;
import org.eclipse.lsp4j.debug.ThreadEventArgumentsReason;

/** Turns the statuses of a run into the protocol's events. */
final class EventTranslator {
  private final FreezeframeClient client;
  private final EditorConnection editor;
  private final TaskThreads threads;
  private final Optional<Path> outputDirectory;
  private final Set<Integer> announcedThreadIds = new LinkedHashSet<>();

  /** An engineer attaches to a run that has already failed in order to restart its task. */
  private boolean mayBePostMortem;

  private boolean hasEnded;

  EventTranslator(
      FreezeframeClient client,
      EditorConnection editor,
      TaskThreads threads,
      Optional<Path> outputDirectory,
      boolean isAttached) {
    this.mayBePostMortem = isAttached;
    this.client = client;
    this.editor = editor;
    this.threads = threads;
    this.outputDirectory = outputDirectory;
  }

  void reportResume(RunStatus status) {
    hasEnded = false;
    mayBePostMortem = false;
    ContinuedEventArguments event = new ContinuedEventArguments();
    event.setThreadId(
        threads.getThreadId(
            status.steppingTask() == null ? findFocusedTask(status) : status.steppingTask()));
    event.setAllThreadsContinued(status.state() == RunState.RUNNING);
    editor.getClient().continued(event);
  }

  void reportStop(RunStatus status) {
    editor.printLines(StatusText.formatStatus(status));
    boolean postMortem = mayBePostMortem && status.state() == RunState.FAILED;
    if (status.state().isFinished() && !postMortem) {
      reportEnd(status);
    } else {
      String task = findFocusedTask(status);
      announceThread(threads.getThreadId(task));
      editor.getClient().stopped(createStoppedEvent(status, task, threads.getThreadId(task)));
      // After the stop, since listing the tasks of a large run takes several requests.
      replaceThreads(threads.listThreadIds(status));
    }
    mayBePostMortem = false;
  }

  private void replaceThreads(List<Integer> threadIds) {
    announcedThreadIds.stream()
        .filter(id -> !threadIds.contains(id))
        .forEach(id -> sendThreadEvent(id, ThreadEventArgumentsReason.EXITED));
    announcedThreadIds.retainAll(threadIds);
    threadIds.forEach(this::announceThread);
  }

  private void announceThread(int threadId) {
    if (announcedThreadIds.add(threadId)) {
      sendThreadEvent(threadId, ThreadEventArgumentsReason.STARTED);
    }
  }

  private void sendThreadEvent(int threadId, String reason) {
    ThreadEventArguments event = new ThreadEventArguments();
    event.setThreadId(threadId);
    event.setReason(reason);
    editor.getClient().thread(event);
  }

  private String findFocusedTask(RunStatus status) {
    return TaskFocus.listTasks(client, status, 1).getFirst();
  }

  private static StoppedEventArguments createStoppedEvent(
      RunStatus status, String task, int threadId) {
    StoppedEventArguments event = new StoppedEventArguments();
    event.setThreadId(threadId);
    event.setAllThreadsStopped(status.state() == RunState.FROZEN);
    Optional<RunStatus.Hit> hit =
        status.listLiveHits().stream()
            .filter(each -> each.task().equals(task) && !each.breakpoints().isEmpty())
            .findFirst();
    hit.ifPresent(each -> event.setHitBreakpointIds(each.breakpoints().toArray(Integer[]::new)));
    hit.map(RunStatus.Hit::conditionError).ifPresent(event::setText);
    Optional<TaskFailure> failure = TaskFailure.findFailure(status, task);
    if (failure.isPresent()) {
      event.setReason(StoppedEventArgumentsReason.EXCEPTION);
      event.setText(failure.get().summary());
    } else {
      event.setReason(
          hit.isPresent() ? StoppedEventArgumentsReason.BREAKPOINT : toReason(status.lastEvent()));
    }
    if (status.state() == RunState.PARTIALLY_FROZEN) {
      event.setDescription(
          "Partially frozen: "
              + Units.formatCount(status.missingTasks().size(), "task")
              + " missing");
    }
    return event;
  }

  private static String toReason(HistoryEntry event) {
    return switch (event.command()) {
      case "submit" -> StoppedEventArgumentsReason.ENTRY;
      case "step_end" -> StoppedEventArgumentsReason.STEP;
      case "restart" -> "restart";
      default -> StoppedEventArgumentsReason.PAUSE;
    };
  }

  /** Ends the session on a finished run, unless that has happened. */
  void reportEnd(RunStatus status) {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    boolean succeeded = status.state() == RunState.SUCCEEDED && downloadOutputs(status);
    replaceThreads(List.of());
    ExitedEventArguments exited = new ExitedEventArguments();
    exited.setExitCode(succeeded ? 0 : 1);
    editor.getClient().exited(exited);
    editor.getClient().terminated(new TerminatedEventArguments());
  }

  /** Returns false if a requested download failed. */
  private boolean downloadOutputs(RunStatus status) {
    if (outputDirectory.isEmpty()) {
      return true;
    }
    try {
      DownloadResult download =
          new DownloadClient(client.getConnection())
              .downloadFinalOutputs(status, outputDirectory.get())
              .orElseThrow(() -> new IOException("a restart has reopened run " + status.run()));
      editor.printLines(CommandText.formatDownload(download, outputDirectory.get()));
      return true;
    } catch (IOException | ClientException e) {
      editor.printLines(List.of("Cannot download the outputs: " + e));
      return false;
    }
  }
}
