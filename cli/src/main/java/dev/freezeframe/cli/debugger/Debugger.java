package dev.freezeframe.cli.debugger;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.cli.cluster.ClusterAccess;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.session.DebugSession;
import dev.freezeframe.client.session.DebugSessionListener;
import dev.freezeframe.client.text.StatusText;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The state of the prompt: the session, the selected task and the console. */
final class Debugger implements AutoCloseable {
  private final ClusterAccess cluster;
  private final DebuggerConsole console;
  private final DebugSession session;
  private volatile Optional<String> selectedTask = Optional.empty();

  private volatile ExitCode outcome = ExitCode.SUCCESS;

  Debugger(ClusterAccess cluster, RunStatus initialStatus, DebuggerConsole console) {
    this.cluster = cluster;
    this.console = console;
    this.session = new DebugSession(cluster.getClient(), initialStatus, new EventPrinter());
  }

  DebugSession getSession() {
    return session;
  }

  FreezeframeClient getClient() {
    return cluster.getClient();
  }

  Path getConfigFile() {
    return cluster.getConfigFile();
  }

  String getRun() {
    return session.getRun();
  }

  /** Returns how the last command that waited for the run has ended. */
  ExitCode getOutcome() {
    return outcome;
  }

  void setOutcome(ExitCode outcome) {
    this.outcome = outcome;
  }

  void selectTask(String task) {
    selectedTask = Optional.of(task);
  }

  /** Returns {@code namedTask} if it is present, and otherwise the selected task. */
  String resolveTask(Optional<String> namedTask) {
    return requireTask(namedTask.or(() -> selectedTask));
  }

  /** Returns the tasks that are held at a breakpoint, and then the failed ones. */
  static List<String> listStoppedTasks(RunStatus status) {
    return Stream.concat(
            status.listLiveHits().stream().map(RunStatus.Hit::task),
            status.failures().stream().map(RunStatus.Failure::task))
        .toList();
  }

  static String requireTask(Optional<String> task) {
    return task.orElseThrow(
        () ->
            CommandException.forInvalidInput(
                "no task is selected; use 'info tasks' and then 'task TASK'"));
  }

  void printLines(List<String> lines) {
    console.printLines(lines);
  }

  void printLine(String line) {
    printLines(List.of(line));
  }

  @Override
  public void close() {
    session.close();
  }

  private final class EventPrinter implements DebugSessionListener {
    @Override
    public void onNotice(List<String> lines) {
      printLines(lines);
    }

    @Override
    public void onStopped(RunStatus status) {
      printLines(StatusText.formatStatus(status));
      List<String> stoppedTasks = listStoppedTasks(status);
      // A step or restart of the selected task keeps it selected, whatever else is held.
      boolean keepsSelection =
          selectedTask
              .filter(task -> stoppedTasks.contains(task) || task.equals(status.lastEvent().task()))
              .isPresent();
      if (!stoppedTasks.isEmpty() && !keepsSelection) {
        selectTask(stoppedTasks.getFirst());
        printLine("Selected task " + stoppedTasks.getFirst());
      }
    }

    @Override
    public void onResumed(RunStatus status) {
      printLine(StatusText.formatHeadline(status));
    }
  }
}
