package dev.freezeframe.cli.debugger;

import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.cli.command.RestartOptions;
import dev.freezeframe.client.session.DebugSession;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.text.InspectionText;
import java.io.IOException;
import java.util.List;

/** The prompt's commands that begin an epoch. */
final class ExecutionCommands {
  private final Debugger debugger;
  private final DebugSession session;

  ExecutionCommands(Debugger debugger) {
    this.debugger = debugger;
    this.session = debugger.getSession();
  }

  List<PromptCommand> listCommands() {
    return List.of(
        PromptCommand.of(
            "run, r", "[&]", "Start a run that was submitted paused.", this::continueRun),
        PromptCommand.of(
            "continue, c",
            "[&]",
            "Resume, and without & wait for the next stop.",
            this::continueRun),
        PromptCommand.of(
            "pause, interrupt", "[REASON]", "Freeze every task, as Ctrl-C does.", this::pauseRun),
        PromptCommand.of(
            "wait",
            "",
            "Wait until the run is fully frozen or finished.",
            _ -> session.waitForState(WaitCondition.FROZEN::endsWait)),
        PromptCommand.of(
            "step, s, next, n", "[TASK]", "Run only one task to its next stop.", this::stepTask),
        PromptCommand.of(
            "restart",
            "[TASK] [--command COMMAND] [--env NAME=VALUE] [--source PATH=FILE] [--dry-run]",
            "Rerun a task and its consumers.",
            this::restartTask),
        PromptCommand.of("kill, cancel", "", "Cancel the run.", _ -> cancelRun()));
  }

  private void continueRun(PromptArguments arguments) throws InterruptedException {
    boolean inBackground = arguments.text().equals("&");
    if (!inBackground && !arguments.text().isEmpty()) {
      throw arguments.createUsageError();
    }
    session.resumeRun();
    session.waitForState(state -> inBackground || isStopped(state));
  }

  private void pauseRun(PromptArguments arguments) throws InterruptedException {
    session.pauseRun(arguments.text());
    session.waitForState(ExecutionCommands::isStopped);
  }

  private void stepTask(PromptArguments arguments) throws InterruptedException {
    String task = debugger.resolveTask(arguments.findOnlyWord());
    session.stepTask(task);
    session.waitForState(ExecutionCommands::isStopped);
    TaskInspector inspector = new TaskInspector(debugger.getClient(), debugger.getRun());
    debugger.printLines(InspectionText.formatStop(inspector.inspectTask(task)));
  }

  private void restartTask(PromptArguments arguments) throws IOException, InterruptedException {
    RestartOptions options = new RestartOptions();
    String task = debugger.resolveTask(arguments.parseOptions(options));
    session.restartTask(options.toRestart(task));
    session.waitForState(_ -> true);
  }

  private void cancelRun() throws InterruptedException {
    debugger.getClient().cancelRun(debugger.getRun());
    session.waitForState(RunState::isFinished);
  }

  private static boolean isStopped(RunState state) {
    return state.isPaused() || state.isFinished();
  }
}
