package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.worker.sandbox.Sandbox;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FailedSandboxesTest {
  private static final Sandbox SANDBOX =
      (Sandbox)
          Proxy.newProxyInstance(
              Sandbox.class.getClassLoader(), new Class<?>[] {Sandbox.class}, (_, _, _) -> null);

  private final AtomicLong spareBytes = new AtomicLong(1000);
  private final FailedSandboxes sandboxes = new FailedSandboxes(spareBytes::get);
  private final List<Integer> deletedTasks = new CopyOnWriteArrayList<>();

  @AfterEach
  void deleteSandboxes() throws InterruptedException {
    sandboxes.reclaimSpace();
  }

  @Test
  void quotaEvictsTheLeastRecentlyUsedAndAnOversizedSandboxEvictsNoOther() {
    failTask(0, 40);
    failTask(1, 40);
    assertThat(sandboxes.findSandbox(createAttemptId(0)).isPresent()).isTrue();
    failTask(2, 101);
    failTask(3, 40);

    await().untilAsserted(() -> assertThat(deletedTasks).containsExactly(2, 1));
    assertThat(sandboxes.findSandbox(createAttemptId(1)).isPresent()).isFalse();
  }

  @Test
  void countIsBoundedAndReclaimingWaitsForTheDeletions() throws InterruptedException {
    for (int task = 0; task <= FailedSandboxes.MAX_SANDBOX_COUNT; task++) {
      failTask(task, 0);
    }
    await().untilAsserted(() -> assertThat(deletedTasks).containsExactly(0));

    assertThat(sandboxes.reclaimSpace()).isTrue();
    assertThat(deletedTasks).hasSize(FailedSandboxes.MAX_SANDBOX_COUNT + 1);
  }

  @Test
  void noLimitEvictsASandboxUntilItsShellHasEnded() throws InterruptedException {
    failTask(0, 40);
    Runnable releaseSandbox = sandboxes.holdSandbox(createAttemptId(0));
    for (int task = 1; task <= FailedSandboxes.MAX_SANDBOX_COUNT; task++) {
      failTask(task, 0);
    }
    spareBytes.set(0);
    sandboxes.reclaimSpace();
    assertThat(deletedTasks).doesNotContain(0);

    releaseSandbox.run();

    await().untilAsserted(() -> assertThat(deletedTasks).contains(0));
  }

  @Test
  void quotaShrinksWithTheFreeSpace() {
    failTask(0, 40);
    spareBytes.set(300);

    await().untilAsserted(() -> assertThat(deletedTasks).containsExactly(0));
  }

  /** Returns once the sandbox is kept or deleted. */
  private void failTask(int task, long sizeBytes) {
    var files = new FakeFiles(sizeBytes, () -> deletedTasks.add(task));
    sandboxes.addSandbox(createAttemptId(task), SANDBOX, files);
    Thread thread =
        Thread.startVirtualThread(() -> sandboxes.releaseFiles(createAttemptId(task), files));
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(() -> !thread.isAlive() || thread.getState() == Thread.State.TIMED_WAITING);
  }

  private static AttemptId createAttemptId(int task) {
    return Identifiers.createAttemptId("r-1", task, 1);
  }

  private record FakeFiles(long sizeBytes, Runnable onDeleted)
      implements FailedSandboxes.AttemptFiles {
    @Override
    public void releaseReservations() {}

    @Override
    public void recordExec() {}

    @Override
    public long measureBytes() {
      return sizeBytes;
    }

    @Override
    public boolean isObsolete() {
      return false;
    }

    @Override
    public void deleteFiles() {
      onDeleted.run();
    }
  }
}
