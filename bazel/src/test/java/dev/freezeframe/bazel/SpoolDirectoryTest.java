package dev.freezeframe.bazel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolDirectoryTest {
  @TempDir Path parent;

  @Test
  void deletesOnlyTheDirectoryOfAKilledGateway() throws IOException {
    SpoolDirectory killed = SpoolDirectory.create(parent);
    Files.writeString(killed.path().resolve("blob"), "content");
    killed.lock().close();

    try (SpoolDirectory live = SpoolDirectory.create(parent);
        SpoolDirectory next = SpoolDirectory.create(parent)) {
      assertThat(LocalFiles.listChildren(parent))
          .containsExactlyInAnyOrder(live.path(), next.path());
    }
    assertThat(parent).isEmptyDirectory();
  }
}
