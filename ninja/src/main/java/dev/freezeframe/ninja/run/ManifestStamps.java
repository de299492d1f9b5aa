package dev.freezeframe.ninja.run;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.manifest.BuildEdge;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.ninja.manifest.EdgeSorter;
import dev.freezeframe.ninja.plan.EdgeRecipe;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ManifestStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Detects a changed input of the manifest that is not newer than the manifest, as after {@code mv}
 * or {@code cp -p}. The stamp has the inputs as they were when a build first loaded that manifest.
 */
final class ManifestStamps {
  /** Stands for an input that was edited while the generator ran. */
  private static final Digest UNKNOWN_VERSION = Digest.getDefaultInstance();

  /** The manifest's inputs before the first command of a regeneration. */
  record GeneratorStart(long timeNanos, Map<String, Digest> digests) {
    /** For a generator that has not run. */
    static final GeneratorStart NONE = new GeneratorStart(Long.MAX_VALUE, Map.of());

    boolean hasInputChanged(String input, Path file, Digest currentDigest) throws IOException {
      return digests.containsKey(input)
          ? !currentDigest.equals(digests.get(input))
          : FileStatus.readStatus(file.toRealPath()).changeTimeNanos() >= timeNanos;
    }
  }

  private ManifestStamps() {}

  static GeneratorStart recordStart(BuildGraph graph) throws IOException {
    return new GeneratorStart(FileMetadata.getCurrentTimeNanos(), hashInputs(graph));
  }

  /** Returns nothing for a generator, whose command may change as it may in Ninja. */
  static Optional<Digest> hashCommand(BuildEdge edge) {
    if (edge.isPhony() || edge.isGenerator()) {
      return Optional.empty();
    }
    EdgeRecipe recipe = EdgeRecipe.expandRecipe(edge);
    return Optional.of(
        Digests.computeDigest(
            ByteString.copyFromUtf8(recipe.command() + "\0" + recipe.responseFileContent())));
  }

  /** Returns the hashes of the commands from which the manifest is known to have been made. */
  static Map<String, Digest> copyCommands(ManifestStamp stamp, BuildGraph graph)
      throws IOException {
    return new HashMap<>(describesManifest(stamp, graph) ? stamp.getCommandsMap() : Map.of());
  }

  /** Returns the inputs whose content is not known to be that from which the manifest was made. */
  static Set<String> listChangedInputs(ManifestStamp stamp, BuildGraph graph) throws IOException {
    if (!describesManifest(stamp, graph)) {
      return Set.of();
    }
    Map<String, Digest> digests = hashInputs(graph);
    digests.entrySet().removeAll(stamp.getInputsMap().entrySet());
    return digests.keySet();
  }

  static boolean describesManifest(ManifestStamp stamp, BuildGraph graph) throws IOException {
    return stamp.getManifestTimeNs() == readManifestTimeNanos(graph);
  }

  static ManifestStamp createStamp(BuildGraph graph, ManifestStamp previous, GeneratorStart start)
      throws IOException {
    Map<String, Digest> digests = hashInputs(graph);
    for (Map.Entry<String, Digest> input : digests.entrySet()) {
      Path file = graph.getBuildDirectory().resolve(input.getKey());
      // An edit cannot be told from a write of the generator, which therefore runs until its inputs
      // are stable. The state files of Meson never are.
      boolean isGeneratorOutput =
          file.startsWith(graph.getBuildDirectory().resolve("meson-private"))
              && Objects.equals(previous.getInputsMap().get(input.getKey()), UNKNOWN_VERSION);
      if (!isGeneratorOutput
          && !graph.isGenerated(input.getKey())
          && start.hasInputChanged(input.getKey(), file, input.getValue())) {
        input.setValue(UNKNOWN_VERSION);
      }
    }
    Map<String, Digest> commands = new TreeMap<>();
    for (BuildEdge edge : EdgeSorter.sortEdges(graph, List.of(graph.getManifestPath()))) {
      hashCommand(edge).ifPresent(hash -> commands.put(edge.getName(), hash));
    }
    return ManifestStamp.newBuilder()
        .putAllCommands(commands)
        .setManifestTimeNs(readManifestTimeNanos(graph))
        .putAllInputs(digests)
        .addAllOutputs(DeadOutputs.listOutputs(graph))
        .build();
  }

  private static Map<String, Digest> hashInputs(BuildGraph graph) throws IOException {
    Map<String, Digest> digests = new TreeMap<>();
    for (String input : ManifestRegenerator.listGeneratorInputs(graph)) {
      Path file = graph.getBuildDirectory().resolve(input);
      if (Files.isRegularFile(file)) {
        digests.put(input, hashFile(file));
      }
    }
    return digests;
  }

  private static long readManifestTimeNanos(BuildGraph graph) throws IOException {
    Path manifest = graph.getBuildDirectory().resolve(graph.getManifestPath());
    return FileStatus.readStatus(manifest.toRealPath()).modifiedTimeNanos();
  }

  private static Digest hashFile(Path file) throws IOException {
    return new ScannedBlobs().addFile(file, Files.size(file));
  }
}
