package dev.freezeframe.cli.command;

import dev.freezeframe.cli.output.Output;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The environment of one command.
 *
 * @param configFile the value of {@code --config} or else of {@code FREEZEFRAME_CONFIG}
 */
public record CommandContext(Output output, Optional<Path> configFile) {}
