package dev.freezeframe.worker.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.files.CorruptBlobException;
import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.worker.linux.Descriptor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkedOutputsTest {
  private static final int LARGE_BYTES = 1 << 20;

  @TempDir Path directory;
  private BlobStore store;
  private PinnedBundles pins;
  private LinkedOutputs links;
  private Path output;

  @BeforeEach
  void createOutput() throws IOException {
    store = BlobStore.open(directory.resolve("blobs"), Long.MAX_VALUE, new LinuxFileAdvisor());
    pins = new PinnedBundles(store, Incarnation.getDefaultInstance(), () -> {});
    links = new LinkedOutputs(store);
    byte[] content = new byte[LARGE_BYTES];
    new Random(1).nextBytes(content);
    output =
        Files.write(Files.createDirectory(directory.resolve("work")).resolve("output"), content);
  }

  @AfterEach
  void closePins() throws IOException {
    pins.close();
  }

  @Test
  void savesAnOutputWithoutACopy() throws IOException {
    Digest digest = saveOutput();

    assertThat(isLinked(digest)).isTrue();
    assertThat(store.verifyBlob(digest)).isTrue();
  }

  @Test
  void aWriteAfterTheSeparationDoesNotReachTheStore() throws IOException {
    Files.setAttribute(output, "unix:mode", 0750);
    FileTime modifiedTime = FileTime.fromMillis(1_000_000);
    Files.setLastModifiedTime(output, modifiedTime);
    Digest digest = saveOutput();

    links.separateFiles();

    assertThat(output).hasSameBinaryContentAs(store.getBlobFile(digest));
    assertThat(FileMetadata.readMode(output) & 07777).isEqualTo(0750);
    assertThat(Files.getLastModifiedTime(output)).isEqualTo(modifiedTime);
    Files.writeString(output, "patched", StandardOpenOption.WRITE);
    assertThat(store.verifyBlob(digest)).isTrue();
    assertThat(isLinked(saveOutput())).isFalse();
  }

  @Test
  void copiesAnOutputThatIsStillOpen() throws IOException {
    try (var _ = FileChannel.open(output, StandardOpenOption.WRITE)) {
      assertThat(isLinked(saveOutput())).isFalse();
    }
  }

  @Test
  void copiesAnOutputThatIsStillMapped() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      try (var channel =
          FileChannel.open(output, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        var _ = channel.map(FileChannel.MapMode.READ_WRITE, 0, LARGE_BYTES, arena);
      }
      assertThat(isLinked(saveOutput())).isFalse();
    }
  }

  @Test
  void copiesAnOutputThatHasAnotherLink() throws IOException {
    Files.createLink(directory.resolve("link"), output);

    assertThat(isLinked(saveOutput())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {04755, 02755, 0666})
  void copiesAnOutputWhoseModeIsUnsafeInTheStore(int mode) throws IOException {
    Files.setAttribute(output, "unix:mode", mode);

    assertThat(isLinked(saveOutput())).isFalse();
  }

  @Test
  void damageToTheStoreBecomesNeitherAnotherOutputNorAFileOfExec() throws IOException {
    Digest digest = saveOutput();
    assertThat(saveOutput()).isEqualTo(digest);

    Files.writeString(store.getBlobFile(digest), "damage", StandardOpenOption.WRITE);

    assertThatThrownBy(this::saveOutput).hasMessageContaining("has damaged the output");
    assertThatThrownBy(links::separateFiles).isInstanceOf(CorruptBlobException.class);
    assertThatThrownBy(this::saveOutput).hasMessageContaining("has damaged the output");
  }

  @Test
  void aCopyOfASparseOutputHasHoles() throws Exception {
    try (var file = new RandomAccessFile(output.toFile(), "rw")) {
      file.setLength(64 * LARGE_BYTES);
    }
    links.separateFiles();

    Digest digest = saveOutput();

    assertThat(store.verifyBlob(digest)).isTrue();
    assertThat(measureAllocatedBytes(store.getBlobFile(digest))).isLessThan(2 * LARGE_BYTES);
  }

  /** The preallocated range ends beyond the size, at the size, and within the size. */
  @ParameterizedTest
  @ValueSource(ints = {LARGE_BYTES, 16 * LARGE_BYTES, 32 * LARGE_BYTES})
  void theStoreKeepsNoPreallocatedBlocks(int sizeBytes) throws IOException {
    try (var file = new RandomAccessFile(output.toFile(), "rw");
        Descriptor descriptor = Descriptor.openFile(output, Descriptor.Access.WRITE)) {
      file.setLength(sizeBytes);
      assertThat(descriptor.tryPreallocate(16 * LARGE_BYTES)).isTrue();
    }

    Digest digest = saveOutput();

    assertThat(store.verifyBlob(digest)).isTrue();
    assertThat(measureAllocatedBytes(store.getBlobFile(digest))).isLessThan(2 * LARGE_BYTES);
  }

  @Test
  void linksASparseOutput() throws IOException {
    try (var file = new RandomAccessFile(output.toFile(), "rw")) {
      file.seek(8 * LARGE_BYTES);
      file.write(Files.readAllBytes(output));
      file.setLength(16 * LARGE_BYTES);
    }

    assertThat(isLinked(saveOutput())).isTrue();
  }

  private static long measureAllocatedBytes(Path file) throws IOException {
    Process stat = new ProcessBuilder("stat", "--format=%b", file.toString()).start();
    return 512 * Long.parseLong(stat.inputReader(UTF_8).readLine());
  }

  private Digest saveOutput() throws IOException {
    try (var writer = new BundleWriter(store, pins)) {
      return links.createSink(writer).addFile(output, Files.size(output));
    }
  }

  private boolean isLinked(Digest digest) throws IOException {
    return Files.isSameFile(output, store.getBlobFile(digest));
  }
}
