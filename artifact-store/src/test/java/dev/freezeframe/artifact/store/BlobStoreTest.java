package dev.freezeframe.artifact.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.transfer.BundleWriter;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinInventory;
import dev.freezeframe.protocol.PinStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest {
  private static final int LARGE_BYTES = 100_000;
  private static final long QUOTA_BYTES = 3 * LARGE_BYTES;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final AtomicInteger damageReportCount = new AtomicInteger();
  private BlobStore store;
  private PinnedBundles pins;

  @BeforeEach
  void openStore() throws IOException {
    store = BlobStore.open(directory, QUOTA_BYTES);
    pins =
        new PinnedBundles(
            store,
            Incarnation.newBuilder().setNonce(random.nextLong()).build(),
            damageReportCount::incrementAndGet);
  }

  @AfterEach
  void closeStore() throws IOException {
    pins.close();
  }

  @Test
  void releaseDeletesACacheEntryAndDropsOnlyThePagesOfFilesThatRemain(@TempDir Path root)
      throws IOException {
    List<Path> droppedFiles = new ArrayList<>();
    BlobStore own =
        BlobStore.open(
            root.resolve("own"), Long.MAX_VALUE / 2, (file, _, _) -> droppedFiles.add(file));
    try (Reservation reservation = own.createReservation()) {
      Digest reserved = own.addContent(ByteString.copyFrom(new byte[100_000]), reservation);
      Digest cached;
      Digest linked;
      try (Reservation temporary = own.createReservation()) {
        cached = own.addContent(ByteString.copyFrom(new byte[100_001]), temporary);
        linked = own.addContent(ByteString.copyFrom(new byte[100_002]), temporary);
      }
      Files.createLink(root.resolve("other-store"), own.getBlobFile(linked));

      List.of(reserved, cached, linked).forEach(own::releaseBlob);

      assertThat(List.of(reserved, cached, linked))
          .filteredOn(own::containsBlob)
          .containsExactly(reserved);
      assertThat(droppedFiles).containsExactly(own.getBlobFile(reserved), own.getBlobFile(linked));
    }
  }

  @Test
  void discardsAndReportsACorruptPinnedBlob() throws IOException {
    Digest digest = pinBlob("bundle", LARGE_BYTES);
    Files.write(store.getBlobFile(digest), new byte[LARGE_BYTES]);

    assertThatThrownBy(() -> store.readContent(digest)).isInstanceOf(MissingBlobException.class);

    assertThat(store.getBlobFile(digest)).doesNotExist();
    assertThat(damageReportCount).hasValue(1);
    assertThat(pins.getInventory().getPins(0).getDamaged()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, LARGE_BYTES})
  void keepsABlobWhoseReaderCannotCreateItsOwnFile(int sizeBytes) throws IOException {
    Digest digest = pinBlob("bundle", sizeBytes);
    OutputStream output =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            Files.createFile(directory.resolve("missing/file"));
          }
        };

    assertThatThrownBy(() -> store.copyBlob(digest, output))
        .isInstanceOf(NoSuchFileException.class);

    assertThat(store.verifyBlob(digest)).isTrue();
    assertThat(damageReportCount).hasValue(0);
  }

  @Test
  void discardsTruncatedAndDeletedFilesInsteadOfOpeningThem() throws IOException {
    Digest truncated = pinBlob("first", LARGE_BYTES);
    Digest deleted = pinBlob("second", LARGE_BYTES);
    Files.write(store.getBlobFile(truncated), new byte[1]);
    Files.delete(store.getBlobFile(deleted));

    assertThatThrownBy(() -> store.openBlob(truncated)).isInstanceOf(MissingBlobException.class);
    assertThatThrownBy(() -> store.openBlob(deleted)).isInstanceOf(MissingBlobException.class);

    assertThat(damageReportCount).hasValue(2);
    assertThat(store.getSpace().getTotalBytes()).isZero();
  }

  @Test
  void restoresSmallBlobsWhoseUnsyncedContentWasLost() throws IOException {
    Digest zeroed = pinBlob("first", BlobStore.MAX_SMALL_BLOB_BYTES);
    Digest deleted = pinBlob("second", 100);
    Files.write(store.getLayout().getExtentFile(), new byte[BlobStore.MAX_SMALL_BLOB_BYTES]);

    reopenStore();

    assertThat(store.verifyBlob(deleted)).isTrue();
    assertThat(store.verifyBlob(zeroed)).isTrue();
  }

  @Test
  void discardsAndReportsCorruptAndTruncatedSmallBlobs() throws IOException {
    Digest zeroed = pinBlob("first", 100);
    Digest truncated = pinBlob("second", 100);
    Files.write(store.getLayout().getExtentFile(), new byte[100]);

    assertThatThrownBy(() -> store.openBlob(zeroed)).isInstanceOf(MissingBlobException.class);
    assertThat(store.verifyBlob(truncated)).isFalse();

    assertThat(damageReportCount).hasValue(2);
    assertThat(pins.getInventory().getPinsList()).hasSize(2).allMatch(PinStatus::getDamaged);
  }

  @Test
  void reusesTheSpaceOfEvictedSmallBlobsWithoutDamagingPinnedOnes() throws IOException {
    List<Digest> pinned = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      int sizeBytes = random.nextInt(10_000);
      if (index % 100 == 0) {
        pinned.add(pinBlob("bundle" + index, sizeBytes));
      } else {
        cacheBlob(createContent(sizeBytes));
      }
    }

    for (Digest digest : pinned) {
      assertThat(store.verifyBlob(digest)).isTrue();
    }
    assertThat(store.getSpace().getTotalBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
    assertThat(Files.size(store.getLayout().getExtentFile())).isLessThan(4 * QUOTA_BYTES);
  }

  @Test
  void keepsReservedBlobsIntactWhileOtherThreadsEvictAndAddThem() throws Exception {
    List<ByteString> contents =
        Stream.generate(() -> createContent(random.nextInt(LARGE_BYTES))).limit(20).toList();

    ParallelTasks.runUntilFailure(
        random.ints(3000, 0, contents.size()).mapToObj(contents::get).toList(),
        8,
        content -> {
          try (Reservation reservation = store.createReservation()) {
            assertThat(store.readContent(store.addContent(content, reservation)))
                .isEqualTo(content);
          }
        });

    store.getSpace().evictBlobs(QUOTA_BYTES);
    assertThat(store.getSpace().getTotalBytes()).isZero();
    assertThat(store.getLayout().getBlobDirectory()).isEmptyDirectory();
  }

  @Test
  void reportsASmallBlobAsDamagedWhileItIsOnlyCached() throws IOException {
    for (int index = 0; index < 80; index++) {
      pinBlob("garbage" + index, BlobStore.MAX_SMALL_BLOB_BYTES);
    }
    PinInventory garbage = pins.getInventory();
    ByteString content = store.readContent(pinBlob("live", 100));
    Files.delete(store.getLayout().getExtentFile());
    Files.write(store.getLayout().getPinLog(), new byte[0]);
    // The compaction finds the live blob missing, and leaves it out of the log.
    pins.unpinBundles(garbage);

    Digest digest = cacheBlob(content);

    assertThat(pins.getInventory().getPins(0).getDamaged()).isTrue();
    pins.pinBundle(createBundle("live", digest));
    assertThat(pins.getInventory().getPins(0).getDamaged()).isFalse();
  }

  @Test
  void reportsALargeBlobAsDamagedWhileItIsOnlyCached() throws IOException {
    Digest digest = pinBlob("live", BlobStore.MAX_SMALL_BLOB_BYTES + 1);
    ByteString content = store.readContent(digest);
    Files.write(store.getBlobFile(digest), new byte[content.size()]);
    assertThat(store.verifyBlob(digest)).isFalse();

    cacheBlob(content);

    assertThat(pins.getInventory().getPins(0).getDamaged()).isTrue();
    pins.pinBundle(createBundle("live", digest));
    assertThat(pins.getInventory().getPins(0).getDamaged()).isFalse();
  }

  @Test
  void oneFailedReadDiscardsEveryCorruptBlobOfTheReservation() throws IOException {
    Digest first = pinBlob("first", 100);
    Digest second = pinBlob("second", 100);
    Digest intact = pinBlob("intact", BlobStore.MAX_SMALL_BLOB_BYTES + 1);
    Files.write(store.getLayout().getExtentFile(), new byte[0]);

    try (Reservation reservation = store.createReservation()) {
      List.of(first, second, intact).forEach(reservation::addBlob);
      assertThatThrownBy(() -> reservation.readBlobs(() -> store.readContent(first)))
          .isInstanceOf(MissingBlobException.class);
    }

    assertThat(store.containsBlob(second)).isFalse();
    assertThat(store.containsBlob(intact)).isTrue();
  }

  @Test
  void keepsEarlierAndLaterPinsAroundATornTail() throws IOException {
    pinBlob("before", 100);
    pinBlob("torn", 100);
    Path log = store.getLayout().getPinLog();
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) Files.size(log) - 3));
    Files.write(log, new byte[4096], StandardOpenOption.APPEND);

    reopenStore();
    pinBlob("after", 100);
    reopenStore();

    assertThat(listBundleIds()).containsExactlyInAnyOrder("before", "after");
  }

  @Test
  void evictsTheOldestBlobThatIsNeitherPinnedNorReserved() throws IOException {
    Digest pinned = pinBlob("bundle", LARGE_BYTES);
    try (Reservation reservation = store.createReservation()) {
      Digest reserved = store.addContent(createContent(LARGE_BYTES), reservation);
      Digest older = cacheBlob(createContent(LARGE_BYTES));
      Digest newer = cacheBlob(createContent(LARGE_BYTES));

      assertThat(Stream.of(pinned, reserved, older, newer).filter(store::containsBlob))
          .containsExactly(pinned, reserved, newer);
    }
  }

  @Test
  void keepsPinnedBlobsBeyondTheQuotaWhileItReplaysTheLog() throws IOException {
    pinBlob("small", 100);
    for (int index = 0; index < 5; index++) {
      pinBlob("large" + index, LARGE_BYTES);
    }

    reopenStore();

    assertThat(pins.getInventory().getPinsList()).hasSize(6).noneMatch(PinStatus::getDamaged);
  }

  @Test
  void ignoresAnUnpinThatIsOlderThanThePinOrTheIncarnation() throws IOException {
    Digest digest = pinBlob("bundle", 100);
    PinInventory stale = pins.getInventory();

    reopenStore();
    pins.unpinBundles(stale);
    stale = pins.getInventory();
    pins.pinBundle(createBundle("bundle", digest));
    pins.unpinBundles(stale);

    assertThat(listBundleIds()).containsExactly("bundle");
  }

  @Test
  void deletesABlobWithItsLastPin() throws IOException {
    Digest digest = pinBlob("first", LARGE_BYTES);
    PinInventory first = pins.getInventory();
    pins.pinBundle(createBundle("second", digest));

    pins.unpinBundles(first);
    assertThat(store.getBlobFile(digest)).exists();
    pins.unpinBundles(pins.getInventory());
    assertThat(store.getBlobFile(digest)).doesNotExist();
  }

  @Test
  void deletesASmallBlobWithItsLastPin() throws IOException {
    Digest digest = pinBlob("first", 100);
    PinInventory first = pins.getInventory();
    pins.pinBundle(createBundle("second", digest));

    pins.unpinBundles(first);
    assertThat(store.verifyBlob(digest)).isTrue();
    pins.unpinBundles(pins.getInventory());
    assertThat(store.containsBlob(digest)).isFalse();
  }

  @Test
  void compactionShrinksTheLogAndKeepsLiveBlobs() throws IOException {
    for (int index = 0; index < 80; index++) {
      pinBlob("garbage" + index, BlobStore.MAX_SMALL_BLOB_BYTES);
    }
    PinInventory garbage = pins.getInventory();
    Digest live = pinBlob("live", 100);

    pins.unpinBundles(garbage);

    reopenStore();

    assertThat(Files.size(store.getLayout().getPinLog())).isLessThan(1000);
    assertThat(store.verifyBlob(live)).isTrue();
    assertThat(listBundleIds()).containsExactly("live");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 32 << 10})
  void smallBlobsTakeLittleMoreSpaceThanTheInventoryReports(int sizeBytes) throws IOException {
    pins.close();
    store = BlobStore.open(directory, Long.MAX_VALUE / 2);
    pins = new PinnedBundles(store, Incarnation.getDefaultInstance(), () -> {});
    for (int index = 0; index < 50; index++) {
      pinBlob("bundle" + index, sizeBytes);
    }

    long reportedBytes =
        pins.getInventory().getPinsList().stream().mapToLong(PinStatus::getSizeBytes).sum();

    assertThat(
            Files.size(store.getLayout().getPinLog())
                + Files.size(store.getLayout().getExtentFile()))
        .isBetween(reportedBytes * 19 / 20, reportedBytes * 21 / 20);
  }

  @Test
  void pinsNoBlobWhoseIndexWouldExceedItsPartOfTheHeap() throws IOException {
    pins.close();
    pins =
        new PinnedBundles(
            store, Incarnation.getDefaultInstance(), () -> {}, 2 * PinIndex.BLOB_MEMORY_BYTES);
    Digest digest = pinBlob("first", 100);

    assertThatThrownBy(() -> pinBlob("second", 100)).hasMessageContaining("heap");
    pins.pinBundle(createBundle("shared", digest));
    pins.unpinBundles(pins.getInventory());
    pinBlob("third", 100);

    assertThat(listBundleIds()).containsExactly("third");
  }

  @Test
  void refusesALargeSaveThatDoesNotFitInTheHeapBesideConcurrentOnes() throws IOException {
    int blobCount = 12_000;
    pins.close();
    pins =
        new PinnedBundles(
            store,
            Incarnation.getDefaultInstance(),
            () -> {},
            (long) blobCount * PinIndex.BLOB_MEMORY_BYTES);
    try (var first = new BundleWriter(store, pins);
        var second = new BundleWriter(store, pins);
        var small = new BundleWriter(store, pins)) {
      addSmallBlobs(first, "first", blobCount);

      assertThatThrownBy(() -> addSmallBlobs(second, "second", blobCount))
          .hasMessageContaining("heap");
      addSmallBlobs(small, "small", 100);
    }
    try (var retry = new BundleWriter(store, pins)) {
      addSmallBlobs(retry, "second", blobCount);
    }
  }

  private static void addSmallBlobs(BundleWriter writer, String prefix, int blobCount)
      throws IOException {
    for (int index = 0; index < blobCount; index++) {
      writer.addContent(ByteString.copyFromUtf8(prefix + index));
    }
  }

  @Test
  void givesNoReceiptForAnIncompleteBundle() {
    Bundle bundle = createBundle("bundle", Digests.computeDigest(createContent(LARGE_BYTES)));

    assertThatThrownBy(() -> pins.pinBundle(bundle)).isInstanceOf(MissingBlobException.class);
  }

  @Test
  void opensVersion1WhoseSmallBlobsHadFiles() throws IOException {
    Digest small = pinBlob("small", 100);
    Digest large = pinBlob("large", LARGE_BYTES);
    Files.writeString(directory.resolve("VERSION"), "2\n");

    reopenStore();

    assertThat(store.verifyBlob(small)).isTrue();
    assertThat(store.verifyBlob(large)).isTrue();
    assertThat(directory.resolve("VERSION")).hasContent("3");
  }

  @Test
  void refusesAnotherFormatVersion() throws IOException {
    Files.writeString(directory.resolve("VERSION"), "4\n");

    assertThatThrownBy(this::reopenStore).hasMessageContaining("format version 4");
  }

  private void reopenStore() throws IOException {
    closeStore();
    openStore();
  }

  private List<String> listBundleIds() {
    return pins.getInventory().getPinsList().stream().map(PinStatus::getBundleId).toList();
  }

  private Digest cacheBlob(ByteString content) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      return store.addContent(content, reservation);
    }
  }

  private Digest pinBlob(String bundleId, int sizeBytes) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      Digest digest = store.addContent(createContent(sizeBytes), reservation);
      pins.pinBundle(createBundle(bundleId, digest));
      return digest;
    }
  }

  private ByteString createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return ByteString.copyFrom(content);
  }

  private static Bundle createBundle(String id, Digest blob) {
    return Bundle.newBuilder().setId(id).addBlobs(blob).build();
  }
}
