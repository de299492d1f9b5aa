package dev.freezeframe.worker.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.action.DigestCache;
import dev.freezeframe.protocol.BuildWorkspace;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.worker.linux.OverlayMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayerViewTest {
  private final LayerIndex index = new LayerIndex();

  @Test
  void sharesALayerBetweenDifferentStacksAndRoots(@TempDir Path top, @TempDir Path bottom)
      throws IOException {
    Files.createDirectories(bottom.resolve("0/d"));
    Files.createDirectories(top.resolve("0"));
    for (String name : List.of("changed", "deleted", "d/hidden")) {
      Files.writeString(bottom.resolve("0/" + name), "1");
    }
    Files.writeString(top.resolve("0/changed"), "22");
    Files.writeString(top.resolve("0/d"), "");
    OverlayMarkers.createWhiteout(top.resolve("0/deleted"));
    assertThat(createView("/a", bottom).findEntry("/a/deleted")).isPresent();

    LayerView merged = createView("/a", top, bottom);

    assertThat(merged.listEntries("/a"))
        .extracting(FileEntry::getPath)
        .containsExactly("changed", "d");
    assertThat(merged.findEntry("/a/changed").orElseThrow().getFile().getSizeBytes()).isEqualTo(2);
    assertThat(merged.findEntry("/a/deleted")).isEmpty();
    assertThat(merged.findEntry("/a/d/hidden")).isEmpty();
    assertThat(createView("/b", bottom).findEntry("/b/deleted").orElseThrow().getPath())
        .isEqualTo("/b/deleted");
  }

  private LayerView createView(String root, Path... directories) throws IOException {
    BuildWorkspace.Builder workspace = BuildWorkspace.newBuilder().setBuildDirectory(root);
    workspace.addRootsBuilder().setPath(root);
    var layer =
        new Layer(
            List.of(directories),
            List.of(directories),
            Map.of(),
            new TreeMap<>(),
            0,
            Map.of(),
            Set.of());
    return new LayerView(
        new LayerLayout(workspace.build()), List.of(layer), index, new DigestCache());
  }
}
