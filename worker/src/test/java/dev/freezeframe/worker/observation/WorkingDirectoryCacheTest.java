package dev.freezeframe.worker.observation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class WorkingDirectoryCacheTest {
  @Test
  void storesNothingWhileAnotherThreadMayBeChangingTheDirectory() {
    var cache = new WorkingDirectoryCache();
    cache.beginCall(ObservedCall.CHDIR, 1);
    cache.beginCall(ObservedCall.OPENAT, 2);
    cache.storeDirectory(Optional.of("/old"));

    cache.beginCall(ObservedCall.OPENAT, 2);

    assertThat(cache.findDirectory()).isEmpty();
  }
}
