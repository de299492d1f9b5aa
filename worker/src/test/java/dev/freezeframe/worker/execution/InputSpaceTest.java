package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.freezeframe.artifact.store.BlobStore;
import dev.freezeframe.protocol.Termination;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class InputSpaceTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final int TIMEOUT_POLL_COUNT = 3;

  private final AtomicInteger pollCount = new AtomicInteger();
  private long availableBytes = 100 * MEBIBYTE;
  private InputSpace space;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    space =
        new InputSpace(
            BlobStore.open(directory, Long.MAX_VALUE).getSpace(),
            () -> availableBytes,
            _ -> {},
            InputSpace.POLL_INTERVAL.multipliedBy(TIMEOUT_POLL_COUNT));
  }

  @Test
  void theOnlyAttemptTakesNearlyAllSpaceWithoutWaiting() throws Exception {
    writeCopies(97 * MEBIBYTE, () -> false);

    assertThat(pollCount).hasValue(0);
  }

  @Test
  void smallCopiesDoNotWaitForLargeOnes() throws Exception {
    writeCopies(80 * MEBIBYTE, () -> false);
    writeCopies(4096, () -> false);

    assertThat(pollCount).hasValue(0);
  }

  @Test
  void copiesDoNotWaitForAttemptsThatHoldLittle() throws Exception {
    writeCopies(MEBIBYTE, () -> false);
    writeCopies(90 * MEBIBYTE, () -> false);

    assertThat(pollCount).hasValue(0);
  }

  @Test
  void copiesThatWouldLeaveLittleSpaceWaitForARelease() throws Exception {
    InputSpace.Share first = writeCopies(45 * MEBIBYTE, () -> false);

    writeCopies(
        45 * MEBIBYTE,
        () -> {
          availableBytes += 45 * MEBIBYTE;
          first.releaseSpace();
          return false;
        });

    assertThat(pollCount).hasValue(1);
  }

  @Test
  void copiesThatFitAreAdmittedAfterTheTimeout() throws Exception {
    writeCopies(45 * MEBIBYTE, () -> false);
    writeCopies(45 * MEBIBYTE, () -> false);

    assertThat(pollCount).hasValue(TIMEOUT_POLL_COUNT);
  }

  @Test
  void aPauseDoesNotCountTowardTheTimeout() throws Exception {
    writeCopies(45 * MEBIBYTE, () -> false);
    writeCopies(45 * MEBIBYTE, () -> pollCount.get() <= 5);

    assertThat(pollCount).hasValue(5 + TIMEOUT_POLL_COUNT);
  }

  @Test
  void copiesThatDoNotFitAreRefusedAndDoNotWaitAgain() throws Exception {
    writeCopies(50 * MEBIBYTE, () -> false);
    InputSpace.Share share = createShare(() -> false);

    for (int call = 0; call < 2; call++) {
      assertThatThrownBy(() -> share.acquireSpace(49 * MEBIBYTE))
          .hasMessage("No space left on device for 51380224 bytes of inputs");
    }

    assertThat(pollCount).hasValue(TIMEOUT_POLL_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"200, true", "60, false"})
  void aRefusalCountsTowardTheLimitOnFullDisksUnlessOtherAttemptsCausedIt(
      long mebibytes, boolean expectedDiskFull) throws Exception {
    writeCopies(60 * MEBIBYTE, () -> false);
    IOException refusal =
        catchThrowableOfType(
            IOException.class, () -> writeCopies(mebibytes * MEBIBYTE, () -> false));

    Termination termination =
        Terminations.describeException(refusal, Termination.Cause.SETUP_FAILED);

    assertThat(termination.getCause()).isEqualTo(Termination.Cause.LOST);
    assertThat(termination.getDiskFull()).isEqualTo(expectedDiskFull);
    assertThat(termination.getMessage()).startsWith("No space left on device");
  }

  private InputSpace.Share writeCopies(long sizeBytes, BooleanSupplier isHeld)
      throws IOException, InterruptedException {
    InputSpace.Share share = createShare(isHeld);
    share.acquireSpace(sizeBytes).close();
    availableBytes -= sizeBytes;
    return share;
  }

  /** A waiting share calls {@code isHeld} once per poll. */
  private InputSpace.Share createShare(BooleanSupplier isHeld) {
    return space.createShare(
        () -> {
          pollCount.incrementAndGet();
          return isHeld.getAsBoolean();
        });
  }
}
