package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.artifact.store.Reservation;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.Termination;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskMonitorTest {
  /** XFS refuses a large {@code fallocate} without taking space, so no check sees a shortage. */
  @Test
  void attemptThatHasLackedSpaceEvictsTheCacheWhateverIsFree(@TempDir Path directory)
      throws IOException {
    BlobStore store = BlobStore.open(directory.resolve("blobs"), Long.MAX_VALUE / 2);
    Digest reserved = store.addContent(ByteString.copyFromUtf8("input"), store.createReservation());
    Digest cached;
    try (Reservation reservation = store.createReservation()) {
      cached = store.addContent(ByteString.copyFrom(new byte[1 << 20]), reservation);
    }
    DiskContention contention =
        new DiskMonitor(store.getSpace(), directory, () -> {}).getContention();
    var user = new DiskUser(AttemptId.getDefaultInstance(), List::of, () -> false);
    contention.addUser(user);
    assertThat(store.containsBlob(cached)).isTrue();

    contention.concludeShortage(user, Termination.getDefaultInstance(), 0, false);

    assertThat(store.containsBlob(cached)).isFalse();
    assertThat(store.containsBlob(reserved)).isTrue();
  }
}
