package dev.freezeframe.coordinator.http.routes;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class PauseWarmUpTest {
  /** A node only logs a failed warm-up, so nothing else would notice one. */
  @Test
  void madeUpValuesAreAccepted() {
    assertThatNoException().isThrownBy(PauseWarmUp::warmUp);
  }
}
