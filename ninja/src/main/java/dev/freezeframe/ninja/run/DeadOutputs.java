package dev.freezeframe.ninja.run;

import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.suite.MesonSuite;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The outputs of an earlier manifest that the present one does not name. Meson deletes them with
 * {@code ninja -t cleandead}, which knows only the outputs that {@code ninja} itself has built.
 */
final class DeadOutputs {
  private DeadOutputs() {}

  /** Returns the outputs to delete once a later manifest no longer names them. */
  static List<String> listOutputs(BuildGraph graph) {
    if (!MesonSuite.isMesonBuild(graph)) {
      return List.of();
    }
    return graph.getEdges().stream()
        .filter(edge -> !edge.isPhony())
        .flatMap(edge -> edge.outputs().stream())
        .filter(output -> !output.startsWith("/"))
        .toList();
  }

  /** Returns the files and links among {@code earlierOutputs} that {@code graph} does not name. */
  static Set<String> selectDeadOutputs(Set<String> earlierOutputs, BuildGraph graph) {
    Set<String> unnamed = new HashSet<>(earlierOutputs);
    unnamed.removeIf(output -> graph.findProducer(output).isPresent());
    if (!unnamed.isEmpty()) {
      graph.getEdges().forEach(edge -> edge.listPrerequisites().forEach(unnamed::remove));
    }
    unnamed.removeIf(
        output -> {
          Path file = graph.getBuildDirectory().resolve(output);
          return !Files.isRegularFile(file) && !Files.isSymbolicLink(file);
        });
    return unnamed;
  }
}
