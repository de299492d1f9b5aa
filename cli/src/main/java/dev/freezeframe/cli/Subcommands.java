package dev.freezeframe.cli;

import java.util.List;
import picocli.CommandLine;

/** The table of subcommands. A new one needs an entry in {@link #NAMES} and a case below. */
final class Subcommands {
  /** In the order of the help text. */
  static final List<String> NAMES =
      """
      help
      """
          .lines()
          .toList();

  private Subcommands() {}

  /** Returns {@code Object}, so that the JVM verifies this class without loading any command. */
  static Object create(String name) {
    return switch (name) {
      case "help" -> new CommandLine.HelpCommand();
      default -> throw new IllegalArgumentException("unknown subcommand " + name);
    };
  }
}
