package dev.freezeframe.cli.inspect;

import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;

/** {@code freezeframe snapshot}. */
@Command(description = "Print the whole cut as JSON: every task, channel and message.")
public final class SnapshotCommand extends RunScopedCommand {
  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) throws IOException {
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
