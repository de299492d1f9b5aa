package dev.freezeframe.artifact.transfer;

import static dev.freezeframe.artifact.store.BlobChecksum.STRIPE_BYTES;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.files.TreeScanner;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyOfferTest extends TransferFixture {
  private static final int EARLY_BYTES = 5 * STRIPE_BYTES + 12_345;

  private Path file;
  private BundleUpload upload;

  @BeforeEach
  void offerFile() throws IOException {
    file = writeFile("file", EARLY_BYTES);
    upload = holder.client.startUpload(peer.address, holder.address, List.of(), holder.putRequest);
    offerEarly(EARLY_BYTES);
    waitUntil(() -> holder.sentBytes.get() >= EARLY_BYTES);
    holder.sentBytes.set(0);
  }

  @Test
  void sendsNothingAgainForAnUnchangedFile() throws Exception {
    saveAndCompareReplica();

    assertThat(holder.sentBytes).hasValue(0);
  }

  @Test
  void sendsOnlyTheStripesThatAWriteOrAMappingHasChanged() throws Exception {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      channel.write(ByteBuffer.allocate(8), 100);
      channel.map(FileChannel.MapMode.READ_WRITE, 3L * STRIPE_BYTES, 8).putLong(1);
    }

    saveAndCompareReplica();

    assertThat(holder.sentBytes.get() / STRIPE_BYTES).isEqualTo(2);
  }

  @Test
  void sendsOnlyTheEndOfAFileThatHasGrown() throws Exception {
    Files.write(file, new byte[STRIPE_BYTES], APPEND);
    offerEarly(EARLY_BYTES + STRIPE_BYTES);
    Files.write(file, new byte[7], APPEND);

    saveAndCompareReplica();

    assertThat(holder.sentBytes.get() / STRIPE_BYTES).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 2 * STRIPE_BYTES, EARLY_BYTES - 1, EARLY_BYTES, 8 * STRIPE_BYTES})
  void savesAFileThatWasRenamedOverTheOfferedOne(int sizeBytes) throws Exception {
    Files.move(writeFile("replacement", sizeBytes), file, StandardCopyOption.ATOMIC_MOVE);

    saveAndCompareReplica();
  }

  @Test
  void savesAFileThatWasShorterThanItsEarlyOffer() throws Exception {
    offerEarly(2 * EARLY_BYTES);

    saveAndCompareReplica();
  }

  @Test
  void deletesTheCopyOfAnUploadThatEndsWithoutAPin() {
    upload.close();

    waitUntil(() -> peer.listTemporaryFiles().isEmpty());
    assertThat(peer.store.getSpace().getTotalBytes()).isZero();
  }

  private void offerEarly(int sizeBytes) throws IOException {
    upload.offerEarly(file, sizeBytes, () -> RangeSource.wrapChannel(FileChannel.open(file)));
  }

  private void saveAndCompareReplica() throws IOException {
    try (var writer = new BundleWriter(holder.store, holder.pins, Optional.of(upload))) {
      FileEntry entry = new TreeScanner(writer).scanFile(file, "file");
      writer.pinBundle(Bundle.newBuilder().setId("bundle").addEntries(entry).build());

      assertThat(Digests.computeDigest(peer.store.readContent(entry.getFile())))
          .isEqualTo(Digests.computeDigest(ByteString.copyFrom(Files.readAllBytes(file))))
          .isEqualTo(entry.getFile());
    }
    assertThat(peer.listTemporaryFiles()).isEmpty();
    assertThat(peer.store.getSpace().getIncomingBytes()).isZero();
  }
}
