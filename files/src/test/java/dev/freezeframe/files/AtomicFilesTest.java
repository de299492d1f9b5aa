package dev.freezeframe.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AtomicFilesTest {
  @TempDir Path directory;

  @Test
  void failedWriteLeavesOnlyTheOldVersion() throws IOException {
    Path target = Files.writeString(directory.resolve("target"), "old");

    assertThatThrownBy(
            () ->
                AtomicFiles.replaceFile(
                    target,
                    file -> {
                      Files.writeString(file, "partial");
                      throw new IOException("No space left on device");
                    }))
        .hasMessage("No space left on device");

    assertThat(target).hasContent("old");
    assertThat(LocalFiles.listChildren(directory)).containsExactly(target);
  }

  @Test
  void moveFromAnotherFileSystemKeepsTheTargetUntilTheCopyIsComplete() throws IOException {
    Path target = Files.writeString(directory.resolve("target"), "old");
    Path archive = directory.resolve("other.zip");
    try (FileSystem other = FileSystems.newFileSystem(archive, Map.of("create", "true"))) {
      Path source = other.getPath("source");
      assertThatThrownBy(() -> AtomicFiles.moveFile(source, target))
          .isInstanceOf(IOException.class);
      assertThat(target).hasContent("old");

      Files.setLastModifiedTime(
          Files.writeString(source, "new"), FileTime.fromMillis(1_000_000_000_000L));
      AtomicFiles.moveFile(source, target);
    }

    assertThat(target).hasContent("new");
    assertThat(Files.getLastModifiedTime(target).toMillis()).isEqualTo(1_000_000_000_000L);
  }
}
