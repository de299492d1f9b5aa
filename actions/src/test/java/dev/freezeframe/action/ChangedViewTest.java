package dev.freezeframe.action;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A changed view answers as a directory does that has received the same changes. */
class ChangedViewTest {
  private static final List<String> PATHS =
      List.of("a", "b", "a/a", "a/b", "b/a", "a/a/a", "a/b/a", "b/a/a");

  @TempDir Path directory;

  @Test
  void answersLikeTheFileSystem() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Path root = LocalFiles.recreateDirectory(directory.toRealPath().resolve("root"));
      for (int count = 0; count < 6; count++) {
        makeChange(root, random);
      }
      ScannedBlobs blobs = new ScannedBlobs();
      ChangedView view =
          new ChangedView(
              new TreeView(List.of(new TreeScanner(blobs).scanFile(root, root.toString())), blobs));
      for (int count = 0; count < 4; count++) {
        view.applyChange(makeChange(root, random));
      }
      LocalFileView expected = new LocalFileView(new DigestCache());
      for (String name : PATHS) {
        String path = root.resolve(name).toString();
        for (Observation.Kind kind : List.of(Observation.Kind.ENTRY, Observation.Kind.LISTING)) {
          assertThat(Observations.observePath(view, path, kind))
              .as("seed %d", seed)
              .isEqualTo(Observations.observePath(expected, path, kind));
        }
      }
    }
  }

  @Test
  void tracesLinksBeforeParentComponents() throws IOException {
    Path root = directory.toRealPath();
    Files.createDirectories(root.resolve("vendor/src"));
    Path link = Files.createSymbolicLink(root.resolve("library"), Path.of("vendor/src"));

    assertThat(
            PathResolver.tracePath(
                new LocalFileView(new DigestCache()), link.resolve("../config.h")))
        .containsExactly(link.toString(), root + "/vendor/config.h");
  }

  private static FileEntry makeChange(Path root, Random random) throws IOException {
    Path relative = Path.of(PATHS.get(random.nextInt(PATHS.size())));
    Path file = root.resolve(relative);
    FileEntry.Builder change = FileEntry.newBuilder().setPath(file.toString());
    int kind = random.nextInt(4);
    if (kind == 0 && Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      LocalFiles.deleteRecursively(file);
      return change.setDeleted(true).build();
    }
    for (int length = 1; length < relative.getNameCount(); length++) {
      createDirectory(root.resolve(relative.subpath(0, length)));
    }
    if (kind == 1) {
      createDirectory(file);
      return change.setDirectory(Digest.getDefaultInstance()).build();
    }
    LocalFiles.deleteRecursively(file);
    if (kind == 2) {
      Files.createSymbolicLink(file, Path.of("target"));
    } else {
      Files.writeString(file, Integer.toString(random.nextInt()));
    }
    return LocalFileView.describeFile(FileStatus.readStatus(file), new DigestCache());
  }

  private static void createDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      Files.deleteIfExists(path);
      Files.createDirectory(path);
    }
  }
}
