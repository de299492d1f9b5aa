package dev.freezeframe.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnapshotListTest {
  @Test
  void snapshotsKeepTheirContentsThroughLaterWrites() {
    Random random = new Random(1);
    List<Integer> expected = new ArrayList<>(List.of(0));
    SnapshotList<Integer> list = new SnapshotList<>(expected);
    List<List<Integer>> snapshots = new ArrayList<>();
    List<List<Integer>> expectedSnapshots = new ArrayList<>();
    for (int value = 1; value < 3000; value++) {
      if (random.nextBoolean()) {
        list.add(value);
        expected.add(value);
      } else {
        int index = random.nextInt(expected.size());
        assertThat(list.set(index, value)).isEqualTo(expected.set(index, value));
      }
      if (random.nextInt(10) == 0) {
        snapshots.add(list.takeSnapshot());
        expectedSnapshots.add(List.copyOf(expected));
      }
    }
    assertThat(snapshots).isNotEmpty().isEqualTo(expectedSnapshots);
  }
}
