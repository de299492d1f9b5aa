package dev.freezeframe.coordinator.warmup;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class ProtocolWarmUpTest {
  @Test
  void scriptedWorkersCompleteEveryCommand() {
    assertThatNoException().isThrownBy(() -> new ProtocolWarmUp(8).runRounds(2));
  }
}
