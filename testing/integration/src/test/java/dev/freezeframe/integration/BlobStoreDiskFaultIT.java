package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.FileAdvisor;
import dev.freezeframe.artifact.store.PinnedBundles;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every receipt is for data that the disk really holds, and a store opens on a full disk. */
class BlobStoreDiskFaultIT {
  private static final int SMALL_BYTES = 60_000;
  private static final int LARGE_BYTES = 4 << 20;

  @TempDir Path directory;

  private final Random random = new Random(1);
  private FaultyDisk disk;
  private BlobStore store;
  private PinnedBundles pins;

  /** Frees ranges as the worker's advisor does. */
  private static final class HolePuncher implements FileAdvisor {
    @Override
    public void applyAdvice(Path file, long lengthBytes, Advice advice) {}

    @Override
    public boolean tryDeallocate(Path file, long offsetBytes, long lengthBytes) {
      try {
        return new ProcessBuilder(
                    "fallocate",
                    "--punch-hole",
                    "--offset=" + offsetBytes,
                    "--length=" + lengthBytes,
                    file.toString())
                .start()
                .onExit()
                .join()
                .exitValue()
            == 0;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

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
      assertThat(store.tryImportBlob(original, BlobFingerprint.fromDigest(digest))).isTrue();

      pins.pinBundle(Bundle.newBuilder().setId("linked").addBlobs(digest).build());
    }

    reopenWithoutCache();
    assertThat(store.verifyBlob(digest)).isTrue();
  }

  @Test
  void pinSucceedsAfterANewDirectoryIsSyncedDuringTheFault() throws IOException {
    disk.failWriteback();
    Files.createDirectory(disk.getMountPoint().resolve("directory"));
    disk.dropCachedPages();
    disk.restoreWriteback();

    Digest digest = pinContent("later", createContent(SMALL_BYTES));

    reopenWithoutCache();
    assertThat(store.verifyBlob(digest)).isTrue();
  }

