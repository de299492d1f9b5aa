package dev.freezeframe.worker.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.observation.AccessRecorder;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.SystemCallHandler;
import dev.freezeframe.worker.sandbox.TestTask;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A patched call site gets the same file times as the worker's translation, across stops. */
@EnabledOnOs(architectures = "amd64")
class StatSitesTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void patchedSitesAgreeWithTrappedCalls(boolean isObserved, @TempDir Path directory)
      throws Exception {
    for (String name : List.of("cases.h", "stat_sites.c")) {
      try (InputStream source = StatSitesTest.class.getResourceAsStream(name)) {
        Files.copy(source, directory.resolve(name));
      }
    }
    var compiler = new ProcessBuilder("cc", "stat_sites.c", "-o", "program");
    assertThat(compiler.directory(directory.toFile()).inheritIO().start().waitFor()).isZero();

    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      TestTask task =
          fixture.launchTask(
              directory.resolve("program").toString(),
              List.of(),
              List.of(),
              Optional.empty(),
              Optional.<SystemCallHandler>of(new AccessRecorder()).filter(_ -> isObserved));
      for (int index = 0; index < 2; index++) {
        Path started = task.directory().resolve("started");
        LauncherFixture.waitUntil(() -> Files.deleteIfExists(started) || task.exit().isDone());
        task.tryStopSandbox();
        Thread.sleep(VirtualTime.ACTIVATION_THRESHOLD.multipliedBy(3));
        task.thawSandbox();
        Files.write(task.directory().resolve("end"), new byte[0]);
      }

      assertThat(task.waitForOutput()).isEmpty();
      assertThat(task.sandbox().findDisturbance()).isEmpty();
    }
  }
}
