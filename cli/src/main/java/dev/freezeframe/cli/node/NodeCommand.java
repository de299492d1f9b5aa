package dev.freezeframe.cli.node;

import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.transport.HaltingControlThread;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.config.NodeDirectory;
import dev.freezeframe.transport.tls.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until the process is terminated. */
abstract class NodeCommand extends CliCommand {
  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The node's configuration, keys and data.")
  Path root = Path.of("");

  /** Starts the node and returns the action that stops it. */
  abstract Runnable startNode(NodeDirectory directory) throws IOException, InterruptedException;

  @Override
  protected final ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    NodeDirectory directory = new NodeDirectory(Files.createDirectories(root).toRealPath());
    try (var _ = NodeLock.acquireLock(directory)) {
      // A node must not continue without one of its threads.
      Thread.setDefaultUncaughtExceptionHandler(HaltingControlThread::haltNode);
      Runnable stopAction = startNode(directory);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(stopAction), "shutdown"));
      Thread.currentThread().join();
    }
    return ExitCode.SUCCESS;
  }

  private static void stopNode(Runnable stopAction) {
    // Threads that use a closed service can fail now, which must not abort the shutdown.
    Thread.setDefaultUncaughtExceptionHandler(null);
    stopAction.run();
  }

  static NodeCredentials loadCredentials(NodeDirectory directory, NodeIdentity expected)
      throws IOException {
    NodeCredentials credentials = NodeCredentials.load(directory);
    if (!credentials.getIdentity().equals(expected)) {
      throw CommandException.forInvalidInput(
          "%s belongs to node '%s', not '%s'"
              .formatted(directory.root(), credentials.getIdentity().nodeId(), expected.nodeId()));
    }
    return credentials;
  }

  /** Reports an {@link IllegalArgumentException} from {@code parser} as invalid input. */
  static <T> T parseInput(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw CommandException.forInvalidInput(String.valueOf(e.getMessage()));
    }
  }
}
