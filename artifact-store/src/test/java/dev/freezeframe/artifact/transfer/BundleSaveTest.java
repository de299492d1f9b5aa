package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.files.BlobFrames;
import dev.freezeframe.files.Digests;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.PutRequest;
import dev.freezeframe.transport.rpc.RpcException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BundleSaveTest extends TransferFixture {
  @ParameterizedTest
  @ValueSource(ints = {LARGE_BYTES, (int) BundleWriter.MIN_OFFERED_BYTES})
  void aLaterWriteToTheFileChangesNeitherCopy(int sizeBytes) throws Exception {
    Path file = writeFile("file", sizeBytes);

    Bundle bundle = holder.saveTree(file, Optional.of(peer));
    Files.writeString(file, "patched", StandardOpenOption.WRITE);

    assertThat(holder.containsBundle(bundle)).isTrue();
    assertThat(peer.containsBundle(bundle)).isTrue();
    assertThat(peer.pins.listBlobs("bundle")).isEqualTo(holder.pins.listBlobs("bundle")).hasSize(1);
  }

  /** A worker that had hashed the blob itself would have chosen another key. */
  @ParameterizedTest
  @ValueSource(ints = {LARGE_BYTES, (int) BundleWriter.MIN_OFFERED_BYTES})
  void theReplicaAndAConsumerVerifyTheProducersMac(int sizeBytes) throws Exception {
    Bundle bundle = holder.saveTree(writeFile("file", sizeBytes), Optional.of(peer));
    Digest digest = bundle.getEntries(0).getFile();

    try (Reservation reservation = consumer.store.createReservation()) {
      consumer.fetcher.fetchBlobs(
          Map.of(digest, List.of(holder.address, peer.address)), reservation);
    }

    assertThat(holder.store.getMac(digest))
        .isNotEmpty()
        .isEqualTo(peer.store.getMac(digest))
        .isEqualTo(consumer.store.getMac(digest));
  }

  @Test
  void givesUpOnAPeerThatAnswersPingsButNeverPinsAndThenPrefersAnother() throws Exception {
    Path file = writeFile("file", 100);
    holder.uploadTimeout = Duration.ofSeconds(2);

    // The lock stands in for a stalled fsync.
    synchronized (peer.pins) {
      assertThatThrownBy(() -> holder.saveTree(file, Optional.of(peer)))
          .isInstanceOf(RpcException.class);
    }

    assertThat(holder.client.sortByHealth(List.of(peer.address, consumer.address)))
        .containsExactly(consumer.address, peer.address);
  }

  @Test
  void sendsNothingThatThePeerHasUnlessItsCopyIsCorrupt() throws Exception {
    Path file = writeFile("file", LARGE_BYTES);
    Bundle bundle = holder.saveTree(file, Optional.of(peer));
    assertThat(peer.receivedBytes).hasValue(LARGE_BYTES);

    consumer.saveTree(file, Optional.of(peer));
    assertThat(peer.receivedBytes).hasValue(LARGE_BYTES);

    Files.writeString(
        peer.store.getBlobFile(bundle.getEntries(0).getFile()), "damage", StandardOpenOption.WRITE);
    consumer.saveTree(file, Optional.of(peer));
    assertThat(peer.receivedBytes).hasValue(2 * LARGE_BYTES);
    assertThat(peer.containsBundle(bundle)).isTrue();
  }

  @Test
  void aPeerRefusesACopyThatWasDamagedAfterItsHashAndTheProducerDiscardsIt() throws Exception {
    try (var writer = new BundleWriter(holder.store, holder.pins);
        BundleUpload upload =
            holder.client.startUpload(
                peer.address, holder.address, List.of(), holder.putRequest, holder.uploadTimeout)) {
      Digest digest = writer.addFile(writeFile("file", LARGE_BYTES), LARGE_BYTES);
      Files.writeString(holder.store.getBlobFile(digest), "damage", StandardOpenOption.WRITE);
      Bundle bundle = Bundle.newBuilder().setId("bundle").addBlobs(digest).build();

      assertThatThrownBy(() -> writer.pinBundle(bundle, upload))
          .hasMessageContaining(Digests.toHex(digest));
      assertThat(holder.store.containsBlob(digest)).isFalse();
      assertThat(peer.store.containsBlob(digest)).isFalse();
    }
  }

  @Test
  void copiesAFileThatHasAnotherLink() throws Exception {
    Path file = writeFile("file", LARGE_BYTES);
    Path link = Files.createLink(directory.resolve("link"), file);

    Bundle bundle = holder.saveTree(file, Optional.empty());
    Files.writeString(link, "modified");

    assertThat(holder.containsBundle(bundle)).isTrue();
  }

  @Test
  void replicatesThroughAForwarderIfTheDirectLinkIsSlowAndSurvivesItsFailure() throws Exception {
    Path file = writeFile("file", (int) BundleWriter.MIN_OFFERED_BYTES + 1);
    holder.chunkDelay = Duration.ofMillis(250);

    Future<Bundle> save =
        executor.submit(() -> holder.saveTree(file, Optional.of(peer), consumer.address));
    waitUntil(() -> consumer.sentBytes.get() > 5L * Digests.CHUNK_BYTES);
    consumer.close();
    holder.chunkDelay = Duration.ZERO;

    assertThat(peer.containsBundle(save.get())).isTrue();
    assertThat(peer.pins.listBlobs("bundle")).hasSize(1);
    assertThat(holder.listTemporaryFiles()).isEmpty();
  }

  @Test
  void forwardsOnlyOnceTheForwarderIsNoLongerBusy() throws Exception {
    Path file = writeFile("file", (int) BundleWriter.MIN_OFFERED_BYTES);
    holder.chunkDelay = Duration.ofMillis(250);
    consumer.busy = true;

    Future<Bundle> save =
        executor.submit(() -> holder.saveTree(file, Optional.of(peer), consumer.address));
    waitUntil(() -> consumer.forwardingRequestCount.get() > 1);
    assertThat(consumer.sentBytes).hasValue(0);
    consumer.busy = false;
    waitUntil(() -> consumer.sentBytes.get() > 0);
    holder.chunkDelay = Duration.ZERO;

    assertThat(peer.containsBundle(save.get())).isTrue();
  }

  @Test
  void abandonsAnUploadBelowItsMinimumRateAndOffersTheFileAgain() throws Exception {
    Path file = writeFile("file", (int) BundleWriter.MIN_OFFERED_BYTES);
    holder.chunkDelay = Duration.ofMillis(250);
    holder.putRequest = PutRequest.newBuilder().setMinBytesPerSecond(20e6).build();

    assertThatThrownBy(() -> holder.saveTree(file, Optional.of(peer)))
        .hasMessageContaining("is too slow");
    assertThat(peer.pins.listBlobs("bundle")).isEmpty();
    assertThat(peer.store.getSpace().getIncomingBytes()).isZero();
    assertThat(peer.listTemporaryFiles()).isEmpty();

    holder.chunkDelay = Duration.ZERO;
    holder.putRequest = PutRequest.getDefaultInstance();
    assertThat(consumer.containsBundle(holder.saveTree(file, Optional.of(consumer)))).isTrue();
    assertThat(holder.sentBytes).hasValueGreaterThan(BundleWriter.MIN_OFFERED_BYTES);
  }

  @Test
  void deletesThePartialCopyOfAnUploadThatEndsWithoutAPin() throws Exception {
    try (BundleUpload upload = holder.client.startUpload(peer.address)) {
      BlobFrames.writeHeader(2 * LARGE_BYTES, upload.getOutput());
      Files.copy(writeFile("file", LARGE_BYTES), upload.getOutput());
      upload.getOutput().flush();
      waitUntil(() -> !peer.listTemporaryFiles().isEmpty());
    }

    waitUntil(() -> peer.listTemporaryFiles().isEmpty());
    waitUntil(() -> peer.store.getSpace().getIncomingBytes() == 0);
    assertThat(peer.store.getSpace().getTotalBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "0, 1"})
  void refusesABlobThatDiffersFromItsDigest(int contentError, int sizeError) throws Exception {
    byte[] content = Files.readAllBytes(writeFile("file", LARGE_BYTES));
    Digest digest =
        Digests.createDigest(Digests.createHash().digest(content), LARGE_BYTES + sizeError);
    content[StripedFile.STRIPE_BYTES] ^= (byte) contentError;
    try (BundleUpload upload = holder.client.startUpload(peer.address)) {
      OutputStream output = upload.getOutput();
      BlobFrames.writeHeader(LARGE_BYTES, output);
      output.write(content);
      digest.writeDelimitedTo(output);
      output.flush();

      assertThatThrownBy(upload::awaitReceipt).hasMessageContaining(Digests.toHex(digest));
    }
    assertThat(peer.store.getSpace().getTotalBytes()).isZero();
  }

  @Test
  void refusesABlobThatDoesNotFitBeforeItIsSent() throws Exception {
    try (BundleUpload upload = holder.client.startUpload(peer.address)) {
      BlobFrames.writeHeader(1L << 60, upload.getOutput());
      upload.getOutput().flush();

      assertThatThrownBy(upload::awaitReceipt).hasMessageContaining("No space left on device");
    }
  }

  @Test
  void refusesABlobWhoseUnsignedSizeOverflows() throws Exception {
    Digest digest = Digests.createDigest(Digests.createHash().digest(), Long.MIN_VALUE);
    try (BundleUpload upload = holder.client.startUpload(peer.address)) {
      BlobFrames.writeBlob(digest, (_, _) -> {}, upload.getOutput());
      upload.requestPin(Bundle.newBuilder().setId("bundle").build());

      assertThatThrownBy(upload::awaitReceipt).hasMessageContaining("is out of range");
    }
    assertThat(peer.store.getSpace().getTotalBytes()).isZero();
  }
}
