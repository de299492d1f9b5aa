package dev.freezeframe.worker.overlay;

import dev.freezeframe.action.FileView;
import dev.freezeframe.action.PathResolver;
import dev.freezeframe.ninja.manifest.DyndepParser;
import dev.freezeframe.protocol.OverlaySpecification;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Reads the outputs that only the dyndep file of an edge declares. */
public final class DyndepOutputs {
  private DyndepOutputs() {}

  /**
   * The leader has parsed the file before it assigned the attempt.
   *
   * @param outputs those in the manifest
   * @param layers topmost first, with the files of {@code view}
   */
  public static List<String> listImplicitOutputs(
      OverlaySpecification specification, List<String> outputs, List<Layer> layers, FileView view)
      throws IOException {
    LayerLayout layout = new LayerLayout(specification.getWorkspace());
    String path = specification.getEdge().getDyndep();
    Optional<Path> layerPath =
        layout.findLayerPath(
            PathResolver.tracePath(view, layout.getBuildDirectory().resolve(path)).getLast());
    Optional<Path> file =
        layerPath.isEmpty()
            ? layerPath
            : new MergedDirectory(Layer.listDirectories(layers)).findDescendant(layerPath.get());
    if (file.isEmpty()) {
      return List.of();
    }
    Map<String, DyndepParser.Dyndeps> statements =
        DyndepParser.parseDyndeps(
            layout.getBuildDirectory().toString(),
            path,
            new String(Files.readAllBytes(file.get()), StandardCharsets.UTF_8));
    return outputs.stream()
        .map(statements::get)
        .filter(Objects::nonNull)
        .flatMap(dyndeps -> dyndeps.implicitOutputs().stream())
        .toList();
  }
}
