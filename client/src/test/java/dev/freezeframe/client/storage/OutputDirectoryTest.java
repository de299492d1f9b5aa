package dev.freezeframe.client.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.client.storage.OutputDirectory.Publication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a download does to the files that are already in its directory. */
class OutputDirectoryTest {
  @TempDir Path root;
  @TempDir Path recordDirectory;

  @Test
  void replacesADirectoryWholeAndChangesTheTypeOfAnOutput() throws IOException {
    publishAll("r-1", Set.of("site", "a", "b"), "site/old.html", "a", "b/x");
    writeFile(root, "notes", "user");

    Publication result = publishAll("r-2", Set.of("site", "a", "b"), "site/new.html", "a/x", "b");

    assertThat(listFiles(root))
        .containsExactly("a/x=r-2", "b=r-2", "notes=user", "site/new.html=r-2");
    assertThat(result.backupDirectory()).isEmpty();
  }

  @Test
  void movesStaleOutputsAndTheUsersFilesToTheBackup() throws IOException {
    publishAll("r-1", Set.of("site", "bin/stale", "edited"), "site/page", "bin/stale", "edited");
    writeFile(root, "site/notes", "user");
    writeFile(root, "edited", "user");
    writeFile(root, "lib", "user");

    Publication result =
        publishAll("r-2", Set.of("site", "edited", "lib/a"), "site/page", "edited", "lib/a");

    Path backup = Files.move(result.backupDirectory().orElseThrow(), recordDirectory.resolve("b"));
    assertThat(listFiles(backup))
        .containsExactly("bin/stale=r-1", "edited=user", "lib=user", "site/notes=user");
    assertThat(listFiles(root)).containsExactly("edited=r-2", "lib/a=r-2", "site/page=r-2");
    assertThat(root.resolve("bin")).doesNotExist();
  }

  @Test
  void leavesAFileThatTheUserHasPutInThePlaceOfAStaleOutput() throws IOException {
    publishAll("r-1", Set.of("a"), "a");
    writeFile(root, "a", "user");

    publishAll("r-2", Set.of("b"), "b");

    assertThat(listFiles(root)).containsExactly("a=user", "b=r-2");
  }

  @Test
  void partialDownloadNamesTheOtherRunsInTheDirectory() throws IOException {
    publishAll("r-1", Set.of("a", "b"), "a", "b");

    assertThat(publishOutputs("r-2", Set.of("a"), false, "a").otherRuns()).containsExactly("r-1");
    assertThat(listFiles(root)).containsExactly("a=r-2", "b=r-1");
  }

  @Test
  void writesNothingThroughASymbolicLink() throws IOException {
    Path target = Files.createDirectory(recordDirectory.resolve("target"));
    writeFile(target, "a", "user");
    Files.createSymbolicLink(root.resolve("lib"), target);

    publishAll("r-1", Set.of("lib/a"), "lib/a");

    assertThat(listFiles(target)).containsExactly("a=user");
    assertThat(root.resolve("lib/a")).hasContent("r-1");
  }

  @Test
  void failureWhilePublishingLeavesNoOldOutput() throws IOException {
    publishAll("r-1", Set.of("a", "b"), "a", "b");

    assertThatThrownBy(() -> publishAll("r-2", Set.of("a", "b"), "a"))
        .hasMessageContaining(".freezeframe-replaced-");

    assertThat(listFiles(root)).doesNotContain("a=r-1", "b=r-1");
  }

  private Publication publishAll(String run, Set<String> outputs, String... files)
      throws IOException {
    return publishOutputs(run, outputs, true, files);
  }

  private Publication publishOutputs(
      String run, Set<String> outputs, boolean isComplete, String... files) throws IOException {
    try (StagingDirectory staging = new StagingDirectory(root)) {
      for (String file : files) {
        writeFile(staging.getPath(), file, run);
      }
      return new OutputDirectory(root, recordDirectory)
          .publishOutputs(run, staging.getPath(), outputs, isComplete);
    }
  }

  private static void writeFile(Path directory, String path, String content) throws IOException {
    Files.createDirectories(directory.resolve(path).resolveSibling(""));
    Files.writeString(directory.resolve(path), content);
  }

  private static List<String> listFiles(Path directory) throws IOException {
    List<String> files = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted().toList()) {
        if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
          files.add(directory.relativize(path) + "=" + Files.readString(path));
        }
      }
    }
    return files;
  }
}
