package dev.freezeframe.ninja.scan;

import dev.freezeframe.files.FileTrees;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.protocol.Observation;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds out whether a build needs the secrets that its upload has left out. */
public final class OmittedSecrets {
  private OmittedSecrets() {}

  /** Returns those of {@code secrets} that are or contain an input or output of an edge. */
  static List<Path> selectDeclaredPaths(List<Path> secrets, BuildGraph graph) {
    if (secrets.isEmpty()) {
      return List.of();
    }
    Set<String> names =
        secrets.stream()
            .map(path -> String.valueOf(path.getFileName()))
            .collect(Collectors.toSet());
    List<Path> declaredPaths =
        graph.getEdges().parallelStream()
            .map(edge -> edge.statement().getPaths())
            .flatMap(
                paths -> Stream.concat(paths.listInputs().stream(), paths.listOutputs().stream()))
            .filter(path -> Stream.of(path.split("/")).anyMatch(names::contains))
            .map(path -> graph.getBuildDirectory().resolve(path).normalize())
            .toList();
    return secrets.stream()
        .filter(secret -> declaredPaths.stream().anyMatch(path -> path.startsWith(secret)))
        .toList();
  }

  /**
   * Returns an error message if {@code task} has looked for one of {@code secrets}, so that its
   * result can differ from that of a local build.
   */
  public static Optional<String> explainLookup(
      String task, List<Observation> reads, List<String> secrets) {
    return reads.stream()
        .filter(read -> read.getType() == Observation.Type.ABSENT)
        .flatMap(
            read -> secrets.stream().filter(secret -> FileTrees.isWithin(read.getPath(), secret)))
        .findFirst()
        .map(
            secret ->
                "\"%s\" has looked for %s, which was not uploaded because it looks like a secret, so no output was written. Pass it to --include to upload it, or to --exclude to build without it"
                    .formatted(task, secret));
  }
}
