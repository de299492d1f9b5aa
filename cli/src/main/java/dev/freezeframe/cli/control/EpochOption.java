package dev.freezeframe.cli.control;

import dev.freezeframe.api.command.CommandRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --epoch} option of the commands that begin an epoch. */
final class EpochOption {
  @Option(
      names = "--epoch",
      paramLabel = "N",
      description =
          "Refuse unless this is the current epoch. Required if another user paused the run.")
  @Nullable Long expectedEpoch;

  CommandRequest.Builder newRequest() {
    return CommandRequest.newBuilder().setExpectedEpoch(expectedEpoch);
  }
}
