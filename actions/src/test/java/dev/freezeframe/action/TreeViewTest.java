package dev.freezeframe.action;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.ScannedBlobs;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Directory;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.Observation;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TreeViewTest {
  private final ScannedBlobs blobs = new ScannedBlobs();
  private int blobReadCount;

  @Test
  void discardsPathsAtTheLimit() throws IOException {
    TreeView view = createView(List.of(createDirectory("/root", 1)));
    FileEntry entry = view.findEntry("/root/0").orElseThrow();
    assertThat(view.findEntry("/root/0")).containsSame(entry);

    for (int index = 1; index <= TreeView.MAX_CACHED_ENTRY_COUNT; index++) {
      assertThat(view.findEntry("/root/" + index)).isEmpty();
    }

    assertThat(view.findEntry("/root/0").orElseThrow()).isEqualTo(entry).isNotSameAs(entry);
  }

  @Test
  void discardsDirectoriesAtTheLimit() throws IOException {
    int childCount = TreeView.MAX_CACHED_ENTRY_COUNT / TreeView.MIN_CACHED_DIRECTORY_COUNT;
    List<FileEntry> roots =
        IntStream.rangeClosed(0, TreeView.MIN_CACHED_DIRECTORY_COUNT)
            .mapToObj(index -> createDirectory("/" + index, childCount))
            .toList();
    TreeView view = createView(roots);

    for (FileEntry root : roots) {
      assertThat(view.listEntries("/0")).hasSize(childCount);
      assertThat(view.listEntries(root.getPath())).hasSize(childCount);
    }
    assertThat(blobReadCount).isEqualTo(roots.size());

    assertThat(view.listEntries("/0")).hasSize(childCount);
    assertThat(blobReadCount).isEqualTo(roots.size() + 1);
  }

  private TreeView createView(List<FileEntry> roots) {
    return new TreeView(
        roots,
        (digest, output) -> {
          blobReadCount++;
          blobs.copyBlob(digest, output);
        });
  }

  private FileEntry createDirectory(String path, int childCount) {
    Directory.Builder directory = Directory.newBuilder();
    for (int index = 0; index < childCount; index++) {
      directory.addEntriesBuilder().setPath(Integer.toString(index)).setSymlinkTarget(path);
    }
    return FileEntry.newBuilder()
        .setPath(path)
        .setDirectory(blobs.addContent(directory.build().toByteString()))
        .build();
  }

  @Test
  void pathBelowAFileDiffersFromOneBelowAnAbsentDirectory() throws IOException {
    ChangedView view = new ChangedView(createView(List.of(createDirectory("/root", 0))));
    Observation absent = Observations.observePath(view, "/root/a/b/c", Observation.Kind.ENTRY);
    FileEntry.Builder parent = FileEntry.newBuilder().setPath("/root/a");

    view.applyChange(parent.setDirectory(Digest.getDefaultInstance()).build());
    assertThat(Observations.findDifference(List.of(absent), view)).isEmpty();

    view.applyChange(parent.setFile(Digest.getDefaultInstance()).build());
    assertThat(Observations.findDifference(List.of(absent), view).orElseThrow().describe())
        .isEqualTo("/root/a/b/c has a parent of another type");
  }
}
