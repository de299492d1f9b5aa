package dev.freezeframe.coordinator.http.routes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class SharedReadsTest {
  private final Queue<Runnable> poolQueue = new ArrayDeque<>();
  private final SharedReads reads = new SharedReads(poolQueue::add);
  private final List<String> executions = new ArrayList<>();

  @Test
  void equalReadsShareAnExecutionAndRunsTakeTurns() {
    Future<Object> first = enqueueRead("r-1", "a");
    Future<Object> other = enqueueRead("r-1", "b");
    Future<Object> repeated = enqueueRead("r-1", "a");
    Future<Object> otherRun = enqueueRead("r-2", "a");

    runUntilIdle();

    assertThat(executions).containsExactly("r-1 a", "r-2 a", "r-1 b");
    assertThat(List.of(first, repeated, otherRun, other))
        .extracting(Future::resultNow)
        .containsExactly(1, 1, 2, 3);
  }

  @Test
  void readThatArrivesDuringAnExecutionGetsItsOwn() {
    List<Future<Object>> later = new ArrayList<>();
    Future<Object> first = reads.enqueueRead("r-1", "a", () -> later.add(enqueueRead("r-1", "a")));

    runUntilIdle();

    assertThat(first.resultNow()).isEqualTo(true);
    assertThat(later.getFirst().resultNow()).isEqualTo(1);
  }

  @Test
  void failedReadDoesNotBlockItsRun() {
    Future<Object> failed =
        reads.enqueueRead(
            "r-1",
            "a",
            () -> {
              throw new IllegalStateException("no leader");
            });
    Future<Object> next = enqueueRead("r-1", "b");

    runUntilIdle();

    assertThat(failed.exceptionNow()).hasMessage("no leader");
    assertThat(next.resultNow()).isEqualTo(1);
  }

  private Future<Object> enqueueRead(String run, String query) {
    return reads.enqueueRead(
        run,
        query,
        () -> {
          executions.add(run + " " + query);
          return executions.size();
        });
  }

  private void runUntilIdle() {
    while (!poolQueue.isEmpty()) {
      poolQueue.remove().run();
    }
  }
}
