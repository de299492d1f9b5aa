package dev.freezeframe.ninja.run;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.ninja.manifest.BuildGraph;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.ManifestStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Detects a changed input of the manifest that is not newer than the manifest, as after {@code mv}
 * or {@code cp -p}. The stamp has the inputs as they were when a build first loaded that manifest.
 */
final class ManifestStamps {
  private ManifestStamps() {}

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
    return false;
  }

  static boolean describesManifest(ManifestStamp stamp, BuildGraph graph) throws IOException {
    return stamp.getManifestTimeNs() == readManifestTimeNanos(graph);
  }

  static ManifestStamp createStamp(BuildGraph graph) throws IOException {
    ManifestStamp.Builder stamp =
        ManifestStamp.newBuilder().setManifestTimeNs(readManifestTimeNanos(graph));
    for (String input : ManifestRegenerator.listGeneratorInputs(graph)) {
      if (Files.isRegularFile(Path.of(input))) {
        stamp.putInputs(input, hashFile(Path.of(input)));
      }
    }
    return stamp.build();
  }

  private static long readManifestTimeNanos(BuildGraph graph) throws IOException {
    Path manifest = graph.getBuildDirectory().resolve(graph.getManifestPath());
    return FileStatus.readStatus(manifest.toRealPath()).modifiedTimeNanos();
  }

  private static Digest hashFile(Path file) throws IOException {
    return new ScannedBlobs().addFile(file, Files.size(file));
  }
}
