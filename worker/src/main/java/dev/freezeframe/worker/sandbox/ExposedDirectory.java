package dev.freezeframe.worker.sandbox;

import java.nio.file.Path;

/**
 * A host directory that a task reaches at {@link SandboxLauncher#getTaskPath}, even if it is below
 * a hidden path. That path is short enough for a Unix socket address.
 *
 * @param name a file name that is unique within the sandbox, such as {@code socket}
 * @param hostDirectory an existing directory
 */
public record ExposedDirectory(String name, Path hostDirectory) {}
