package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ExecGuardTest {
  private final ExecGuard guard = new ExecGuard();

  @Test
  void aReleaseDuringAPreparationWaitsAndSeesTheExec() throws Exception {
    var release =
        new FutureTask<>(
            () -> {
              guard.closeAdmission();
              return guard.hasAdmittedExec();
            });

    guard.admitExec(
        () -> {
          Thread releaser = Thread.ofPlatform().start(release);
          while (releaser.isAlive() && !isWaitingInGuard(releaser)) {
            Thread.onSpinWait();
          }
          assertThat(release).isNotDone();
        });

    assertThat(release.get()).isTrue();
  }

  @Test
  void refusesExecAfterTheRelease() {
    guard.closeAdmission();

    assertThatThrownBy(() -> guard.admitExec(() -> fail("the preparation ran after the release")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("has just been deleted");
    assertThat(guard.hasAdmittedExec()).isFalse();
  }

  @Test
  void aFailedPreparationAdmitsNoExec() {
    var failure = new IOException("No space left on device");

    assertThatThrownBy(
            () ->
                guard.admitExec(
                    () -> {
                      throw failure;
                    }))
        .isSameAs(failure);
    assertThat(guard.hasAdmittedExec()).isFalse();
  }

  private static boolean isWaitingInGuard(Thread thread) {
    StackTraceElement[] frames = thread.getStackTrace();
    return frames.length > 0
        && frames[0].getClassName().equals(ExecGuard.class.getName())
        && thread.getState() == Thread.State.BLOCKED;
  }
}
