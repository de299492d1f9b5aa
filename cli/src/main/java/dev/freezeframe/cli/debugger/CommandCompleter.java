package dev.freezeframe.cli.debugger;

import static java.util.stream.Collectors.joining;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.api.task.WaitReason;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Completes command names, options, option values and task IDs. */
final class CommandCompleter {
  static final int MAX_TASKS = 60;

  private static final Pattern OPTION = Pattern.compile("--[a-z-]+");
  private static final Pattern TASK_PARAMETER = Pattern.compile("TASK|GLOB|SENDER");
  private static final Map<String, List<String>> VALUES_BY_OPTION =
      Map.of(
          "--at",
              List.of("before", "running", "signal", "after", "failure", "timeout", "safepoint:"),
          "--state", formatConstants(TaskStatus.values()),
          "--sort", formatConstants(TaskQuery.Sort.values()),
          "--waiting-on", formatConstants(WaitReason.values()));

  private final CommandTable commands;
  private final Function<String, List<String>> listTasksWithPrefix;

  CommandCompleter(CommandTable commands, Function<String, List<String>> listTasksWithPrefix) {
    this.commands = commands;
    this.listTasksWithPrefix = listTasksWithPrefix;
  }

  List<String> completeWord(List<String> words) {
    String prefix = words.getLast();
    return listCandidates(words.subList(0, words.size() - 1), prefix)
        .filter(word -> word.startsWith(prefix))
        .distinct()
        .toList();
  }

  private Stream<String> listCandidates(List<String> precedingWords, String prefix) {
    String precedingText = precedingWords.stream().map(word -> word + " ").collect(joining());
    List<String> names =
        commands.listNames().stream().filter(name -> name.startsWith(precedingText)).toList();
    if (!names.isEmpty()) {
      return names.stream().map(name -> name.substring(precedingText.length()).split(" ", 2)[0]);
    }
    List<String> optionValues = VALUES_BY_OPTION.get(precedingWords.getLast());
    if (optionValues != null) {
      return optionValues.stream();
    }
    String parameters = commands.parseLine(precedingText).command().parameters();
    if (prefix.startsWith("-")) {
      return OPTION.matcher(parameters).results().map(MatchResult::group);
    }
    return TASK_PARAMETER.matcher(parameters).find()
        ? listTasksWithPrefix.apply(prefix).stream()
        : Stream.empty();
  }

  private static List<String> formatConstants(Enum<?>[] constants) {
    return Arrays.stream(constants).map(Json::formatEnum).toList();
  }
}
