package dev.freezeframe.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileTreesTest {
  @TempDir Path source;
  @TempDir Path target;
  private final ScannedBlobs blobs = new ScannedBlobs();

  @Test
  void preservesContentExecutableBitsLinksAndEmptyDirectories() throws IOException {
    Files.createDirectories(source.resolve("tree/empty"));
    Files.writeString(source.resolve("tree/data"), "");
    Files.setPosixFilePermissions(
        Files.writeString(source.resolve("tree/run me"), "#!/bin/sh"),
        PosixFilePermissions.fromString("rwx------"));
    Files.createSymbolicLink(source.resolve("tree/link"), Path.of("../dangling"));
    FileEntry tree = scanPath(source, "tree");

    new TreeWriter(target).writeTree(tree, blobs);

    assertThat(target.resolve("tree/run me")).isExecutable().hasContent("#!/bin/sh");
    assertThat(target.resolve("tree/empty")).isEmptyDirectory();
    assertThat(Files.readSymbolicLink(target.resolve("tree/link")).toString())
        .isEqualTo("../dangling");
    assertThat(scanPath(target, "tree")).isEqualTo(tree);
  }

  @ParameterizedTest
  @CsvSource({
    "rwx------, rw-------, rw-------",
    "rwxr-x---, rw-r-----, rw-r-----",
    "rwx--x--x, r--------, rw-------"
  })
  void keepsPrivateFilesPrivate(String directoryMode, String fileMode, String expectedFileMode)
      throws IOException {
    Path directory = Files.createDirectory(source.resolve("keys"));
    Files.setPosixFilePermissions(
        Files.writeString(directory.resolve("key"), "secret"),
        PosixFilePermissions.fromString(fileMode));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString(directoryMode));

    new TreeWriter(target).writeTree(scanPath(source, "keys"), blobs);

    assertThat(Files.getPosixFilePermissions(target.resolve("keys")))
        .isEqualTo(PosixFilePermissions.fromString(directoryMode));
    assertThat(Files.getPosixFilePermissions(target.resolve("keys/key")))
        .isEqualTo(PosixFilePermissions.fromString(expectedFileMode));
  }

  @Test
  void replacesALinkInsteadOfWritingThroughIt(@TempDir Path outside) throws IOException {
    Files.writeString(source.resolve("file"), "content");
    FileEntry file = scanPath(source, "file").toBuilder().setPath("directory/file").build();
    TreeWriter writer = new TreeWriter(target);

    writer.writeTree(file, blobs);
    writer.writeTree(
        FileEntry.newBuilder().setPath("directory").setSymlinkTarget(outside.toString()).build(),
        blobs);
    writer.writeTree(file, blobs);

    assertThat(outside).isEmptyDirectory();
    assertThat(target.resolve("directory/file")).hasContent("content");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "../file", "a/../../file", "a//file"})
  void refusesAPathThatIsNotNormalized(String path) throws IOException {
    TreeWriter writer = new TreeWriter(Files.createDirectory(target.resolve("root")));
    FileEntry entry = FileEntry.newBuilder().setPath(path).setSymlinkTarget("target").build();

    assertThatThrownBy(() -> writer.writeTree(entry, blobs))
        .isInstanceOf(InvalidTreeException.class);
  }

  @Test
  void namesAFileThatChangedAfterTheScan() throws IOException {
    Files.writeString(source.resolve("file"), "old");
    Digest digest = scanPath(source, "file").getFile();
    Files.writeString(source.resolve("file"), "new");

    assertThatThrownBy(() -> blobs.readContent(digest)).hasMessageContaining("file changed");
  }

  private FileEntry scanPath(Path root, String path) throws IOException {
    return new TreeScanner(blobs).scanFile(root.resolve(path), path);
  }
}
