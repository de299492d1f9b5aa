package dev.freezeframe.bazel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobSpoolTest {
  private static final int BLOB_BYTES = 100_000;

  private SpoolDirectory directory;

  @BeforeEach
  void createDirectory(@TempDir Path parent) throws IOException {
    directory = SpoolDirectory.create(parent);
  }

  @AfterEach
  void deleteDirectory() throws IOException {
    directory.close();
  }

  @Test
  void evictsTheLeastRecentlyUsedBlobWhileItsReaderContinues() throws IOException {
    BlobSpool spool = new BlobSpool(directory, 2 * BLOB_BYTES);
    Digest first = spool.addContent(createContent(1));
    Digest second = spool.addContent(createContent(2));

    try (InputStream reader = spool.openBlob(second).orElseThrow()) {
      assertThat(spool.hasBlob(first)).isTrue();
      spool.addContent(createContent(3));

      assertThat(spool.hasBlob(first)).isTrue();
      assertThat(spool.hasBlob(second)).isFalse();
      assertThat(ByteString.readFrom(reader)).isEqualTo(createContent(2));
    }
    assertThat(listBlobFiles()).hasSize(2);
  }

  @Test
  void refusedBlobsLeaveNoFile() throws IOException {
    BlobSpool spool = new BlobSpool(directory, BLOB_BYTES);
    Digest digest = Digests.computeDigest(createContent(1));

    assertThatThrownBy(() -> spool.addBlob(digest, createContent(2).newInput()))
        .hasMessageContaining("does not match");
    assertThatThrownBy(() -> spool.addContent(createContent(1).concat(createContent(2))))
        .hasMessageContaining("exceeds the gateway's limit");
    assertThat(listBlobFiles()).isEmpty();
  }

  @Test
  void blobWhoseFileWasDeletedIsMissing() throws IOException {
    BlobSpool spool = new BlobSpool(directory, BLOB_BYTES);
    Digest digest = spool.addContent(createContent(1));
    Files.delete(listBlobFiles().getFirst());

    assertThat(spool.openBlob(digest)).isEmpty();
    assertThat(spool.hasBlob(digest)).isFalse();
  }

  private List<Path> listBlobFiles() throws IOException {
    return LocalFiles.listChildren(directory.path()).stream()
        .filter(file -> !file.endsWith("lock"))
        .toList();
  }

  private static ByteString createContent(int digit) {
    return ByteString.copyFromUtf8(Integer.toString(digit).repeat(BLOB_BYTES));
  }
}
