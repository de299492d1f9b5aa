package dev.freezeframe.artifact.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.PinStatus;
import dev.freezeframe.protocol.SharedPinRequest;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy counts only while it is durable and intact, and damage to one costs no other. */
class DamagedCopiesTest {
  private static final int LARGE_BYTES = 3 * VerifiedBlobStream.BLOCK_BYTES + 5;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private final AtomicInteger damageReportCount = new AtomicInteger();
  private BlobStore store;
  private PinnedBundles pins;

  @BeforeEach
  void openStore() throws IOException {
    store = BlobStore.open(directory, Long.MAX_VALUE / 2);
    pins =
        new PinnedBundles(
            store, Incarnation.getDefaultInstance(), damageReportCount::incrementAndGet);
  }

  @AfterEach
  void closeStore() throws IOException {
    pins.close();
  }

  /** The offsets are in the first record's length, checksum, tag and content. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5, 8, 50})
  void aCorruptRecordCostsOnlyItsOwnPin(int offset) throws IOException {
    pinContent("first", createContent(100));
    Digest small = pinContent("small", createContent(100));
    Digest large = pinContent("large", createContent(LARGE_BYTES));
    flipBit(getLog(), offset);

    reopenStore();

    assertThat(listIntactBundles()).containsExactlyInAnyOrder("small", "large");
    assertThat(store.verifyBlob(small)).isTrue();
    assertThat(store.verifyBlob(large)).isTrue();
  }

  @Test
  void theContentOfACorruptRecordRemovesNoPin() throws IOException {
    ByteString content = createContent(100);
    pinContent("kept", content);
    pins.unpinBundles(pins.getInventory());
    ByteString logWithRemoval = ByteString.copyFrom(Files.readAllBytes(getLog()));
    pinContent("kept", content);
    long offset = Files.size(getLog());
    pinContent("copy of a log", logWithRemoval);
    flipBit(getLog(), offset);

    reopenStore();

    assertThat(listIntactBundles()).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiptDoesNotRestOnACorruptRecord(boolean isShared) throws IOException {
    Digest digest = pinContent("first", createContent(100));
    flipBit(getLog(), 50);
    Bundle bundle = Bundle.newBuilder().setId("second").addBlobs(digest).build();

    if (isShared) {
      pins.sharePins(SharedPinRequest.newBuilder().addBundles(bundle).build());
    } else {
      pins.pinBundle(bundle);
    }

    reopenStore();
    assertThat(listIntactBundles()).contains("second");
    assertThat(store.verifyBlob(digest)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReceiptDoesNotRestOnADeletedOrTruncatedLog(boolean isDeleted) throws IOException {
    pinContent("before", createContent(100));
    if (isDeleted) {
      Files.delete(getLog());
    } else {
      Files.write(getLog(), new byte[0]);
    }
    assertThat(listIntactBundles()).isEmpty();

    pinContent("after", createContent(100));

    reopenStore();
    assertThat(listIntactBundles()).containsExactlyInAnyOrder("before", "after");
  }

  @Test
  void theScrubberReportsACorruptBlobThatNobodyReads() throws IOException {
    flipBit(store.getBlobFile(pinContent("corrupt", createContent(LARGE_BYTES))), 100);
    pinContent("intact", createContent(LARGE_BYTES));

    scrubStore();

    assertThat(listIntactBundles()).containsExactly("intact");
    assertThat(damageReportCount).hasValue(1);
  }

  @Test
  void theIntervalOfTheScrubberGrowsWithBlobsThatArePinnedAfterAPass() throws IOException {
    var scrubber = new Scrubber(store, pins);
    scrubber.verifyNextCopies(0);
    flipBit(store.getBlobFile(pinContent("corrupt", createContent(32 << 20))), 100);

    scrubber.verifyNextCopies(TimeUnit.SECONDS.toNanos(31));
    assertThat(damageReportCount).hasValue(0);

    scrubber.verifyNextCopies(TimeUnit.SECONDS.toNanos(32));
    assertThat(damageReportCount).hasValue(1);
  }

  @Test
  void theScrubberRewritesACorruptRecord() throws IOException {
    pinContent("bundle", createContent(100));
    flipBit(getLog(), 50);

    scrubStore();

    reopenStore();
    assertThat(listIntactBundles()).containsExactly("bundle");
  }

  @Test
  void theScrubberRestoresASmallBlobFromItsRecord() throws IOException {
    Digest digest = pinContent("bundle", createContent(100));
    flipBit(store.getLayout().getExtentFile(), 0);
    assertThat(store.verifyBlob(digest)).isFalse();

    scrubStore();

    assertThat(store.verifyBlob(digest)).isTrue();
    assertThat(listIntactBundles()).containsExactly("bundle");
  }

  @Test
  void anUnreadableCopyIsReportedAndKeptUntilItIsReadable() throws IOException {
    Digest digest = pinContent("bundle", createContent(LARGE_BYTES));
    Path file = store.getBlobFile(digest);
    Path moved = Files.move(file, directory.resolve("moved"));
    // Opening a link to itself fails with ELOOP.
    Files.createSymbolicLink(file, file);

    assertThatThrownBy(() -> store.readContent(digest)).isInstanceOf(MissingBlobException.class);
    scrubStore();
    assertThat(listIntactBundles()).isEmpty();
    assertThat(damageReportCount).hasValue(1);
    assertThat(file).isSymbolicLink();

    Files.move(moved, file, StandardCopyOption.ATOMIC_MOVE);
    scrubStore();
    assertThat(listIntactBundles()).containsExactly("bundle");
  }

  @Test
  void aStreamReturnsNoByteThatChangedAfterAnEarlierVerification() throws IOException {
    ByteString content = createContent(LARGE_BYTES);
    Digest digest = pinContent("bundle", content);
    try (InputStream input = store.openBlob(digest)) {
      input.skipNBytes(70_000);
      assertThat(input.readAllBytes()).isEqualTo(content.substring(70_000).toByteArray());
    }
    flipBit(store.getBlobFile(digest), LARGE_BYTES - 1);

    try (InputStream input = store.openBlob(digest)) {
      input.skipNBytes(LARGE_BYTES - 2);
      assertThatThrownBy(input::read).isInstanceOf(MissingBlobException.class);
    }
    assertThat(listIntactBundles()).isEmpty();
  }

  /** The difference is a multiple of the polynomials of CRC-32 and CRC-32C. */
  @Test
  void detectsAChangeThatKeepsBothCrcs() throws IOException {
    Digest digest = pinContent("bundle", ByteString.copyFrom(new byte[LARGE_BYTES]));
    assertThat(store.verifyBlob(digest)).isTrue();
    BigInteger difference = BigInteger.ZERO;
    for (int bit = 0; bit <= Integer.SIZE; bit++) {
      if ((0x105EC76F1L >> bit & 1) == 1) {
        difference = difference.xor(BigInteger.valueOf(0x1DB710641L).shiftLeft(bit));
      }
    }
    byte[] content = new byte[LARGE_BYTES];
    for (int index = 0; index <= Long.BYTES; index++) {
      content[index] = difference.shiftRight(Byte.SIZE * index).byteValue();
    }
    Files.write(store.getBlobFile(digest), content);

    assertThatThrownBy(() -> store.readContent(digest)).isInstanceOf(MissingBlobException.class);
    assertThat(store.verifyBlob(digest)).isFalse();
  }

  private void scrubStore() throws IOException {
    new Scrubber(store, pins).verifyNextCopies(System.nanoTime());
  }

  private void reopenStore() throws IOException {
    closeStore();
    openStore();
  }

  private Path getLog() {
    return store.getLayout().getPinLog();
  }

  private List<String> listIntactBundles() {
    return pins.getInventory().getPinsList().stream()
        .filter(pin -> !pin.getDamaged())
        .map(PinStatus::getBundleId)
        .toList();
  }

  private Digest pinContent(String bundleId, ByteString content) throws IOException {
    try (Reservation reservation = store.createReservation()) {
      Digest digest = store.addContent(content, reservation);
      pins.pinBundle(Bundle.newBuilder().setId(bundleId).addBlobs(digest).build());
      return digest;
    }
  }

  private ByteString createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    random.nextBytes(content);
    return ByteString.copyFrom(content);
  }

  /** Keeps the modification time, as a media error does. */
  private static void flipBit(Path file, long offset) throws IOException {
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    byte[] content = Files.readAllBytes(file);
    content[(int) offset] ^= 1;
    Files.write(file, content);
    Files.setLastModifiedTime(file, modifiedTime);
  }
}
