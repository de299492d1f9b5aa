package dev.freezeframe.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.protocol.Termination;
import dev.freezeframe.worker.linux.ParentThread;
import dev.freezeframe.worker.sandbox.SandboxExit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TerminationsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        SandboxExit.SetupFailed.TIMEOUT_MESSAGE + " 60 s",
        "clone: Cannot allocate memory",
        "clone: Resource temporarily unavailable",
        ParentThread.THREAD_FAILURE_MESSAGE + "unable to create native thread"
      })
  void blamesTheWorkerForASetupThatLacksTimeMemoryOrProcesses(String message) {
    var exit = new SandboxExit.SetupFailed(message);
    Termination termination = Terminations.describeExit(exit, /* hasResults= */ true);
    assertThat(termination.getCause()).isEqualTo(Termination.Cause.LOST);
    assertThat(termination.getWorkerFailed()).isTrue();
  }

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
