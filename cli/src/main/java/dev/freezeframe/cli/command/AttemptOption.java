package dev.freezeframe.cli.command;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --attempt} option of the commands that read a log. */
public final class AttemptOption {
  @Option(names = "--attempt", paramLabel = "N", description = "Default: the current attempt.")
  @Nullable Integer number;

  public OptionalInt getNumber() {
    return number == null ? OptionalInt.empty() : OptionalInt.of(number);
  }
}
