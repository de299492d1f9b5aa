package dev.freezeframe.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.MachineId;
import dev.freezeframe.protocol.WorkerId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RelayGroupsTest {
  private final RelayGroups groups = new RelayGroups(/* maxGroupSize= */ 5);

  @Test
  void machinesWithFewWorkersShareGroups() {
    addWorkers("a1", "b1", "a2", "b2", "a3", "b3");

    assertThat(getRelays("a3", "b1", "b3")).containsExactly("a1", "a1", "b3");
  }

  @Test
  void machineWithFourWorkersLeavesTheSharedGroups() {
    addWorkers("a1", "b1", "a2", "b2", "a3", "a4", "c1");

    assertThat(getRelays("a1", "a2", "a3", "a4")).containsOnly("a1");
    assertThat(getRelays("b1", "b2", "c1")).containsOnly("b1");
  }

  @Test
  void groupsOfOneMachineAreBounded() {
    addWorkers("a1", "a2", "a3", "a4", "a5", "a6", "a7");

    assertThat(getRelays("a5", "a7")).containsExactly("a1", "a6");
  }

  @Test
  void restartedRelayRejoinsItsMachineAsAChild() {
    addWorkers("b1", "a1", "a2", "a3", "a4");
    groups.removeWorker(new WorkerId("a1"));
    groups.removeWorker(new WorkerId("a2"));
    addWorkers("a1");

    assertThat(getRelays("a1", "a3", "a4")).containsOnly("a3");
  }

  /** The first letter of each name is its machine. */
  private void addWorkers(String... workers) {
    Stream.of(workers)
        .forEach(
            worker ->
                groups.addWorker(new WorkerId(worker), new MachineId(worker.substring(0, 1))));
  }

  private List<String> getRelays(String... workers) {
    return Stream.of(workers).map(worker -> groups.getRelay(new WorkerId(worker)).value()).toList();
  }
}
