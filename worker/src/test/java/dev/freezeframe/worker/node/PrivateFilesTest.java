package dev.freezeframe.worker.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @Test
  void hidesNeighboringNodesAndTheJoinTokenWithoutAnySetting(@TempDir Path temporaryDirectory)
      throws IOException {
    Path root = temporaryDirectory.toRealPath();
    for (String name :
        List.of(
            "own/ca.pem",
            "other/ca.pem",
            "other/node-key.pem",
            "cluster/ca.pem",
            "cluster/join-token",
            "client.json",
            "project/ca.pem",
            "settings/token")) {
      Files.createDirectories(root.resolve(name).getParent());
      Files.createFile(root.resolve(name));
    }

    PrivateFiles files =
        PrivateFiles.create(
            root.resolve("own"), Optional.empty(), Optional.of(root.resolve("settings/token")));

    assertThat(files.listPaths())
        .map(path -> root.relativize(path).toString())
        .containsExactlyInAnyOrder("own", "other", "cluster", "client.json", "settings/token");
  }
}