  /** Without free space, the start cannot replace the log with a synced one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pinsOfARestoredStoreSurviveAPowerLoss(boolean isDiskFull) throws IOException {
    List<Digest> live = new ArrayList<>(pinSmallBlobs("small", 100));
    live.add(pinContent("large", createContent(LARGE_BYTES)));
    if (isDiskFull) {
      leaveFreeSpace(1 << 20);
    }
    restoreStoreFromCopy();
    openStore();
    assertThat(pins.getInventory().getPinsList()).hasSize(2).noneMatch(PinStatus::getDamaged);

    pins.close();
    disk.simulatePowerLoss();
    openStore();

    assertThat(pins.getInventory().getPinsList()).hasSize(2).noneMatch(PinStatus::getDamaged);
    assertReadable(live);
  }

  @Test
  void secondStartDoesNotVouchForABlobWhoseFsyncFailedAtTheFirst() throws IOException {
    ByteString content = createContent(LARGE_BYTES);
    Digest digest = pinContent("large", content);
    pins.close();
    Files.delete(store.getBlobFile(digest));
    disk.failWriteback();
    Files.write(store.getBlobFile(digest), content.toByteArray());
    openStore();
    assertThat(pins.getInventory().getPins(0).getDamaged()).isTrue();
    pins.close();
    disk.restoreWriteback();

    openStore();

    assertThat(pins.getInventory().getPins(0).getDamaged()).isTrue();
    pinContent("large", content);
    reopenWithoutCache();
    assertThat(pins.getInventory().getPins(0).getDamaged()).isFalse();
    assertThat(store.verifyBlob(digest)).isTrue();
  }

  /** Replaces the files of the store with unsynced copies. */
  private void restoreStoreFromCopy() throws IOException {
    pins.close();
    Path backup = directory.resolve("backup");
    CommandRunner.forProgram("cp", "-r").run(getStoreDirectory(), backup).expectSuccess();
    LocalFiles.deleteRecursively(backup.resolve("tmp"));
    LocalFiles.deleteRecursively(getStoreDirectory());
    disk.dropCachedPages();
    CommandRunner.forProgram("cp", "-r").run(backup, getStoreDirectory()).expectSuccess();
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

  /** The records, their extents and a second log would not fit together. */
  @Test
  void pinsAfterARestartWithSmallBlobsOnMoreThanAThirdOfTheDisk() throws IOException {
    List<Digest> live = pinSmallBlobs("live", 950);
    pins.close();
    openStore();

    pinContent("later", createContent(SMALL_BYTES));

    assertReadable(live);
    reopenWithoutCache();
    assertReadable(live);
    assertThat(pins.getInventory().getPinsList()).hasSize(2).noneMatch(PinStatus::getDamaged);
  }

  @Test
  void aCompactionThatDoesNotFitFailsNoPin() throws IOException {
    List<Digest> live = pinSmallBlobs("live", 200);
    pinSmallBlobs("garbage", 400);
    pins.close();
    store = BlobStore.open(getStoreDirectory(), Long.MAX_VALUE / 2, FileAdvisor.NONE);
    pins = new PinnedBundles(store, Incarnation.getDefaultInstance(), () -> {});
    leaveFreeSpace(2 << 20);
    long logBytes = Files.size(getLog());
    unpinBundle("garbage");

    pinContent("later", createContent(SMALL_BYTES));

    assertThat(Files.size(getLog())).isGreaterThan(logBytes);
    assertReadable(live);
  }

  @Test
  void aCompactionTakesTheSpaceOfTheExtentsAndFailsNoRead() throws Exception {
    List<Digest> garbage = pinSmallBlobs("garbage", 300);
    List<Digest> live = pinSmallBlobs("live", 400);
    leaveFreeSpace(2 << 20);
    long logBytes = Files.size(getLog());
    var isCompacted = new AtomicBoolean();

    try (Reservation reservation = store.createReservation();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      garbage.forEach(reservation::addBlob);
      Future<?> reader =
          executor.submit(
              () -> {
                while (!isCompacted.get()) {
                  assertReadable(live);
                }
                return true;
              });
      try {
        unpinBundle("garbage");
        // The file system frees the blocks of the extents with its next commit.
        LocalFiles.syncFile(getStoreDirectory().resolve("tmp/small-blobs"));
        pinContent("later", createContent(SMALL_BYTES));
      } finally {
        isCompacted.set(true);
      }
      reader.get();
    }

    assertThat(Files.size(getLog())).isLessThan(logBytes * 2 / 3);
    reopenWithoutCache();
    assertReadable(live);
  }

  @Test
  void aRewriteKeepsAReservedBlobWhoseLastPinIsRemoved() throws IOException {
    List<Digest> garbage = pinSmallBlobs("garbage", 100);
    pins.close();
    Files.delete(getStoreDirectory().resolve("tmp/small-blobs"));
    disk.fillFreeSpace();
    openStore();
    disk.restoreFreeSpace();

    try (Reservation reservation = store.createReservation()) {
      reservation.addBlob(garbage.getLast());
      unpinBundle("garbage");

      assertThat(Files.size(getLog())).isLessThan(2 * SMALL_BYTES);
      assertReadable(List.of(garbage.getLast()));
    }
  }

  private List<Digest> pinSmallBlobs(String bundleId, int blobCount) throws IOException {
    List<Digest> digests = new ArrayList<>();
    try (Reservation reservation = store.createReservation()) {
      while (digests.size() < blobCount) {
        digests.add(store.addContent(createContent(SMALL_BYTES), reservation));
      }
      pins.pinBundle(Bundle.newBuilder().setId(bundleId).addAllBlobs(digests).build());
    }
    return digests;
  }

  private void unpinBundle(String bundleId) throws IOException {
    pins.unpinBundles(pins.checkPins(List.of(bundleId)));
  }

  private void assertReadable(List<Digest> digests) throws IOException {
    for (Digest digest : digests) {
      assertThat(store.verifyBlob(digest)).isTrue();
    }
  }

  private void leaveFreeSpace(int freeBytes) throws IOException {
    Path placeholder =
        Files.write(disk.getMountPoint().resolve("placeholder"), new byte[freeBytes]);
    disk.fillFreeSpace();
    Files.delete(placeholder);
    LocalFiles.syncFile(disk.getMountPoint());
  }

  private Path getLog() {
    return getStoreDirectory().resolve("pins.log");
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
    store = BlobStore.open(getStoreDirectory(), Long.MAX_VALUE / 2, new HolePuncher());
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
