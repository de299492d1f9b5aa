package dev.freezeframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.cli.command.ClientCommand;
import dev.freezeframe.cli.command.CommandDispatcher;
import dev.freezeframe.cli.command.CommonOptions;
import dev.freezeframe.cli.run.NinjaCommand;
import dev.freezeframe.client.ClientPreloader;
import dev.freezeframe.protocol.Release;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code freezeframe} command. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(run(openUtf8(FileDescriptor.out), openUtf8(FileDescriptor.err), arguments));
  }

  /** Runs one command line in this process and returns its exit code. */
  public static int run(
      PrintStream standardOutput, PrintStream standardError, String... arguments) {
    CommandDispatcher dispatcher = new CommandDispatcher(standardOutput, standardError);
    // Picocli builds a command's model by reflection, so only the requested one is constructed.
    if (arguments.length > 0 && Subcommands.NAMES.contains(arguments[0])) {
      Object subcommand = Subcommands.create(arguments[0]);
      if (subcommand instanceof ClientCommand) {
        ClientPreloader.startPreloading();
      } else if (subcommand instanceof NinjaCommand) {
        ClientPreloader.startPreloadingForUpload();
      }
      CommandLine command = new CommandLine(subcommand);
      command.setCommandName("freezeframe " + arguments[0]);
      return dispatcher.dispatchCommand(
          command, Arrays.copyOfRange(arguments, 1, arguments.length));
    }
    return dispatcher.dispatchCommand(createRootCommand(), arguments);
  }

  static CommandLine createRootCommand() {
    CommandLine root = new CommandLine(new RootCommand());
    Subcommands.NAMES.forEach(name -> root.addSubcommand(name, Subcommands.create(name)));
    return root;
  }

  private static PrintStream openUtf8(FileDescriptor descriptor) {
    return new PrintStream(
        new BufferedOutputStream(new FileOutputStream(descriptor)), false, UTF_8);
  }

  @Command(
      name = "freezeframe",
      description = "Runs a workflow on a cluster and debugs it like one local process.",
      version = "freezeframe " + Release.VERSION,
      mixinStandardHelpOptions = true,
      subcommands = CommandLine.HelpCommand.class,
      synopsisSubcommandLabel = "COMMAND",
      footer = "%nRun 'freezeframe COMMAND --help' for the options of a command.")
  static final class RootCommand {
    @Mixin CommonOptions options = new CommonOptions();
  }
}
