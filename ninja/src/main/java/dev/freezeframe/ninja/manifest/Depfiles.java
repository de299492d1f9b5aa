package dev.freezeframe.ninja.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Reads the inputs that commands have discovered. */
public final class Depfiles {
  private Depfiles() {}

  /** Returns nothing if {@code depfile} is missing or malformed, so that the inputs are unknown. */
  public static Optional<List<String>> readInputs(Path depfile, BuildEdge edge, BuildGraph graph)
      throws IOException {
    return Files.isRegularFile(depfile)
        ? tryParseInputs(new String(Files.readAllBytes(depfile), UTF_8), edge, graph)
        : Optional.empty();
  }

  /** Returns no input if {@code text} is malformed. */
  public static List<String> parseInputs(String text, BuildEdge edge, BuildGraph graph) {
    return tryParseInputs(text, edge, graph).orElse(List.of());
  }

  private static Optional<List<String>> tryParseInputs(
      String text, BuildEdge edge, BuildGraph graph) {
    try {
      return Optional.of(
          DepfileParser.parseInputs(text).stream()
              .map(graph::unifyPath)
              .filter(
                  input ->
                      graph
                          .findProducer(input)
                          .filter(producer -> producer.index() == edge.index())
                          .isEmpty())
              .toList());
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
