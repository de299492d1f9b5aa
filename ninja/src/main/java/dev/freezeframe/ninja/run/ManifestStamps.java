package dev.freezeframe.ninja.run;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ManifestStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Detects a changed input of the manifest that is not newer than the manifest, as after {@code mv}
 * or {@code cp -p}. The stamp has the inputs as they were when a build first loaded that manifest.
 */
final class ManifestStamps {
  /** Stands for an input that was edited while the generator ran. */
  private static final Digest UNKNOWN_VERSION = Digest.getDefaultInstance();

  /** The manifest's inputs when its generator started. */
  record GeneratorStart(long timeNanos, Map<String, Digest> digests) {
    /** For a generator that has not run. */
    static final GeneratorStart NONE = new GeneratorStart(Long.MAX_VALUE, Map.of());

    boolean hasInputChanged(String input, Digest currentDigest) throws IOException {
      return digests.containsKey(input)
          ? !currentDigest.equals(digests.get(input))
          : FileStatus.readStatus(Path.of(input)).changeTimeNanos() >= timeNanos;
    }
  }

  private ManifestStamps() {}

  static GeneratorStart recordStart(BuildGraph graph) throws IOException {
    return new GeneratorStart(
        ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()), hashInputs(graph));
  }

  static boolean hasChangedInput(ManifestStamp stamp, BuildGraph graph) throws IOException {
    if (!describesManifest(stamp, graph)) {
      return false;
    }
    for (Map.Entry<String, Digest> input : stamp.getInputsMap().entrySet()) {
      Path file = Path.of(input.getKey());
      if (Files.isRegularFile(file)
          && FileStatus.readStatus(file).changeTimeNanos() >= stamp.getManifestTimeNs()
          && !hashFile(file).equals(input.getValue())) {
        return true;
      }
    }
    return stamp.getInputsMap().containsValue(UNKNOWN_VERSION);
  }

  static boolean describesManifest(ManifestStamp stamp, BuildGraph graph) throws IOException {
    return stamp.getManifestTimeNs() == readManifestTimeNanos(graph);
  }

  static ManifestStamp createStamp(BuildGraph graph, ManifestStamp previous, GeneratorStart start)
      throws IOException {
    Map<String, Digest> digests = hashInputs(graph);
    for (Map.Entry<String, Digest> input : digests.entrySet()) {
      // A generator writes some of its own inputs in the build directory, such as CMakeCache.txt.
      // A file there that changes during two consecutive generations counts as one of those.
      boolean isGeneratorOutput =
          Path.of(input.getKey()).startsWith(graph.getBuildDirectory())
              && Objects.equals(previous.getInputsMap().get(input.getKey()), UNKNOWN_VERSION);
      if (!isGeneratorOutput && start.hasInputChanged(input.getKey(), input.getValue())) {
        input.setValue(UNKNOWN_VERSION);
      }
    }
    return ManifestStamp.newBuilder()
        .setManifestTimeNs(readManifestTimeNanos(graph))
        .putAllInputs(digests)
        .build();
  }

  private static Map<String, Digest> hashInputs(BuildGraph graph) throws IOException {
    Map<String, Digest> digests = new TreeMap<>();
    for (String input : ManifestRegenerator.listGeneratorInputs(graph)) {
      if (Files.isRegularFile(Path.of(input))) {
        digests.put(input, hashFile(Path.of(input)));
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
