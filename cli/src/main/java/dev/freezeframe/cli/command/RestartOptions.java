package dev.freezeframe.cli.command;

import dev.freezeframe.client.submission.TaskRestart;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what a restart changes. */
public final class RestartOptions {
  @Option(names = "--all", description = "Restart all tasks that match a glob, in one epoch.")
  boolean selectsAll;

  @Option(names = "--lost", description = "Restart the lost tasks, or those that match a glob.")
  boolean selectsLost;

  @Option(names = "--command", paramLabel = "COMMAND", description = "Replace the task's command.")
  @Nullable String command;

  @Option(
      names = "--env",
      paramLabel = "NAME=VALUE",
      description = "Set an environment variable of the task.")
  Map<String, String> environment = new LinkedHashMap<>();

  @Option(
      names = "--source",
      paramLabel = "PATH=FILE",
      description = "Replace the source at PATH with a local file, for every task that reads it.")
  Map<String, Path> sources = new LinkedHashMap<>();

  @Option(
      names = "--input",
      paramLabel = "PATH",
      description = "Add a source or another task's output to the task's inputs.")
  List<String> inputs = new ArrayList<>();

  @Option(
      names = "--rerun-consumers",
      description = "Execute consumers even if their inputs are identical.")
  boolean rerunConsumers;

  @Option(names = "--dry-run", description = "Only show what would be superseded.")
  boolean dryRun;

  /** {@code word} is the task or the glob. Only a single task has a default. */
  public TaskRestart toRestart(Optional<String> word, Supplier<String> defaultTask) {
    if (selectsLost) {
      return createRestart(word.orElse("*"), TaskRestart.Scope.LOST_MATCHING);
    }
    if (selectsAll) {
      return createRestart(
          word.orElseThrow(
              () -> CommandException.forInvalidInput("--all needs a glob, such as '*'")),
          TaskRestart.Scope.ALL_MATCHING);
    }
    return createRestart(word.orElseGet(defaultTask), TaskRestart.Scope.ONE);
  }

  private TaskRestart createRestart(String task, TaskRestart.Scope scope) {
    return new TaskRestart(
        task, scope, command, environment, sources, inputs, rerunConsumers, dryRun);
  }
}
