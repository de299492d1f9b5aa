package dev.freezeframe.action;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.files.FileStatus;
import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFileViewTest {
  private final DigestCache digests = new DigestCache();
  private Path root;

  @BeforeEach
  void createFiles(@TempDir Path directory) throws IOException {
    root = directory.toRealPath();
    Files.writeString(Files.createDirectory(root.resolve("directory")).resolve("file"), "old");
    Files.createSymbolicLink(root.resolve("link"), Path.of("directory"));
    Files.setPosixFilePermissions(
        Files.writeString(root.resolve("tool"), "text"),
        PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void answersLikeTheMerkleTreeOfTheSameFiles() throws IOException {
    var blobs = new ScannedBlobs();
    var tree = new TreeView(List.of(new TreeScanner(blobs).scanFile(root, root.toString())), blobs);
    var local = new LocalFileView(digests);

    for (String name :
        List.of("", "directory", "directory/file", "tool", "tool/x", "link", "link/file", "x/y")) {
      String path = root.resolve(name).toString();
      for (Observation.Kind kind : List.of(Observation.Kind.ENTRY, Observation.Kind.LISTING)) {
        assertThat(Observations.observePath(local, path, kind))
            .isEqualTo(Observations.observePath(tree, path, kind));
      }
    }
  }

  @Test
  void detectsAnEditThatKeepsSizeAndModificationTime() throws IOException {
    Path file = root.resolve("directory/file");
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    Observation recorded = observeEntry(file);

    Files.setLastModifiedTime(Files.writeString(file, "new"), modifiedTime);

    assertThat(observeEntry(file).getDetail()).isNotEqualTo(recorded.getDetail());
  }

  @Test
  void refusesTheDigestOfAVersionThatIsGone() throws IOException {
    Path file = root.resolve("directory/file");
    FileStatus status = FileStatus.readStatus(file);

    Files.writeString(file, "longer");

    assertThatThrownBy(() -> digests.getDigest(status)).isInstanceOf(UnknownAnswerException.class);
  }

  @Test
  void hasNoAnswerForADevice() throws IOException {
    assertThat(observeEntry(Path.of("/dev/null")).getType()).isEqualTo(Observation.Type.UNKNOWN);
  }

  private Observation observeEntry(Path file) throws IOException {
    return Observations.observePath(
        new LocalFileView(digests), file.toString(), Observation.Kind.ENTRY);
  }
}
