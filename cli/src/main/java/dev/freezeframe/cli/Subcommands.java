package dev.freezeframe.cli;

import dev.freezeframe.cli.cluster.DrainCommand;
import dev.freezeframe.cli.cluster.NodesCommand;
import dev.freezeframe.cli.control.BreakCommand;
import dev.freezeframe.cli.control.PauseCommand;
import dev.freezeframe.cli.control.RestartCommand;
import dev.freezeframe.cli.control.ResumeCommand;
import dev.freezeframe.cli.control.StepCommand;
import dev.freezeframe.cli.debugger.DapCommand;
import dev.freezeframe.cli.debugger.DebugCommand;
import dev.freezeframe.cli.demo.DemoCommand;
import dev.freezeframe.cli.inspect.ChannelsCommand;
import dev.freezeframe.cli.inspect.DiffCommand;
import dev.freezeframe.cli.inspect.ExplainCommand;
import dev.freezeframe.cli.inspect.InspectCommand;
import dev.freezeframe.cli.inspect.MessagesCommand;
import dev.freezeframe.cli.inspect.ProfileCommand;
import dev.freezeframe.cli.inspect.SnapshotCommand;
import dev.freezeframe.cli.node.CoordinatorCommand;
import dev.freezeframe.cli.node.InitCommand;
import dev.freezeframe.cli.node.JoinTokenCommand;
import dev.freezeframe.cli.node.LocalCommand;
import dev.freezeframe.cli.node.ReplicaCommand;
import dev.freezeframe.cli.node.WorkerCommand;
import dev.freezeframe.cli.run.ArtifactsCommand;
import dev.freezeframe.cli.run.BazelCommand;
import dev.freezeframe.cli.run.BazelGatewayCommand;
import dev.freezeframe.cli.run.CancelCommand;
import dev.freezeframe.cli.run.DeleteCommand;
import dev.freezeframe.cli.run.DownloadCommand;
import dev.freezeframe.cli.run.HistoryCommand;
import dev.freezeframe.cli.run.ListCommand;
import dev.freezeframe.cli.run.LogsCommand;
import dev.freezeframe.cli.run.NinjaCommand;
import dev.freezeframe.cli.run.RunCommand;
import dev.freezeframe.cli.run.StatusCommand;
import dev.freezeframe.cli.run.SubmitCommand;
import dev.freezeframe.cli.run.TasksCommand;
import dev.freezeframe.cli.run.ValidateCommand;
import dev.freezeframe.cli.run.WaitCommand;
import dev.freezeframe.cli.sandbox.BacktraceCommand;
import dev.freezeframe.cli.sandbox.ExecCommand;
import dev.freezeframe.cli.sandbox.GdbCommand;
import dev.freezeframe.cli.sandbox.ReproduceCommand;
import dev.freezeframe.cli.token.TokenCommand;
import dev.freezeframe.cli.training.TrainCommand;
import dev.freezeframe.cli.ui.UiCommand;
import java.util.List;

/** The table of subcommands. A new one needs an entry in {@link #NAMES} and a case below. */
final class Subcommands {
  /** In the order of the help text. */
  static final List<String> NAMES =
      """
      demo
      run
      submit
      ninja
      bazel
      bazel-gateway
      validate
      list
      status
      wait
      tasks
      history
      logs
      backtrace
      exec
      gdb
      reproduce
      artifacts
      download
      cancel
      delete
      debug
      dap
      break
      pause
      resume
      restart
      step
      inspect
      explain
      diff
      profile
      channels
      messages
      snapshot
      nodes
      drain
      local
      init
      coordinator
      worker
      join-token
      replica
      completion
      ui
      token
      train
      """
          .lines()
          .toList();

  private Subcommands() {}

  /** Returns {@code Object}, so that the JVM verifies this class without loading any command. */
  static Object create(String name) {
    return switch (name) {
      case "demo" -> new DemoCommand(Main::run);
      case "run" -> new RunCommand();
      case "ninja" -> new NinjaCommand();
      case "bazel" -> new BazelCommand();
      case "bazel-gateway" -> new BazelGatewayCommand();
      case "submit" -> new SubmitCommand();
      case "validate" -> new ValidateCommand();
      case "list" -> new ListCommand();
      case "status" -> new StatusCommand();
      case "wait" -> new WaitCommand();
      case "tasks" -> new TasksCommand();
      case "history" -> new HistoryCommand();
      case "logs" -> new LogsCommand();
      case "artifacts" -> new ArtifactsCommand();
      case "download" -> new DownloadCommand();
      case "cancel" -> new CancelCommand();
      case "delete" -> new DeleteCommand();
      case "debug" -> new DebugCommand();
      case "dap" -> new DapCommand();
      case "break" -> new BreakCommand();
      case "pause" -> new PauseCommand();
      case "resume" -> new ResumeCommand();
      case "restart" -> new RestartCommand();
      case "step" -> new StepCommand();
      case "inspect" -> new InspectCommand();
      case "explain" -> new ExplainCommand();
      case "diff" -> new DiffCommand();
      case "profile" -> new ProfileCommand();
      case "channels" -> new ChannelsCommand();
      case "messages" -> new MessagesCommand();
      case "snapshot" -> new SnapshotCommand();
      case "nodes" -> new NodesCommand();
      case "drain" -> new DrainCommand();
      case "local" -> new LocalCommand();
      case "init" -> new InitCommand();
      case "coordinator" -> new CoordinatorCommand();
      case "worker" -> new WorkerCommand();
      case "replica" -> new ReplicaCommand();
      case "join-token" -> new JoinTokenCommand();
      case "completion" -> new CompletionCommand();

      case "train" -> new TrainCommand(Main::run);
      case "ui" -> new UiCommand();
      case "token" -> new TokenCommand();
      case "backtrace" -> new BacktraceCommand();
      case "exec" -> new ExecCommand();
      case "gdb" -> new GdbCommand();
      case "reproduce" -> new ReproduceCommand();
      default -> throw new IllegalArgumentException("unknown subcommand " + name);
    };
  }
}
