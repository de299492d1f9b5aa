package dev.freezeframe.worker.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Epoch;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A debugger's step lets its task execute only on request, and outlasts the next pause. */
@Timeout(60)
class DebuggerControlTest {
  private static final Epoch PAUSE = new Epoch(2);
  private static final Epoch STEP = new Epoch(3);
  private static final Epoch NEXT_PAUSE = new Epoch(4);

  private final DebuggerControl control = new DebuggerControl();
  private final DebuggerStep step = new DebuggerStep(STEP);
  private final Semaphore changes = new Semaphore(0);

  @BeforeEach
  void registerStep() {
    control.registerStep(step, PAUSE, /* isFrozen= */ true, changes::release);
  }

  @Test
  void executesOnlyBetweenAContinuationAndAStop() throws Exception {
    control.updateState(STEP, /* mayStep= */ true);
    assertThat(control.forbidsExecution()).isTrue();

    var thawed = step.continueTask();
    changes.acquire();
    control.updateState(STEP, /* mayStep= */ true);
    assertThat(control.forbidsExecution()).isFalse();
    assertThat(thawed).isNotDone();
    control.reportThaw();
    assertThat(thawed.get()).isTrue();

    step.stopTask();
    control.updateState(STEP, /* mayStep= */ true);
    assertThat(control.forbidsExecution()).isTrue();
  }

  @Test
  void aPauseWaitsForTheEndOfTheSession() {
    control.updateState(STEP, /* mayStep= */ true);

    control.updateState(NEXT_PAUSE, /* mayStep= */ false);

    assertThat(step.continueTask().join()).isFalse();
    control.updateState(NEXT_PAUSE, /* mayStep= */ false);
    assertThat(control.forbidsExecution()).isTrue();
    step.close();
    control.updateState(NEXT_PAUSE, /* mayStep= */ false);
    assertThat(control.forbidsExecution()).isFalse();
    assertThat(control.hasEndedStep()).isFalse();
  }

  @Test
  void aLapsedLeaseEndsTheSessionForGood() {
    control.updateState(STEP, /* mayStep= */ true);

    control.updateState(STEP, /* mayStep= */ false);

    assertThat(step.continueTask().join()).isFalse();
    control.updateState(STEP, /* mayStep= */ true);
    assertThat(control.forbidsExecution()).isTrue();
  }

  @Test
  void aStepWhoseSessionHasGoneEndsWithoutExecuting() {
    step.close();

    control.updateState(STEP, /* mayStep= */ true);

    assertThat(control.forbidsExecution()).isTrue();
    assertThat(control.hasEndedStep()).isTrue();
  }

  @Test
  void aSecondSessionIsRefusedOnceTheFirstHasBegun() {
    control.updateState(STEP, /* mayStep= */ true);
    var second = new DebuggerStep(NEXT_PAUSE);

    control.registerStep(second, STEP, /* isFrozen= */ true, () -> {});

    assertThat(second.awaitRegistration(Duration.ofMinutes(1)).join()).isFalse();
    assertThat(control.isOpen()).isTrue();
  }
}
