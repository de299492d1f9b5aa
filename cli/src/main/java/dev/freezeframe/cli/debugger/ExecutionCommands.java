package dev.freezeframe.cli.debugger;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.command.RestartResult;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RestartOptions;
import dev.freezeframe.client.session.DebugSession;
import dev.freezeframe.client.session.TaskInspector;
import dev.freezeframe.client.submission.TaskRestart;
import dev.freezeframe.client.text.InspectionText;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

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
            _ -> waitForState(WaitCondition.FROZEN::endsWait)),
        PromptCommand.of(
            "step, s, next, n", "[TASK]", "Run only one task to its next stop.", this::stepTask),
        PromptCommand.of(
            "restart",
            "[TASK | --all GLOB | --lost] [--command COMMAND] [--env NAME=VALUE] [--source PATH=FILE] [--dry-run]",
            "Rerun a task and its consumers.",
            this::restartTask),
        PromptCommand.of("kill, cancel", "", "Cancel the run.", _ -> cancelRun()));
  }

  private void continueRun(PromptArguments arguments) throws InterruptedException {
    boolean inBackground = arguments.text().equals("&");
    if (!inBackground && !arguments.text().isEmpty()) {
      throw arguments.createUsageError();
    }
    resumeUnlessInterrupted(session::resumeRun);
    waitForState(state -> inBackground || isStopped(state));
  }

  private void pauseRun(PromptArguments arguments) throws InterruptedException {
    session.pauseRun(arguments.text());
    waitForState(ExecutionCommands::isStopped);
  }

  private void stepTask(PromptArguments arguments) throws InterruptedException {
    String task = debugger.resolveTask(arguments.findOnlyWord());
    resumeUnlessInterrupted(() -> session.stepTask(task));
    waitForState(ExecutionCommands::isStopped);
    TaskInspector inspector = new TaskInspector(debugger.getClient(), debugger.getRun());
    debugger.printLines(InspectionText.formatStop(inspector.inspectTask(task)));
  }

  private void restartTask(PromptArguments arguments) throws IOException, InterruptedException {
    RestartOptions options = new RestartOptions();
    Optional<String> word = arguments.parseOptions(options);
    TaskRestart restart = options.toRestart(word, () -> debugger.resolveTask(Optional.empty()));
    RestartResult result = requireNonNull(session.restartTask(restart).restart());
    session.waitForState(_ -> true);
    if (result.state() != RestartResult.State.DRY_RUN) {
      debugger.setOutcome(
          result.state() == RestartResult.State.PENDING ? ExitCode.TIMED_OUT : ExitCode.SUCCESS);
    }
  }

  private void cancelRun() throws InterruptedException {
    debugger.getClient().cancelRun(debugger.getRun());
    session.waitForState(RunState::isFinished);
  }

  /** An interrupted thread could still send the request, and then abandon it. */
  private void resumeUnlessInterrupted(Runnable request) throws InterruptedException {
    synchronized (session) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      request.run();
    }
  }

  private void waitForState(Predicate<RunState> condition) throws InterruptedException {
    debugger.setOutcome(
        switch (session.waitForState(condition)) {
          case FAILED, CANCELLED -> ExitCode.FAILED;
          case PARTIALLY_FROZEN -> ExitCode.TIMED_OUT;
          default -> ExitCode.SUCCESS;
        });
  }

  private static boolean isStopped(RunState state) {
    return state.isPaused() || state.isFinished();
  }
}
