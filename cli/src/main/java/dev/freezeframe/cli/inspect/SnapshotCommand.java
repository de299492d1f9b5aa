package dev.freezeframe.cli.inspect;

import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import dev.freezeframe.client.core.CoreSaver;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code freezeframe snapshot}. */
@Command(description = "Print the whole cut as JSON: every task, channel and message.")
public final class SnapshotCommand extends RunScopedCommand {
  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Save the cut with its stacks and log tails instead, for 'debug --core'.")
  @Nullable Path coreFile;

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output)
      throws IOException, InterruptedException {
    if (coreFile != null) {
      CoreSaver.Result result = new CoreSaver(client, run).saveCore(coreFile);
      output.printResult(result, result::formatLines);
      return ExitCode.SUCCESS;
    }
    // A cut can exceed memory, and a broken transfer must not leave half a document in the output.
    Path spoolFile = Files.createTempFile("freezeframe-snapshot-", ".json");
    try {
      try (OutputStream spool = Files.newOutputStream(spoolFile)) {
        new InspectionClient(client.getConnection()).writeSnapshot(run, spool);
      }
      Files.copy(spoolFile, output.getStandardOutput());
      output.getStandardOutput().println();
    } finally {
      Files.delete(spoolFile);
    }
    return ExitCode.SUCCESS;
  }
}
