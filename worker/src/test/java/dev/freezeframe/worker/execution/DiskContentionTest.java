package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.freezeframe.protocol.Identifiers;
import dev.freezeframe.protocol.Termination;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The disk is always full, and a wait times out at once. */
class DiskContentionTest {
  private static final long MEBIBYTE = 1 << 20;

  private final DiskContention contention =
      new DiskContention(
          new DiskContention.Disk() {
            @Override
            public long measureFreeBytes() {
              return 0;
            }

            @Override
            public long getMinFileBytes() {
              return 0;
            }
          },
          Duration.ZERO);

  @TempDir Path directory;

  @Test
  void taskWaitsForTheHolderHoweverOftenItsWaitTimesOut() throws Exception {
    DiskUser holder = addUser("r-1", 0, 1, 60, false);
    assertThat(loseAttempt(addUser("r-2", 0, 1, 140, false), false).getMessage()).contains("r-1");

    for (int number = 2; number < 20; number++) {
      DiskUser retry = addUser("r-2", 0, number, 0, false);
      assertThatThrownBy(() -> awaitSpace(retry)).hasMessageContaining("No space left");
      Termination termination = loseAttempt(retry, false);
      assertThat(termination.getCause()).isEqualTo(Termination.Cause.LOST);
      assertThat(termination.getDiskFull()).isFalse();
    }

    contention.removeUser(holder);
    awaitSpace(addUser("r-2", 0, 20, 0, false));
  }

  @Test
  void onlyTheLargerUserIsBlamed() throws Exception {
    DiskUser filler = addUser("r-1", 0, 1, 190, false);
    DiskUser victim = addUser("r-2", 0, 1, 10, false);

    assertThat(loseAttempt(filler, false).getDiskFull()).isTrue();
    assertThat(loseAttempt(victim, false).getDiskFull()).isFalse();
  }

  @Test
  void ofTwoAttemptsThatAreLostTogetherTheLargerRunsAgainFirst() throws Exception {
    DiskUser larger = addUser("r-1", 0, 1, 110, false);
    DiskUser smaller = addUser("r-2", 0, 1, 90, false);
    loseAttempt(larger, false);
    loseAttempt(smaller, false);
    DiskUser largerRetry = addUser("r-1", 0, 2, 0, false);
    DiskUser smallerRetry = addUser("r-2", 0, 2, 0, false);

    awaitSpace(largerRetry);

    assertThatThrownBy(() -> awaitSpace(smallerRetry)).hasMessageContaining("No space left");
  }

  @Test
  void taskThatFillsTheDiskAloneFailsAfterTenRetries() throws Exception {
    for (int number = 1; number <= 10; number++) {
      assertThat(loseAttempt(addUser("r-1", 0, number, 200, false), false).getCause())
          .isEqualTo(Termination.Cause.LOST);
    }

    assertThat(loseAttempt(addUser("r-1", 0, 11, 200, false), false).getCause())
        .isEqualTo(Termination.Cause.SETUP_FAILED);
  }

  @Test
  void inputsThatExceedTheDiskDoNotWaitForAHolder() throws Exception {
    addUser("r-1", 0, 1, 200, false);
    DiskUser user = addUser("r-2", 0, 1, 0, false);

    Termination termination =
        contention.concludeShortage(user, Termination.getDefaultInstance(), 300 * MEBIBYTE, false);

    assertThat(termination.getDiskFull()).isTrue();
    contention.removeUser(user);
    awaitSpace(addUser("r-2", 0, 2, 0, false));
  }

  @Test
  void tasksThatWaitForEachOtherFailWhicheverStartsFirst() throws Exception {
    for (int number = 1; number <= 3; number++) {
      DiskUser receiver = addUser("r-1", number % 2, number, 90, true);
      Termination termination = loseAttempt(addUser("r-1", 1 - number % 2, number, 0, false), true);
      contention.removeUser(receiver);

      assertThat(termination.getMessage()).contains("90 MiB of it while they wait for messages");
      assertThat(termination.getCause())
          .isEqualTo(number < 3 ? Termination.Cause.LOST : Termination.Cause.SETUP_FAILED);
    }
  }

  @Test
  void onlyAnAttemptThatCouldWriteHasSeenTheFullDisk() throws Exception {
    DiskUser unlaunched = addUser("r-1", 0, 1, 0, false);
    DiskUser frozen = addUser("r-1", 1, 1, 0, false);
    DiskUser thawedBeforeItStopped = addUser("r-1", 2, 1, 0, false);
    DiskUser frozenSinceTheLastCheck = addUser("r-1", 3, 1, 0, false);
    List.of(frozen, thawedBeforeItStopped, frozenSinceTheLastCheck).forEach(DiskUser::recordLaunch);
    frozen.beginStop().run();
    Runnable lateStop = thawedBeforeItStopped.beginStop();
    thawedBeforeItStopped.recordThaw();
    lateStop.run();
    long lastCheckNanos = System.nanoTime();
    frozenSinceTheLastCheck.beginStop().run();

    contention.onDiskFull(lastCheckNanos);

    assertThat(List.of(unlaunched, frozen, thawedBeforeItStopped, frozenSinceTheLastCheck))
        .map(DiskUser::hasSeenFullDisk)
        .containsExactly(false, false, true, true);
  }

  private DiskUser addUser(String run, int task, int number, long mebibytes, boolean isReceiving)
      throws IOException {
    var attempt = Identifiers.createAttemptId(run, task, number);
    Path file = directory.resolve(Identifiers.toBundleId(attempt));
    try (var sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
      sparseFile.setLength(mebibytes * MEBIBYTE);
    }
    var user = new DiskUser(attempt, () -> List.of(file), () -> isReceiving);
    contention.addUser(user);
    return user;
  }

  private Termination loseAttempt(DiskUser user, boolean isSender) {
    Termination termination =
        contention.concludeShortage(user, Termination.getDefaultInstance(), 0, isSender);
    contention.removeUser(user);
    return termination;
  }

  private void awaitSpace(DiskUser user) throws IOException, InterruptedException {
    contention.awaitSpace(user, () -> false, _ -> {});
  }
}
