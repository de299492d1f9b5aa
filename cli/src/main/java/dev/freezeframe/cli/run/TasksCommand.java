package dev.freezeframe.cli.run;

import dev.freezeframe.api.task.TaskList;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.command.TaskQueryOptions;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.cli.output.Tables;
import dev.freezeframe.client.FreezeframeClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code freezeframe tasks}. */
@Command(description = "List the tasks of a run, and what each is waiting on.")
public final class TasksCommand extends RunScopedCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "GLOB",
      description = "Only matching task IDs.")
  @Nullable String glob;

  @Mixin TaskQueryOptions query = new TaskQueryOptions(TaskQuery.Sort.INDEX, Integer.MAX_VALUE);

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) {
    TaskList tasks = client.listTasks(run, query.toQuery(glob));
    output.printResult(tasks, () -> Tables.formatTasks(tasks));
    return ExitCode.SUCCESS;
  }
}
