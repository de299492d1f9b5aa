package dev.freezeframe.cli.run;

import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.client.text.Units;
import dev.freezeframe.workflow.Workflow;
import dev.freezeframe.workflow.WorkflowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code freezeframe validate}. */
@Command(description = "Check a workflow file without running it.")
public final class ValidateCommand extends CliCommand {
  @Parameters(paramLabel = "FILE", description = "A workflow file in YAML or JSON.")
  Path file = Path.of("");

  record Result(String name, int taskCount, List<String> sources) {}

  @Override
  protected ExitCode executeCommand(CommandContext context) throws IOException {
    Workflow workflow = WorkflowReader.read(file);
    Result result =
        new Result(workflow.getName(), workflow.getTaskCount(), workflow.getSourcePaths());
    String summary =
        "Workflow "
            + result.name()
            + " is valid: "
            + Units.formatCount(result.taskCount(), "task")
            + ", "
            + Units.formatCount(result.sources().size(), "source input");
    context.output().printResult(result, () -> List.of(summary));
    return ExitCode.SUCCESS;
  }
}
