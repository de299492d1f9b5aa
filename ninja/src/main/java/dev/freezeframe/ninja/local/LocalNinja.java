package dev.freezeframe.ninja.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.client.CallerLocale;
import dev.freezeframe.client.text.TaskOutputText;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Starts {@code ninja} and other commands on this machine. */
public final class LocalNinja {
  private static final Pattern VERSION = Pattern.compile("1\\.(\\d{1,3})\\b");

  private LocalNinja() {}

  /** Returns the exit code of {@code command}, whose output goes to {@code printLine}. */
  public static int runCommand(
      List<String> command,
      Path directory,
      Map<String, String> addedVariables,
      Consumer<String> printLine)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    CallerLocale.restoreLocale(builder).environment().putAll(addedVariables);
    Process process = builder.start();
    process.getOutputStream().close();
    TaskOutputText.printLines(process.getInputStream(), printLine);
    return process.waitFor();
  }

  static void buildEdges(
      BuildGraph graph, List<BuildEdge> edges, BuildOptions options, Consumer<String> printLine)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("ninja", "-f", graph.spellPath(graph.getManifestPath())));
    if (options.maxJobCount() > 0) {
      command.add("-j" + options.maxJobCount());
    }
    Map.of(
            BuildOptions.Mode.DRY_RUN,
            "-n",
            BuildOptions.Mode.VERBOSE,
            "-v",
            BuildOptions.Mode.EXPLAIN,
            "-dexplain")
        .forEach(
            (mode, option) -> {
              if (options.modes().contains(mode)) {
                command.add(option);
              }
            });
    command.add("--");
    edges.forEach(edge -> command.add(graph.spellPath(edge.getName())));
    int exitCode;
    try {
      exitCode = runCommand(command, graph.getBuildDirectory(), options.environment(), printLine);
    } catch (IOException e) {
      throw new IOException(
          "\"%s\" needs ninja on this machine: %s"
              .formatted(edges.getLast().getName(), e.getMessage()),
          e);
    }
    if (exitCode != 0) {
      throw new IOException("ninja has exited with code " + exitCode + " on this machine");
    }
  }

  /** Returns 12 for version 1.12.1, and nothing if {@code ninja} is not installed. */
  static Optional<Integer> findMinorVersion() {
    try (InputStream output = new ProcessBuilder("ninja", "--version").start().getInputStream()) {
      Matcher version = VERSION.matcher(new String(output.readAllBytes(), UTF_8));
      return version.lookingAt()
          ? Optional.of(Integer.parseInt(version.group(1)))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
