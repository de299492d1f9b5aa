package dev.freezeframe.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.artifact.transfer.StripedDownload;
import dev.freezeframe.protocol.AttemptSpecification;
import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.FileEntry;
import dev.freezeframe.protocol.InputHandle;
import dev.freezeframe.protocol.WorkerAddress;
import dev.freezeframe.protocol.WorkerId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConsumerTreesTest {
  private final AttemptSpecification.Builder template =
      AttemptSpecification.newBuilder()
          .addWorkers(createAddress(new WorkerId("h1")))
          .addInputs(
              InputHandle.newBuilder()
                  .setEntry(FileEntry.newBuilder().setFile(Digest.newBuilder().setSizeBytes(1)))
                  .addHolders(0));

  private final ConsumerTrees trees = new ConsumerTrees();
  private final Set<WorkerId> fencedWorkers = new HashSet<>();

  @Test
  void arrangesMachinesInABinaryTree() {
    assertThat(assignParents("a1", "b1", "c1", "d1", "e1", "f1", "g1"))
        .containsExactly("", "", "a1", "a1", "b1", "b1", "c1");
  }

  @Test
  void assignsSeveralParentsForALargeFile() {
    template
        .getInputsBuilder(0)
        .getEntryBuilder()
        .getFileBuilder()
        .setSizeBytes(StripedDownload.MIN_BLOB_BYTES);

    assertThat(assignParents("a1", "b1", "c1", "d1", "e1", "e2"))
        .containsExactly("", "", "a1 b1", "a1 c1", "b1 c1 d1", "e1");
  }

  @Test
  void sendsAFileToEachMachineOnce() {
    assertThat(assignParents("a1", "b1", "c1", "c2", "a2", "h2"))
        .containsExactly("", "", "a1", "c1", "a1", "");
  }

  @Test
  void keepsTheParentOfAConsumerThatAsksAgain() {
    assertThat(assignParents("a1", "b1", "c1", "a1", "c1")).containsExactly("", "", "a1", "", "a1");
  }

  @Test
  void omitsAFencedParent() {
    fencedWorkers.add(new WorkerId("a1"));

    assertThat(assignParents("a1", "b1", "c1")).containsOnly("");
  }

  private List<String> assignParents(String... consumers) {
    return Stream.of(consumers).map(this::assignParent).toList();
  }

  private String assignParent(String consumer) {
    AttemptSpecification specification =
        trees.addEarlierConsumers(
            template.build(),
            "r-1",
            createAddress(new WorkerId(consumer)),
            parent -> !fencedWorkers.contains(WorkerId.of(parent)));
    InputHandle input = specification.getInputs(0);
    return input.getEarlierConsumersList().stream()
        .map(index -> specification.getWorkers(index).getWorker())
        .collect(Collectors.joining(" "));
  }

  /** The first letter of {@code worker} names its machine. */
  private static WorkerAddress createAddress(WorkerId worker) {
    return WorkerAddress.newBuilder()
        .setWorker(worker.value())
        .setMachine(worker.value().substring(0, 1))
        .build();
  }
}
