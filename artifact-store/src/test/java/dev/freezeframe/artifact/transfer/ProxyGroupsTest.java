package dev.freezeframe.artifact.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Digest;
import dev.freezeframe.protocol.WorkerAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProxyGroupsTest {
  private static final int WORKERS_PER_MACHINE = 4;

  private final Set<WorkerAddress> suspects = new HashSet<>();
  private final ProxyGroups groups = new ProxyGroups(suspects::contains);

  @Test
  void usesNoProxyForFewHolders() {
    assertThat(planBatches(0, 48)).isEmpty();
  }

  @Test
  void boundsTheConnectionsOfEachWorkerOverSuccessiveFetches() {
    Map<WorkerAddress, Integer> holderCountsByProxy = new HashMap<>();
    for (int startIndex = 0; startIndex < 2_000; startIndex += 100) {
      planBatches(startIndex, startIndex + 100)
          .forEach(
              batch ->
                  holderCountsByProxy.merge(
                      batch.source().worker(), batch.digests().size(), Integer::sum));
    }

    assertThat(holderCountsByProxy.values()).hasSize(44).containsOnly(44, 48);
  }

  @Test
  void keepsTheProxyOfAHolderUntilItIsSuspect() {
    FetchBatch batch = planBatches(0, 200).getFirst();
    WorkerAddress proxy = batch.source().worker();
    int index = Math.toIntExact(batch.digests().getLast().getSizeBytes());

    assertThat(planBatches(index, index + 1).getFirst().source().worker()).isEqualTo(proxy);
    suspects.add(proxy);
    assertThat(planBatches(index, index + 1).getFirst().source().worker())
        .isEqualTo(createAddress(index))
        .isNotEqualTo(proxy);
  }

  /** Each holder has one blob, whose size is the holder's index. */
  private List<FetchBatch> planBatches(int startIndex, int endIndex) {
    return groups.planBatches(
        IntStream.range(startIndex, endIndex)
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> Digest.newBuilder().setSizeBytes(index).build(),
                    ProxyGroupsTest::createAddress)));
  }

  private static WorkerAddress createAddress(int index) {
    return WorkerAddress.newBuilder()
        .setWorker("worker-" + index)
        .setMachine("machine-" + index / WORKERS_PER_MACHINE)
        .build();
  }
}
