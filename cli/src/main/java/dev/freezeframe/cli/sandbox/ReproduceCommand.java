package dev.freezeframe.cli.sandbox;

import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.TaskScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.ReproductionClient;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code freezeframe reproduce}. */
@Command(description = "Write a task's inputs, and a script that runs it on this machine.")
public final class ReproduceCommand extends TaskScopedCommand {
  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      required = true,
      description = "A new or empty directory.")
  Path outputDirectory = Path.of("");

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) throws IOException {
    ReproductionClient.Result result =
        new ReproductionClient(client.getConnection())
            .writeReproduction(run, task, outputDirectory);
    output.printResult(result, result::formatLines);
    return ExitCode.SUCCESS;
  }
}
