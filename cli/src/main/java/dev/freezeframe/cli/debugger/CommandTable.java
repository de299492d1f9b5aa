package dev.freezeframe.cli.debugger;

import dev.freezeframe.cli.command.CommandException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the command of an input line by its name, an alias or an unambiguous prefix. */
final class CommandTable {
  private static final Pattern LINE =
      Pattern.compile(
          "(?<info>i(?:nfo?)?\\s+)?(?<name>[^\\s&]*)\\s*(?<arguments>.*)", Pattern.DOTALL);
  private static final int SYNOPSIS_WIDTH_COLUMNS = 30;

  record Invocation(PromptCommand command, String argumentText) {}

  private final List<PromptCommand> commands;

  CommandTable(List<PromptCommand> commands) {
    this.commands = commands;
  }

  List<String> listNames() {
    return commands.stream().map(command -> command.names().getFirst()).toList();
  }

  Invocation parseLine(String line) {
    Matcher parts = LINE.matcher(line.strip());
    if (!parts.matches()) {
      throw new IllegalStateException("the pattern accepts every line");
    }
    String name = (parts.group("info") == null ? "" : "info ") + parts.group("name");
    return new Invocation(findCommand(name), parts.group("arguments"));
  }

  List<String> formatHelp(String namePrefix) {
    return commands.stream()
        .filter(command -> command.names().stream().anyMatch(name -> name.startsWith(namePrefix)))
        .flatMap(CommandTable::formatEntry)
        .toList();
  }

  private static Stream<String> formatEntry(PromptCommand command) {
    String synopsis = String.join(", ", command.names()) + " " + command.parameters();
    int padding = SYNOPSIS_WIDTH_COLUMNS - synopsis.length();
    return padding > 0
        ? Stream.of(synopsis + " ".repeat(padding) + command.description())
        : Stream.of(synopsis, " ".repeat(SYNOPSIS_WIDTH_COLUMNS) + command.description());
  }

  private PromptCommand findCommand(String name) {
    for (PromptCommand command : commands) {
      if (command.names().contains(name)) {
        return command;
      }
    }
    List<String> candidates =
        listNames().stream().filter(candidate -> candidate.startsWith(name)).toList();
    if (candidates.size() != 1) {
      throw CommandException.forInvalidInput(
          candidates.isEmpty()
              ? "unknown command \"" + name + "\"; try 'help'"
              : "ambiguous command \"" + name + "\": " + String.join(", ", candidates));
    }
    return findCommand(candidates.getFirst());
  }
}
