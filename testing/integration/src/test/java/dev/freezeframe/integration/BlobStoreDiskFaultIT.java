package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every receipt is for data that the disk really holds, and a store opens on a full disk. */
class BlobStoreDiskFaultIT {
  private static final int SMALL_BYTES = 60_000;
  private static final int LARGE_BYTES = 4 << 20;

  @TempDir Path directory;

  private final Random random = new Random(1);
  private FaultyDisk disk;
  private BlobStore store;
  private PinnedBundles pins;

  @BeforeEach
  void mountDisk() throws IOException {
    disk = new FaultyDisk(directory.resolve("backing"), directory.resolve("disk"));
    openStore();
  }

  @AfterEach
  void unmountDisk() throws IOException {
    if (disk != null) {
      pins.close();
      disk.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"60000, false", "60000, true", "4194304, false", "4194304, true"})
  void pinAfterAFailedFsyncIsDurable(int sizeBytes, boolean restarts) throws IOException {
    ByteString content = createContent(sizeBytes);
    failToPin("retried", content);
    if (restarts) {
      pins.close();
      openStore();
    }

    Digest retried = pinContent("retried", content);
    Digest later = pinContent("later", createContent(SMALL_BYTES));

    reopenWithoutCache();
    assertThat(store.verifyBlob(retried)).isTrue();
    assertThat(store.verifyBlob(later)).isTrue();
    assertThat(pins.getInventory().getPinsList()).hasSize(2).noneMatch(PinStatus::getDamaged);
  }

  @Test
  void inventoryDoesNotVouchForAPinWhoseFsyncFailed() throws IOException {
    pinContent("earlier", createContent(SMALL_BYTES));

    failToPin("failed", createContent(SMALL_BYTES));

    assertThat(pins.getInventory().getPinsList())
        .filteredOn(pin -> !pin.getDamaged())
        .map(PinStatus::getBundleId)
        .containsExactly("earlier");
  }

  @Test
  void pinOfALinkIsDurableAfterAnotherProcessReceivedTheError() throws IOException {
    ByteString content = createContent(LARGE_BYTES);
    disk.failWriteback();
    Path original = Files.write(disk.getMountPoint().resolve("original"), content.toByteArray());
    assertThatThrownBy(() -> LocalFiles.syncFile(original)).isInstanceOf(SyncFailedException.class);
    disk.restoreWriteback();
    Digest digest = Digests.computeDigest(content);
    try (Reservation reservation = store.createReservation()) {
      reservation.addBlob(digest);
      assertThat(store.tryImportBlob(original, digest)).isTrue();

      pins.pinBundle(Bundle.newBuilder().setId("linked").addBlobs(digest).build());
    }

    reopenWithoutCache();
    assertThat(store.verifyBlob(digest)).isTrue();
  }

  @Test
  void servesAndUnpinsEveryBlobAfterAStartOnAFullDisk() throws IOException {
    Digest garbage = pinContent("garbage", createContent(SMALL_BYTES));
    List<Digest> live =
        List.of(
            pinContent("small", createContent(SMALL_BYTES)),
            pinContent("large", createContent(LARGE_BYTES)));
    pins.close();
    Files.delete(getStoreDirectory().resolve("tmp/small-blobs"));
    disk.fillFreeSpace();

    openStore();

    assertThat(pins.getInventory().getPinsList()).hasSize(3).noneMatch(PinStatus::getDamaged);
    assertThat(store.verifyBlob(live.getFirst())).isTrue();
    PinInventory inventory = pins.getInventory();
    pins.unpinBundles(
        inventory.toBuilder()
            .clearPins()
            .addAllPins(
                inventory.getPinsList().stream()
                    .filter(pin -> pin.getBundleId().equals("garbage"))
                    .toList())
            .build());
    assertThat(store.containsBlob(garbage)).isFalse();
    disk.restoreFreeSpace();
    pinContent("later", createContent(SMALL_BYTES));
    assertThat(store.verifyBlob(live.getFirst())).isTrue();
    reopenWithoutCache();
    assertThat(pins.getInventory().getPinsList())
        .map(PinStatus::getBundleId)
        .containsExactlyInAnyOrder("small", "large", "later");
    for (Digest digest : live) {
      assertThat(store.verifyBlob(digest)).isTrue();
    }
  }

  private void failToPin(String bundleId, ByteString content) throws IOException {
    disk.failWriteback();
    assertThatThrownBy(() -> pinContent(bundleId, content)).isInstanceOf(SyncFailedException.class);
    disk.restoreWriteback();
  }

  private Digest pinContent(String bundleId, ByteString content) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      Digest digest = store.addContent(content, reservation);
      pins.pinBundle(Bundle.newBuilder().setId(bundleId).addBlobs(digest).build());
      return digest;
    }
  }

  private void reopenWithoutCache() throws IOException {
    pins.close();
    disk.dropCachedPages();
    openStore();
  }

  private void openStore() throws IOException {
    store = BlobStore.open(getStoreDirectory(), Long.MAX_VALUE / 2);
    pins = new PinnedBundles(store, Incarnation.getDefaultInstance(), () -> {});
  }

  private Path getStoreDirectory() {
    return disk.getMountPoint().resolve("data/blobs");
  }

  private ByteString createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return ByteString.copyFrom(content);
  }
}
