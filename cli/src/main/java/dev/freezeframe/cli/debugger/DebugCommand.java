package dev.freezeframe.cli.debugger;

import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.cli.cluster.ClusterAccess;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.StandardStream;
import dev.freezeframe.client.ClientPreloader;
import dev.freezeframe.client.core.CoreDump;
import dev.freezeframe.client.core.CoreFile;
import dev.freezeframe.client.submission.WorkflowSubmitter;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jline.utils.Signals;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe debug}. */
@Command(
    description = "Debug a run at a gdb-style prompt.",
    footer =
        "%nIf standard input is no terminal, it is read as a script, and the exit code is that of the first command that fails, or else of the last wait for the run.")
public final class DebugCommand extends CliCommand {
  private static final Pattern RUN_ID = Pattern.compile("r-\\d+");

  @Parameters(
      paramLabel = "RUN_OR_FILE",
      description = "A run to attach to, a workflow file to submit paused, or a core file.")
  String target = "";

  @Option(names = "--core", description = "Open a file that 'snapshot --output' has saved.")
  boolean opensCore;

  @Option(
      names = "--on-failure",
      paramLabel = "POLICY",
      description = "As for 'submit'. Default: freeze.")
  OnFailure onFailure = OnFailure.FREEZE;

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    Output output = context.output();
    if (opensCore) {
      return debugCore(CoreFile.readFile(Path.of(target)), output);
    }
    ClientPreloader.startPreloading();
    if (RUN_ID.matcher(target).matches()) {
      try (ClusterAccess cluster = ClusterAccess.connect(context)) {
        cluster.getClient().startConnecting();
        try (DebuggerConsole console = openConsole(output)) {
          return debugRun(cluster, cluster.getClient().getStatus(target), console, output);
        }
      }
    }
    Workflow workflow = WorkflowReader.read(Path.of(target));
    try (ClusterAccess cluster = ClusterAccess.connectOrStart(context)) {
      SubmitOptions options = new SubmitOptions(true, onFailure, null);
      RunStatus status =
          WorkflowSubmitter.submitWorkflow(
              cluster.getClient(), workflow, options, output::printProgress);
      // A terminal takes over SIGINT, which until here removes a temporary cluster.
      try (DebuggerConsole console = openConsole(output)) {
        return debugRun(cluster, status, console, output);
      }
    }
  }

  private static DebuggerConsole openConsole(Output output) throws IOException {
    if (output.isJson()) {
      return new ScriptConsole(System.in, output.getStandardError());
    }
    return StandardStream.INPUT.isTerminal() && StandardStream.OUTPUT.isTerminal()
        ? new TerminalConsole()
        : new ScriptConsole(System.in, output.getStandardOutput());
  }

  private static ExitCode debugCore(CoreDump dump, Output output)
      throws IOException, InterruptedException {
    try (DebuggerConsole console = openConsole(output)) {
      ExitCode firstFailure = new CoreInterpreter(dump, console).interpretCommands();
      output.printResult(dump.details().status(), List::of);
      return console instanceof ScriptConsole ? firstFailure : ExitCode.SUCCESS;
    }
  }

  private static ExitCode debugRun(
      ClusterAccess cluster, RunStatus status, DebuggerConsole console, Output output)
      throws IOException, InterruptedException {
    try (Debugger debugger = new Debugger(cluster, status, console)) {
      var interpreter = new CommandInterpreter(debugger, console);
      if (StandardStream.INPUT.isTerminal() && !console.handlesInterrupts()) {
        Signals.register("INT", interpreter::handleInterrupt);
      }
      ExitCode firstFailure = interpreter.interpretCommands();
      RunStatus lastStatus = debugger.getSession().getLatestStatus();
      output.printResult(
          lastStatus, () -> cluster.isTemporary() ? List.of() : formatDetachNotice(lastStatus));
      return console instanceof ScriptConsole ? firstFailure : ExitCode.SUCCESS;
    }
  }

  private static List<String> formatDetachNotice(RunStatus status) {
    if (status.state().isFinished()) {
      return List.of();
    }
    return List.of(
        status.state() == RunState.RUNNING
            ? "Detached. Run " + status.run() + " continues."
            : "Detached. The run stays paused until 'freezeframe resume " + status.run() + "'.");
  }
}
