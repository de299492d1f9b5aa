package dev.freezeframe.worker.freezer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParallelReadsTest {
  private static final List<Integer> ITEMS =
      IntStream.range(0, 20 * ParallelReads.BATCH_SIZE + 1).boxed().toList();

  @Test
  void returnsResultsInTheOrderOfTheItems() throws IOException {
    assertThat(ParallelReads.readItems(ITEMS, item -> item)).isEqualTo(ITEMS);
  }

  @Test
  void throwsTheFailureOfAnyRead() {
    var failure = new IOException("item 1000 is unreadable");

    assertThatThrownBy(
            () ->
                ParallelReads.readItems(
                    ITEMS,
                    item -> {
                      if (item == 1000) {
                        throw failure;
                      }
                      return item;
                    }))
        .isSameAs(failure);
  }

  @Test
  void blockedReadsDelayNoOtherCaller() throws Exception {
    var gate = new CompletableFuture<Integer>();
    var callerBlocked = new CompletableFuture<Boolean>();
    var blockedCall =
        new FutureTask<>(
            () -> {
              Thread caller = Thread.currentThread();
              return ParallelReads.readItems(
                  ITEMS,
                  _ -> {
                    if (Thread.currentThread().equals(caller)) {
                      // The caller reads only after it has occupied the pool.
                      callerBlocked.complete(true);
                    }
                    return gate.join();
                  });
            });
    Thread.ofPlatform().daemon().start(blockedCall);
    callerBlocked.join();

    assertThat(ParallelReads.readItems(ITEMS, item -> item)).isEqualTo(ITEMS);

    gate.complete(0);
    assertThat(blockedCall.get()).hasSameSizeAs(ITEMS);
  }
}
