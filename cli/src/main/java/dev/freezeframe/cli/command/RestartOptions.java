package dev.freezeframe.cli.command;

import dev.freezeframe.client.submission.TaskRestart;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what a restart changes. */
public final class RestartOptions {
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

  public TaskRestart toRestart(String task) {
    return new TaskRestart(task, command, environment, sources, inputs, rerunConsumers, dryRun);
  }
}
