package dev.freezeframe.client.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.client.storage.OutputDirectory.Publication;
import dev.freezeframe.files.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void failureWhilePublishingRestoresTheOldOutputs() throws IOException {
    publishAll("r-1", Set.of("a", "b"), "a", "b");

    // The second output has left the staging directory with the first.
    assertThatThrownBy(() -> publishAll("r-2", new TreeSet<>(Set.of("a", "a/x")), "a/x"))
        .hasMessageContaining("it is unchanged");

    assertThat(listFiles(root)).containsExactly("a=r-1", "b=r-1");
    assertThat(publishAll("r-3", Set.of("a", "b"), "a", "b").backupDirectory()).isEmpty();
    assertThat(LocalFiles.listChildren(root)).hasSize(2);
  }

  /** The publication of a and b has the renames: a leaves, b leaves, a arrives, b arrives. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void nextDownloadFinishesAKilledPublication(int renameCount) throws IOException {
    publishAll("r-1", Set.of("a", "b"), "a", "b");
    Map<String, String> signatures =
        new HashMap<>(DownloadRecord.readSignatures(root, "a", new LongPaths()));
    signatures.putAll(DownloadRecord.readSignatures(root, "b", new LongPaths()));
    StagingDirectory staging = StagingDirectory.createDirectory(root);
    Path backup = Files.createDirectory(root.resolve(BackupDirectory.PREFIX + 1));
    writeFile(staging.getPath(), "a", "r-2");
    writeFile(staging.getPath(), "b", "r-2");
    staging.writePendingPublication(
        new PendingPublication(
            1, "r-2", Set.of("a", "b"), true, BackupDirectory.PREFIX + 1, signatures));
    for (int index = 0; index < renameCount; index++) {
      String name = index % 2 == 0 ? "a" : "b";
      Files.move(
          (index < 2 ? root : staging.getPath()).resolve(name),
          (index < 2 ? backup : root).resolve(name));
    }

    var filesAfterKill = listFiles(root);
    new OutputDirectory(root, recordDirectory).close();
    assertThat(listFiles(root)).as("after a failed download").isEqualTo(filesAfterKill);

    try (OutputDirectory target = new OutputDirectory(root, recordDirectory);
        StagingDirectory empty = target.createStagingDirectory()) {
      var _ = target.publishOutputs("r-3", empty, Set.of(), false, OutputVersions.UNKNOWN);
    }

    assertThat(listFiles(root)).containsExactly("a=r-2", "b=r-2");
  }

  @Test
  void readsARecordWithManySimilarPaths() throws IOException {
    publishAll("r-1", Set.of("app"), "app");
    Path recordFile = DownloadRecord.locateRecord(recordDirectory, root.toRealPath());
    Map<String, String> signatures = new TreeMap<>();
    for (int index = 0; index < 30_000; index++) {
      signatures.put(
          "test/matrix/config%02d/suite%02d/shard%02d.xml"
              .formatted(index / 1000, index / 40 % 25, index % 40),
          "");
    }
    Map<String, DownloadRecord.Output> outputs =
        new HashMap<>(DownloadRecord.readOutputs(recordFile));
    outputs.put("test", new DownloadRecord.Output("r-1", signatures, null));
    DownloadRecord.writeOutputs(recordFile, outputs);

    publishAll("r-2", Set.of("manual"), "manual");

    assertThat(root.resolve("app")).doesNotExist();
  }

  @Test
  void keepsAnEditThatHasPreservedSizeAndTime() throws IOException {
    publishAll("r-1", Set.of("a"), "a");
    FileTime time = Files.getLastModifiedTime(root.resolve("a"));
    Files.setLastModifiedTime(Files.writeString(root.resolve("a"), "own"), time);

    Publication result = publishAll("r-2", Set.of("a"), "a");

    assertThat(listFiles(result.backupDirectory().orElseThrow())).containsExactly("a=own");
  }

  @Test
  void movesTheFilesOfARecordWithoutDigestsToTheBackup() throws IOException {
    publishAll("r-1", Set.of("a", "stale"), "a", "stale");
    Path record = DownloadRecord.locateRecord(recordDirectory, root.toRealPath());
    Files.writeString(record, Files.readString(record).replaceAll(" \\p{XDigit}{64}", ""));

    Publication result = publishAll("r-2", Set.of("a"), "a");

    assertThat(listFiles(result.backupDirectory().orElseThrow()))
        .containsExactly("a=r-1", "stale=r-1");
  }

  @Test
  void keepsTheUsersEmptyDirectoriesInTheBackup() throws IOException {
    publishAll("r-1", Set.of("site"), "site/old/page");
    Files.createDirectories(root.resolve("site/.git/refs"));

    Path backup = publishAll("r-2", Set.of("site"), "site/page").backupDirectory().orElseThrow();

    assertThat(backup.resolve("site/.git/refs")).isEmptyDirectory();
    assertThat(backup.resolve("site/old")).doesNotExist();
  }

  @Test
  void leavesAStaleOutputBehindASymbolicLink() throws IOException {
    publishAll("r-1", Set.of("bin/tool"), "bin/tool");
    Path installed = Files.move(root.resolve("bin"), recordDirectory.resolve("installed"));
    Files.createSymbolicLink(root.resolve("bin"), installed);

    publishAll("r-2", Set.of("manual"), "manual");

    assertThat(listFiles(installed)).containsExactly("tool=r-1");
  }

  @Test
  void secondDownloadWaitsForTheFirst() throws Exception {
    FutureTask<Publication> second =
        new FutureTask<>(() -> publishAll("r-2", Set.of("a", "b"), "a", "b"));
    try (OutputDirectory first = new OutputDirectory(root, recordDirectory);
        StagingDirectory staging = first.createStagingDirectory()) {
      writeFile(staging.getPath(), "a", "r-1");
      Thread thread = Thread.ofPlatform().start(second);
      while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      first.publishOutputs("r-1", staging, Set.of("a"), true, OutputVersions.UNKNOWN);
    }
    second.get();

    assertThat(listFiles(root)).containsExactly("a=r-2", "b=r-2");
  }

  private Publication publishAll(String run, Set<String> outputs, String... files)
      throws IOException {
    return publishOutputs(run, outputs, true, files);
  }

  private Publication publishOutputs(
      String run, Set<String> outputs, boolean isComplete, String... files) throws IOException {
    try (OutputDirectory target = new OutputDirectory(root, recordDirectory);
        StagingDirectory staging = target.createStagingDirectory()) {
      for (String file : files) {
        writeFile(staging.getPath(), file, run);
      }
      return target.publishOutputs(run, staging, outputs, isComplete, OutputVersions.UNKNOWN);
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
