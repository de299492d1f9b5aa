package dev.freezeframe.worker.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.BlobSource;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PackRange;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TreeDeltaTest {
  private static final BlobSource NO_BLOBS =
      (digest, _) -> {
        throw new IOException("unexpected read of " + digest);
      };

  @Test
  void listsChangedEntriesWithTheirDirectories() throws Exception {
    FileEntry.Builder unchanged = createDirectory("same", createFile("a"));
    FileEntry.Builder earlier =
        createDirectory(
            "/src",
            unchanged,
            createFile("repacked"),
            createFile("touched"),
            createFile("retyped"),
            createDirectory("old", createFile("a")));
    FileEntry.Builder later =
        createDirectory(
            "/src",
            unchanged,
            createFile("repacked").setPacked(PackRange.newBuilder().setOffsetBytes(1)),
            createFile("touched").setModifiedTimeNs(1),
            createDirectory("retyped", createFile("a")));

    assertThat(findChanges(earlier, later).orElseThrow())
        .map(change -> change.getContentCase() + " " + change.getPath())
        .containsExactly(
            "DIRECTORY /src",
            "FILE /src/touched",
            "DIRECTORY /src/retyped",
            "FILE /src/retyped/a",
            "DELETED /src/old");
  }

  @Test
  void hardLinkRequiresAFullCopy() throws Exception {
    assertThat(
            findChanges(
                createDirectory("/src", createFile("a")),
                createDirectory("/src", createFile("a").setHardLinkId(1))))
        .isEmpty();
  }

  private static Optional<List<FileEntry>> findChanges(
      FileEntry.Builder earlier, FileEntry.Builder later) throws IOException, InterruptedException {
    TreeDelta.DirectoryReader reader = directory -> FileTrees.listChildren(directory, NO_BLOBS);
    return new TreeDelta(reader, reader)
        .findChanges(List.of(earlier.build()), List.of(later.build()));
  }

  private static FileEntry.Builder createFile(String name) {
    return FileEntry.newBuilder().setPath(name).setFile(Digests.computeDigest(ByteString.EMPTY));
  }

  private static FileEntry.Builder createDirectory(String path, FileEntry.Builder... children) {
    Directory.Builder directory = Directory.newBuilder();
    List.of(children).forEach(directory::addEntries);
    ByteString listing = directory.build().toByteString();
    return FileEntry.newBuilder()
        .setPath(path)
        .setDirectory(Digests.computeDigest(listing))
        .setInlineContent(listing);
  }
}
