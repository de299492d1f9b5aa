package dev.freezeframe.cli.command;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that every command takes, before or after its name. */
public final class CommonOptions {
  static final String JSON = "--json";
  static final String CONFIG = "--config";

  @Option(names = JSON, description = "Print one JSON document, also on failure.")
  boolean json;

  @Option(
      names = CONFIG,
      paramLabel = "FILE",
      description = "The cluster's client.json. Default: $FREEZEFRAME_CONFIG.")
  @Nullable Path configFile;
}
