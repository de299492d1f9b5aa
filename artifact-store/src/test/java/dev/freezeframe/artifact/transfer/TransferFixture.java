package dev.freezeframe.artifact.transfer;

import static org.awaitility.Awaitility.await;

import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.transport.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts three {@link StorageNode}s, each with its own machine ID, for every test. */
@Timeout(50)
abstract class TransferFixture {
  static final CertificateAuthority AUTHORITY = CertificateAuthority.create("test");
  static final int STRIPED_BYTES = (int) StripedDownload.MIN_BLOB_BYTES + 12_345;
  static final int LARGE_BYTES = 3 << 20;

  @TempDir Path directory;
  final List<StorageNode> nodes = new ArrayList<>();
  final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Random random = new Random(1);
  StorageNode holder;
  StorageNode peer;
  StorageNode consumer;

  @BeforeEach
  void startNodes() throws IOException {
    holder = startNode();
    peer = startNode();
    consumer = startNode();
  }

  @AfterEach
  void stopNodes() throws IOException {
    executor.shutdownNow();
    for (StorageNode node : nodes) {
      node.close();
    }
    // A transfer that is still ending would change the directory while that is deleted.
    executor.close();
  }

  /** The default timeout of 10 s is too short for new connections on a loaded machine. */
  static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofSeconds(30)).until(condition);
  }

  List<Future<Boolean>> startFetches(Bundle bundle, List<StorageNode> consumers) {
    return consumers.stream()
        .map(node -> executor.submit(() -> node.fetchBundle(bundle, holder)))
        .toList();
  }

  StorageNode startNode() throws IOException {
    return startNode("machine-" + nodes.size());
  }

  StorageNode startNode(String machine) throws IOException {
    return startNode(machine, Long.MAX_VALUE);
  }

  StorageNode startNode(String machine, long quotaBytes) throws IOException {
    StorageNode node =
        new StorageNode("worker-" + nodes.size(), machine, AUTHORITY, directory, quotaBytes);
    nodes.add(node);
    // The first TLS handshake of a JVM on a loaded machine can take longer than a ping may.
    await()
        .atMost(Duration.ofSeconds(40))
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .until(() -> node.client.findMissing(nodes.getFirst().address, List.of()).isEmpty());
    return node;
  }

  Path writeFile(String path, int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return Files.write(directory.resolve(path), content);
  }
}
