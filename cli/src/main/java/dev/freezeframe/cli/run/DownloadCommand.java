package dev.freezeframe.cli.run;

import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.RunScopedCommand;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.client.storage.DownloadResult;
import dev.freezeframe.client.text.CommandText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe download}. */
@Command(description = "Download the outputs of a run.")
public final class DownloadCommand extends RunScopedCommand {
  @Parameters(
      index = "1..*",
      paramLabel = "PATH",
      description = "Outputs to download. Default: all.")
  List<String> paths = new ArrayList<>();

  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      required = true,
      description = "Receives the outputs at their relative paths.")
  Path outputDirectory = Path.of("");

  @Override
  protected ExitCode executeCommand(FreezeframeClient client, Output output) throws IOException {
    DownloadResult result =
        new DownloadClient(client.getConnection()).downloadOutputs(run, paths, outputDirectory);
    output.printResult(result, () -> CommandText.formatDownload(result, outputDirectory));
    return ExitCode.SUCCESS;
  }
}
