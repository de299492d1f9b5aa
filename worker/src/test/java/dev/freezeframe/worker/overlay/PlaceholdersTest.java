package dev.freezeframe.worker.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.transfer.BlobFetcher;
import dev.freezeframe.artifact.transfer.RemoteTree;
import dev.freezeframe.artifact.transfer.StorageClient;
import dev.freezeframe.files.TreeWriter;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.transport.NodeIdentity;
import dev.freezeframe.transport.netty.NettyTransport;
import dev.freezeframe.transport.rpc.Transport;
import dev.freezeframe.transport.tls.CertificateAuthority;
import dev.freezeframe.worker.linux.InodeEvents;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which accesses to a placeholder count as early reads. */
class PlaceholdersTest {
  private static final String CONTENT = "content".repeat(20_000);

  @TempDir Path directory;

  private Transport transport;
  private InodeEvents events;
  private Placeholders placeholders;
  private Path file;

  @BeforeEach
  void createPlaceholder() throws Exception {
    transport =
        NettyTransport.create(
            CertificateAuthority.create("test")
                .issueCredentials(NodeIdentity.ofWorker("worker"), List.of()));
    events = InodeEvents.tryOpen(directory).orElseThrow();
    BlobStore store = BlobStore.open(directory.resolve("blobs"), Long.MAX_VALUE);
    var fetcher =
        new BlobFetcher(
            store, new StorageClient(transport.getRpcClient()), WorkerAddress.getDefaultInstance());
    FileEntry entry =
        FileEntry.newBuilder()
            .setPath("file")
            .setFile(store.addContent(ByteString.copyFromUtf8(CONTENT), store.createReservation()))
            .build();
    Path layer = Files.createDirectory(directory.resolve("layer"));
    file = layer.resolve("file");
    Placeholders.createFile(layer, new TreeWriter(layer), entry);
    placeholders = new Placeholders(layer, store, fetcher, events);
    placeholders.addFiles(List.of(new RemoteTree(entry, List.of())));
  }

  @AfterEach
  void closeResources() {
    events.close();
    transport.close();
  }

  @Test
  void neitherTheFillNorALaterReadCounts() throws Exception {
    placeholders.fillFiles(placeholders.listFiles(), Optional.empty());

    assertThat(Files.readString(file)).isEqualTo(CONTENT);
    assertThat(placeholders.countEarlyReads()).isZero();
  }

  @Test
  void anOpenByTheWorkerCountsWithoutARead() throws Exception {
    FileChannel.open(file).close();

    assertThat(placeholders.countEarlyReads()).isPositive();
  }

  @Test
  void aFillReplacesWhatAnotherProcessHasWritten() throws Exception {
    Process writer =
        new ProcessBuilder(
                "sh", "-c", "echo damage 1<> \"$0\"; echo damage >> \"$0\"", file.toString())
            .start();
    assertThat(writer.waitFor()).isZero();

    placeholders.fillFiles(placeholders.listFiles(), Optional.empty());

    assertThat(Files.readString(file)).isEqualTo(CONTENT);
    assertThat(placeholders.countEarlyReads()).isPositive();
  }
}
