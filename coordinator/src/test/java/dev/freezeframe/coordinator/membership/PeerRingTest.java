package dev.freezeframe.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.WorkerAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PeerRingTest {
  @Test
  void peersIncludeASmallMachineBesideALargeOne() {
    List<WorkerAddress> workers = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      workers.add(createAddress("worker-" + index, "large"));
    }
    workers.add(createAddress("other", "small"));

    assertThat(new PeerRing(workers).findPeers(createAddress("owner", "own"), 4))
        .map(WorkerAddress::getMachine)
        .containsExactlyInAnyOrder("small", "large", "large", "large");
  }

  private static WorkerAddress createAddress(String worker, String machine) {
    return WorkerAddress.newBuilder().setWorker(worker).setMachine(machine).build();
  }
}
