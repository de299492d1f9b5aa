package dev.freezeframe.cli;

import dev.freezeframe.cli.node.CoordinatorCommand;
import dev.freezeframe.cli.node.InitCommand;
import dev.freezeframe.cli.node.JoinTokenCommand;
import dev.freezeframe.cli.node.LocalCommand;
import dev.freezeframe.cli.node.WorkerCommand;
import java.util.List;
import picocli.CommandLine;

/** The table of subcommands. A new one needs an entry in {@link #NAMES} and a case below. */
final class Subcommands {
  /** In the order of the help text. */
  static final List<String> NAMES =
      """
      local
      init
      coordinator
      worker
      join-token
      completion
      help
      """
          .lines()
          .toList();

  private Subcommands() {}

  /** Returns {@code Object}, so that the JVM verifies this class without loading any command. */
  static Object create(String name) {
    return switch (name) {
      case "local" -> new LocalCommand();
      case "init" -> new InitCommand();
      case "coordinator" -> new CoordinatorCommand();
      case "worker" -> new WorkerCommand();
      case "join-token" -> new JoinTokenCommand();
      case "completion" -> new CompletionCommand();
      case "help" -> new CommandLine.HelpCommand();
      default -> throw new IllegalArgumentException("unknown subcommand " + name);
    };
  }
}
