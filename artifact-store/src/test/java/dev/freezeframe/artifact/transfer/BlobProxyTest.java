package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class BlobProxyTest extends TransferFixture {
  private static final int SMALL_BYTES = 100_000;

  @Test
  void fetchesFromManyHoldersThroughProxies() throws Exception {
    Map<Digest, List<WorkerAddress>> holdersByBlob = saveOnNewHolders(100);

    try (Reservation reservation = consumer.store.createReservation()) {
      consumer.fetcher.fetchBlobs(holdersByBlob, reservation);
    }

    assertThat(holdersByBlob.keySet()).allMatch(consumer.store::containsBlob);
    // A proxy receives the consumer's request and its own. One machine's holders fill two groups.
    assertThat(nodes).filteredOn(node -> node.blobRequestCount.get() == 2).hasSize(2);
  }

  @Test
  void asksHoldersDirectlyIfAProxyOrItsHoldersFail() throws Exception {
    Map<Digest, List<WorkerAddress>> holdersByBlob = saveOnNewHolders(50);
    try (Reservation reservation = peer.store.createReservation()) {
      peer.fetcher.fetchBlobs(holdersByBlob, reservation);
    }
    holdersByBlob.replaceAll((_, holders) -> List.of(holders.getFirst(), peer.address));
    List<StorageNode> holders = List.copyOf(nodes.subList(3, nodes.size()));
    // It prefers the holders on its own machine to the peer.
    StorageNode sibling = startNode(holders.getFirst().address.getMachine());
    for (int index = 0; index < holders.size(); index += 3) {
      holders.get(index).close();
      StorageNode corrupt = holders.get(index + 1);
      Files.write(
          corrupt.store.getBlobFile(corrupt.pins.listBlobs("bundle").getFirst()),
          new byte[SMALL_BYTES]);
    }

    try (Reservation reservation = sibling.store.createReservation()) {
      sibling.fetcher.fetchBlobs(holdersByBlob, reservation);
    }

    assertThat(holder.client.findMissing(sibling.address, holdersByBlob.keySet())).isEmpty();
  }

  private Map<Digest, List<WorkerAddress>> saveOnNewHolders(int holderCount) throws IOException {
    Map<Digest, List<WorkerAddress>> holdersByBlob = new HashMap<>();
    for (int index = 0; index < holderCount; index++) {
      StorageNode node = new StorageNode("holder-" + index, "remote", AUTHORITY, directory);
      nodes.add(node);
      Bundle bundle = node.saveTree(writeFile("file-" + index, SMALL_BYTES), Optional.empty());
      holdersByBlob.put(bundle.getEntries(0).getFile(), List.of(node.address));
    }
    return holdersByBlob;
  }
}
