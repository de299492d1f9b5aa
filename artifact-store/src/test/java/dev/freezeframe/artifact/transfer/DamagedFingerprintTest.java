package dev.freezeframe.artifact.transfer;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.MissingBlobException;
import dev.freezeframe.artifact.store.TemporaryFile;
import dev.freezeframe.files.BlobFingerprint;
import dev.freezeframe.files.BlobHasher;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A MAC only stands in for the SHA-256, which decides whenever something is in doubt. */
class DamagedFingerprintTest extends TransferFixture {
  @Test
  void anIntactCopyOutlivesItsDamagedMac() throws Exception {
    Path file = writeFile("file", LARGE_BYTES);
    BlobFingerprint actual = hashFile(file);
    install(holder, file, new BlobFingerprint(actual.digest(), flipBit(actual.mac())));

    assertThat(holder.store.verifyBlob(actual.digest())).isTrue();
    assertThat(consumer.fetchBundle(createBundle(actual.digest()), holder)).isTrue();
  }

  @Test
  void aDamagedMacFailsOnlyOneRead() throws Exception {
    Path file = writeFile("file", LARGE_BYTES);
    BlobFingerprint actual = hashFile(file);
    install(holder, file, new BlobFingerprint(actual.digest(), flipBit(actual.mac())));

    assertThatThrownBy(() -> holder.store.readContent(actual.digest()))
        .isInstanceOf(MissingBlobException.class);

    assertThat(holder.store.readContent(actual.digest()).toByteArray())
        .isEqualTo(Files.readAllBytes(file));
  }

  /** This is what a download asks of a holder whose content has not matched its digest. */
  @Test
  void aReportRevealsAMiscomputedDigest() throws Exception {
    Path file = writeFile("file", LARGE_BYTES);
    BlobFingerprint actual = hashFile(file);
    Digest wrong =
        actual.digest().toBuilder().setSha256(flipBit(actual.digest().getSha256())).build();
    install(holder, file, new BlobFingerprint(wrong, actual.mac()));

    consumer.client.reportCorruptBlob(List.of(holder.address), wrong);

    assertThat(holder.store.containsBlob(wrong)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aConsumerGetsTheIntactOneOfTwoCopiesWithDifferentKeys(boolean isStriped, boolean isLinked)
      throws Exception {
    Path file = writeFile("file", isStriped ? STRIPED_BYTES : LARGE_BYTES);
    Bundle bundle = holder.saveTree(Files.copy(file, directory.resolve("copy")), Optional.empty());
    Digest digest = bundle.getEntries(0).getFile();
    install(peer, file, hashFile(file));
    assertThat(peer.store.getMac(digest)).isNotEqualTo(holder.store.getMac(digest));
    StorageNode early = startNode();
    assertThat(early.fetchBundle(bundle, holder, peer)).isTrue();
    try (FileChannel channel = FileChannel.open(holder.store.getBlobFile(digest), WRITE)) {
      channel.write(ByteBuffer.allocate(16), digest.getSizeBytes() - 16);
    }
    StorageNode late = isLinked ? startNode(holder.address.getMachine()) : consumer;

    assertThat(late.fetchBundle(bundle, holder, peer)).isTrue();

    assertThat(Files.mismatch(late.store.getBlobFile(digest), file)).isEqualTo(-1);
    assertThat(Files.mismatch(early.store.getBlobFile(digest), file)).isEqualTo(-1);
    assertThat(peer.store.containsBlob(digest)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aSecondFetchSucceedsFromAHolderWhoseMacWasDamaged(boolean isStriped, boolean isLinked)
      throws Exception {
    Path file = writeFile("file", isStriped ? STRIPED_BYTES : LARGE_BYTES);
    BlobFingerprint actual = hashFile(file);
    install(holder, file, new BlobFingerprint(actual.digest(), flipBit(actual.mac())));
    StorageNode node = isLinked ? startNode(holder.address.getMachine()) : consumer;
    Bundle bundle = createBundle(actual.digest());

    try {
      node.fetchBundle(bundle, holder);
    } catch (BlobUnavailableException _) {
      // The report of this failure has renewed the MAC.
    }

    assertThat(node.fetchBundle(bundle, holder)).isTrue();
    assertThat(Files.mismatch(node.store.getBlobFile(actual.digest()), file)).isEqualTo(-1);
  }

  private static Bundle createBundle(Digest digest) {
    return Bundle.newBuilder()
        .addEntries(FileEntry.newBuilder().setPath("file").setFile(digest))
        .build();
  }

  private static BlobFingerprint hashFile(Path file) throws IOException {
    BlobHasher hasher = BlobHasher.createForUnknownContent();
    hasher.handleChunk(ByteBuffer.wrap(Files.readAllBytes(file)));
    return hasher.computeFingerprint();
  }

  private static void install(StorageNode node, Path file, BlobFingerprint fingerprint)
      throws IOException {
    try (TemporaryFile copy = node.store.createTemporaryFile()) {
      Files.copy(file, copy.path());
      node.store.installFile(copy, fingerprint);
    }
  }

  private static ByteString flipBit(ByteString bytes) {
    byte[] changed = bytes.toByteArray();
    changed[0] ^= 1;
    return ByteString.copyFrom(changed);
  }
}
