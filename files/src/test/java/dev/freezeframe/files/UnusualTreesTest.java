package dev.freezeframe.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnusualTreesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"v1/", "store://object", "//a/./b//", "plain"})
  void keepsTheTargetOfASymbolicLink(String target) throws IOException {
    FileEntry link = FileEntry.newBuilder().setPath("link").setSymlinkTarget(target).build();
    ScannedBlobs blobs = new ScannedBlobs();

    new TreeWriter(directory).writeTree(link, blobs);

    assertThat(new TreeScanner(blobs).scanFile(directory.resolve("link"), "link")).isEqualTo(link);
  }

  @Test
  void deletesATreeThatIsDeeperThanTheLongestPath() throws IOException {
    Path tree = createNestedDirectories(5000);

    LocalFiles.deleteRecursively(tree);

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void scansAndWritesTheDeepestPermittedTree() throws IOException {
    Path tree = createNestedDirectories(TreeScanner.MAX_DEPTH);
    ScannedBlobs blobs = new ScannedBlobs();

    FileEntry entry = new TreeScanner(blobs).scanFile(tree, "copy");
    new TreeWriter(directory).writeTree(entry, blobs);

    assertThat(new TreeScanner(blobs).scanFile(directory.resolve("copy"), "copy")).isEqualTo(entry);
  }

  @Test
  void refusesToScanADeeperTree() throws IOException {
    Path tree = createNestedDirectories(TreeScanner.MAX_DEPTH + 1);

    assertThatThrownBy(() -> new TreeScanner(new ScannedBlobs()).scanFile(tree, "tree"))
        .isInstanceOf(InvalidTreeException.class)
        .hasMessageContaining("more than 512 levels");
  }

  /** Adds each level at the top, so that no call needs a long path. */
  private Path createNestedDirectories(int depth) throws IOException {
    Path tree = Files.createDirectory(directory.resolve("tree"));
    for (int level = 1; level < depth; level++) {
      Path parent = Files.createDirectory(directory.resolve("parent"));
      Files.move(tree, parent.resolve("a"));
      Files.move(parent, tree);
    }
    return tree;
  }
}
