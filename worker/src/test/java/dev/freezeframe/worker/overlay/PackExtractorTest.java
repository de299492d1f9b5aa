package dev.freezeframe.worker.overlay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.PackRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How packed files reach a layer. */
class PackExtractorTest {
  /** Longer than a chunk, so that a file spans two writes. */
  private static final String PADDING = "x".repeat(Digests.CHUNK_BYTES - 2);

  @TempDir Path directory;

  private BlobStore store;
  private PackExtractor extractor;
  private Digest pack;

  @BeforeEach
  void storePack() throws IOException {
    store = BlobStore.open(directory.resolve("blobs"), Long.MAX_VALUE);
    extractor = new PackExtractor(store);
    pack = store.addContent(ByteString.copyFromUtf8(PADDING + "abcdef"), store.createReservation());
  }

  @Test
  void eachLayerHasItsOwnFiles() throws IOException {
    List<FileEntry> files = List.of(describeFile("d/a", 0, 4), describeFile("d/empty", 6, 0));
    Path first = extractLayer("first", files);
    Path second = extractLayer("second", files);

    assertThat(Files.isSameFile(first.resolve("d/a"), second.resolve("d/a"))).isFalse();
    assertThat(second.resolve("d/a")).hasContent("abcd");
    assertThat(second.resolve("d/empty")).isEmptyFile();
  }

  @Test
  void discardsACorruptPack() throws IOException {
    Files.writeString(store.getBlobFile(pack), PADDING + "abXdef");

    assertThatThrownBy(() -> extractLayer("layer", List.of(describeFile("a", 0, 4))))
        .isInstanceOf(MissingBlobException.class);
    assertThat(store.containsBlob(pack)).isFalse();
  }

  @Test
  void refusesARangeBeyondThePack() {
    assertThatThrownBy(() -> extractLayer("layer", List.of(describeFile("a", 4, 3))))
        .hasMessage("file \"a\" ends after the end of its pack");
  }

  private Path extractLayer(String name, List<FileEntry> files) throws IOException {
    Path layer = Files.createDirectory(directory.resolve(name));
    extractor.extractFiles(layer, files);
    return layer;
  }

  private FileEntry describeFile(String path, int offsetAfterPadding, int sizeBytes) {
    return FileEntry.newBuilder()
        .setPath(path)
        .setFile(Digest.newBuilder().setSizeBytes(sizeBytes))
        .setPacked(
            PackRange.newBuilder()
                .setPack(pack)
                .setOffsetBytes((long) PADDING.length() + offsetAfterPadding))
        .build();
  }
}
