package dev.freezeframe.ninja.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.DepfileParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the inputs that commands have discovered. */
public final class Depfiles {
  private Depfiles() {}

  /** Returns nothing if {@code depfile} is missing or malformed. */
  public static List<String> readInputs(Path depfile, BuildEdge edge, BuildGraph graph)
      throws IOException {
    return Files.isRegularFile(depfile)
        ? parseInputs(new String(Files.readAllBytes(depfile), UTF_8), edge, graph)
        : List.of();
  }

  /** Returns nothing if {@code text} is malformed. */
  static List<String> parseInputs(String text, BuildEdge edge, BuildGraph graph) {
    try {
      return DepfileParser.parseInputs(text).stream()
          .map(graph::unifyPath)
          .filter(
              input ->
                  graph
                      .findProducer(input)
                      .filter(producer -> producer.index() == edge.index())
                      .isEmpty())
          .toList();
    } catch (IllegalArgumentException _) {
      return List.of();
    }
  }
}
