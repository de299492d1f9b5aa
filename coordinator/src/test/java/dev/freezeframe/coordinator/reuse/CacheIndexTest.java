package dev.freezeframe.coordinator.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheIndexTest {
  private final CacheIndex index = new CacheIndex(100);

  @Test
  void leastRecentlyUsedKeysAreEvicted() {
    for (int key = 0; key < 1000; key++) {
      addEntry(key, 1, 0);
      assertThat(listRuns(0)).containsExactly(1L);
    }

    assertThat(IntStream.range(1, 1000).filter(key -> !listRuns(key).isEmpty()))
        .containsExactlyElementsOf(IntStream.range(901, 1000).boxed().toList());
  }

  @Test
  void keyKeepsTheNewestVariants() {
    IntStream.rangeClosed(1, 200).forEach(run -> addEntry(0, run, run));

    assertThat(listRuns(0)).hasSize(CacheIndex.MAX_ENTRIES_PER_KEY).startsWith(200L, 199L);
  }

  @Test
  void repeatedHitsDisplaceNoOtherVariant() {
    addEntry(0, 1, 1);
    IntStream.rangeClosed(2, 20).forEach(run -> addEntry(0, run, 2));
    addEntry(0, 20, 2);

    assertThat(listRuns(0)).containsExactly(20L, 19L, 1L);
  }

  private void addEntry(int key, long run, int variant) {
    index.addEntry(createKey(key), new CacheIndex.Entry("r" + run, run, 0, variant));
  }

  private List<Long> listRuns(int key) {
    return index.listEntries(createKey(key)).stream().map(CacheIndex.Entry::runNumber).toList();
  }

  private static ByteString createKey(int key) {
    return ByteString.copyFromUtf8(Integer.toString(key));
  }
}
