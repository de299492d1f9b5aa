package dev.freezeframe.integration;

import dev.freezeframe.fixture.CommandRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** Runs the tests in web, which start a cluster and drive the page in Chromium. */
@EnabledIf(value = "isPlaywrightInstalled", disabledReason = "run 'npm ci' in web")
class WebPageIT {
  private static final Path WEB_DIRECTORY = CommandRunner.findRepositoryRoot().resolve("web");

  static boolean isPlaywrightInstalled() {
    return Files.isDirectory(WEB_DIRECTORY.resolve("node_modules"));
  }

  @Test
  void pagePassesBrowserScenarios() {
    CommandRunner.forProgram("npm")
        .withEnvironment("FREEZEFRAME_SKIP_BUILD", 1)
        .withTimeout(Duration.ofMinutes(12))
        .run("--prefix", WEB_DIRECTORY, "test")
        .expectSuccess();
  }
}
