package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.sandbox.SandboxExit;
import org.junit.jupiter.api.Test;

class TerminationsTest {
  @Test
  void acceptsKilledServersOnlyInTaskWithoutResults() {
    var exit = new SandboxExit.ServersKilled("\"httpd\"");
    Termination withResults = Terminations.describeExit(exit, /* hasResults= */ true);
    assertThat(withResults.getCause()).isEqualTo(Termination.Cause.BAD_OUTPUT);
    assertThat(withResults.getMessage()).contains("\"httpd\"");
    assertThat(Terminations.describeExit(exit, /* hasResults= */ false).getCause())
        .isEqualTo(Termination.Cause.SUCCESS);
  }
}
