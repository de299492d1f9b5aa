package dev.freezeframe.artifact.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.protocol.Bundle;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Incarnation;
import dev.freezeframe.protocol.SharedPinRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedPinsTest {
  private static final int LARGE_BLOB_BYTES = 1 << 20;

  @TempDir private Path directory;

  @Test
  void onlyIntactPinnedBlobsAreSharedAndAnExistingPinKeepsItsBlobs() throws IOException {
    BlobStore store = BlobStore.open(directory, Long.MAX_VALUE);
    Digest cached;
    Digest executed;
    try (PinnedBundles pins = openPins(store);
        Reservation reservation = store.createReservation()) {
      cached = store.addContent(ByteString.copyFromUtf8("cached"), reservation);
      executed = store.addContent(ByteString.copyFromUtf8("executed"), reservation);
      Digest unpinned = store.addContent(ByteString.copyFromUtf8("unpinned"), reservation);
      Digest corrupt =
          store.addContent(ByteString.copyFromUtf8("x".repeat(LARGE_BLOB_BYTES)), reservation);
      pins.pinBundle(createBundle("source", cached, corrupt));
      pins.pinBundle(createBundle("executed", executed));
      Files.delete(store.getBlobFile(corrupt));
      Files.write(store.getBlobFile(corrupt), new byte[LARGE_BLOB_BYTES]);

      SharedPinRequest.Builder request =
          SharedPinRequest.newBuilder()
              .addBundles(createBundle("hit", cached))
              .addBundles(createBundle("unpinned", cached, unpinned))
              .addBundles(createBundle("corrupt", corrupt))
              .addBundles(createBundle("executed", cached));

      assertThat(pins.sharePins(request.build()).getPinnedBundleIdsList())
          .containsExactly("hit", "executed");
    }
    try (PinnedBundles reopened = openPins(BlobStore.open(directory, Long.MAX_VALUE))) {
      assertThat(reopened.listBlobs("hit")).containsExactly(cached);
      assertThat(reopened.listBlobs("executed")).containsExactly(executed, cached);
    }
  }

  private static PinnedBundles openPins(BlobStore store) throws IOException {
    return new PinnedBundles(store, Incarnation.getDefaultInstance(), () -> {});
  }

  private static Bundle createBundle(String id, Digest... blobs) {
    return Bundle.newBuilder().setId(id).addAllBlobs(List.of(blobs)).build();
  }
}
