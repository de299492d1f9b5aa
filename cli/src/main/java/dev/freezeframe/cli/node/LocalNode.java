package dev.freezeframe.cli.node;

import dev.freezeframe.cli.command.LauncherScript;
import dev.freezeframe.transport.config.NodeDirectory;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One node of a local cluster.
 *
 * @param role {@code coordinator} or {@code worker}, which is also the command that runs it
 */
record LocalNode(String id, String role, NodeDirectory directory) {
  private static final int LOG_TAIL_LINE_COUNT = 20;

  Optional<ProcessHandle> findProcess() throws IOException {
    return NodeLock.findOwner(directory);
  }

  /** Starts the node in its own session, so it outlives the terminal that started it. */
  ProcessHandle startProcess() throws IOException {
    LocalCgroups.createCgroup(this);
    ProcessBuilder builder =
        LauncherScript.createProcessBuilder(role, "--directory", directory.root().toString())
            .directory(directory.root().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .redirectErrorStream(true);
    builder.command().addFirst("setsid");
    return builder.start().toHandle();
  }

  Path getLogFile() {
    return directory.root().resolve("node.log");
  }

  String readLogTail() throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
  }
}
