package dev.freezeframe.integration;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs the tests in editors/vscode, which drive {@code freezeframe dap} with VS Code's test client.
 */
@EnabledIf(value = "isTestClientInstalled", disabledReason = "run 'npm install' in editors/vscode")
class DebugAdapterIT {
  private static final Path EXTENSION_DIRECTORY =
      CommandRunner.findRepositoryRoot().resolve("editors/vscode");

  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  static boolean isTestClientInstalled() {
    return Files.isDirectory(EXTENSION_DIRECTORY.resolve("node_modules"));
  }

  @Test
  void adapterPassesEditorScenarios() {
    CommandRunner.forProgram("node")
        .withEnvironment("FREEZEFRAME_CONFIG", cluster.getClientConfigFile())
        .withEnvironment("FREEZEFRAME_SKIP_BUILD", 1)
        .withTimeout(Duration.ofMinutes(5))
        .run("--test", EXTENSION_DIRECTORY.resolve("test/adapter.test.js"))
        .expectSuccess();
  }
}
