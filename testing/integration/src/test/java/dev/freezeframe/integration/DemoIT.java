package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code freezeframe demo}, without a terminal or a configured cluster. */
class DemoIT {
  @Test
  void demoRunsTheDebugCycleAndCleansUp(@TempDir Path homeDirectory) {
    CommandResult result =
        CommandRunner.forFreezeframe()
            .withEnvironment("HOME", homeDirectory)
            .withEnvironment("JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=" + homeDirectory)
            .run("demo")
            .expectSuccess();

    assertThat(result.stdout())
        .containsSubsequence("frozen", "inspect", "restart", "resume", "succeeded")
        .containsSubsequence("at signal SIGSEGV", "Value returned", "blue is #0000ff");
    assertThat(
            ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
        .noneMatch(commandLine -> commandLine.contains(homeDirectory.toString()));
    assertThat(homeDirectory).isEmptyDirectory();
  }
}
