package dev.freezeframe.worker.overlay;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchDirectoriesTest {
  private static final Set<Path> SUBDIRECTORIES = Set.of(Path.of("upper/objects"));

  @TempDir Path directory;

  @Test
  void reusesATreeWithoutWhatWasAddedToIt() throws IOException {
    ScratchDirectories pool = new ScratchDirectories(directory.resolve("pool"));
    ScratchDirectories.Tree first = pool.acquireTree(SUBDIRECTORIES);
    Files.createFile(
        Files.createDirectory(first.root().resolve("upper/objects/added")).resolve("file"));
    pool.releaseTree(first);

    assertThat(pool.acquireTree(Set.of(Path.of("upper"))).root().resolve("upper"))
        .isEmptyDirectory();
    assertThat(pool.acquireTree(SUBDIRECTORIES).root()).isEqualTo(first.root());
    assertThat(first.root().resolve("upper/objects")).isEmptyDirectory();
    assertThat(pool.acquireTree(SUBDIRECTORIES).root()).isNotEqualTo(first.root());
  }

  @Test
  void retriesAFailedDeletion() throws IOException {
    Path poolDirectory = directory.resolve("pool");
    ScratchDirectories pool = new ScratchDirectories(poolDirectory);
    ScratchDirectories.Tree tree = pool.acquireTree(SUBDIRECTORIES);
    // Every access to the tree now fails with ELOOP.
    Path moved = Files.move(poolDirectory, directory.resolve("moved"));
    Files.createSymbolicLink(poolDirectory, poolDirectory);

    pool.releaseTree(tree);
    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), moved), poolDirectory, ATOMIC_MOVE);

    waitUntil(() -> !Files.exists(moved.resolve(tree.root().getFileName())));
  }

  @Test
  void adaptsTheOldestIdleTreeOnceThereAreEnough() throws IOException {
    ScratchDirectories pool = new ScratchDirectories(directory.resolve("pool"));
    for (int index = 0; index < ScratchDirectories.SUFFICIENT_IDLE_TREES; index++) {
      pool.releaseTree(
          pool.acquireTree(Set.of(Path.of("upper/" + index + "/nested"), Path.of("other"))));
    }

    ScratchDirectories.Tree adapted = pool.acquireTree(SUBDIRECTORIES);

    assertThat(adapted.root()).hasFileName("1");
    try (Stream<Path> paths = Files.walk(adapted.root())) {
      assertThat(paths.map(path -> adapted.root().relativize(path).toString()))
          .containsExactly("", "upper", "upper/objects");
    }
    pool.releaseTree(adapted);
    assertThat(pool.acquireTree(SUBDIRECTORIES).root()).isEqualTo(adapted.root());
  }

  @Test
  void discardsATreeWhoseDirectoryHasGainedAnExtendedAttribute() throws IOException {
    assumeTrue(Files.getFileStore(directory).supportsFileAttributeView("user"));
    ScratchDirectories pool = new ScratchDirectories(directory.resolve("pool"));
    ScratchDirectories.Tree tree = pool.acquireTree(SUBDIRECTORIES);
    Files.setAttribute(tree.root().resolve("upper"), "user:overlay.impure", new byte[] {'y'});
    pool.releaseTree(tree);
    assertThat(pool.acquireTree(SUBDIRECTORIES).root()).isEqualTo(tree.root());

    Files.setAttribute(tree.root().resolve("upper"), "user:comment", new byte[] {'y'});
    pool.releaseTree(tree);

    assertThat(tree.root()).doesNotExist();
  }

  @Test
  void discardsATreeWhoseDirectoryWasChangedReplacedOrDeleted() throws IOException {
    ScratchDirectories pool = new ScratchDirectories(directory.resolve("pool"));
    ScratchDirectories.Tree changed = pool.acquireTree(SUBDIRECTORIES);
    ScratchDirectories.Tree replaced = pool.acquireTree(SUBDIRECTORIES);
    ScratchDirectories.Tree deleted = pool.acquireTree(SUBDIRECTORIES);
    Path outsideFile = Files.createFile(directory.resolve("outside"));
    Files.setPosixFilePermissions(
        changed.root().resolve("upper"), PosixFilePermissions.fromString("r-x------"));
    Files.delete(replaced.root().resolve("upper/objects"));
    Files.createSymbolicLink(replaced.root().resolve("upper/objects"), directory);
    Files.delete(deleted.root().resolve("upper/objects"));

    for (ScratchDirectories.Tree tree : List.of(changed, replaced, deleted)) {
      pool.releaseTree(tree);
      assertThat(tree.root()).doesNotExist();
    }
    assertThat(outsideFile).exists();
  }
}
