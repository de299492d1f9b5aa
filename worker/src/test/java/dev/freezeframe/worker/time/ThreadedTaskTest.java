package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.TestTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop does not disturb a task for its blocked threads. */
@EnabledOnOs(architectures = "amd64")
class ThreadedTaskTest {
  private static final String PRELUDE =
      """
      import os, threading, time
      def wait_for_thaw():
          open("started", "w").close()
          while not os.path.exists("end"): time.sleep(0.01)
      """;

  @AutoClose private LauncherFixture fixture;

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "descriptor, other = os.eventfd(0), os.eventfd(0)",
        "descriptor, other = os.openpty()[0], os.openpty()[0]"
      })
  void readerOfAnUnchangedDescriptorIsNotDisturbed(String setup) throws Exception {
    TestTask task =
        runWithStop(
            """
            %s
            reader = threading.Thread(target=os.read, args=(descriptor, 8), daemon=True)
            reader.start()
            while not open(f"/proc/self/task/{reader.native_id}/syscall").read().startswith("0 "):
                time.sleep(0.01)
            wait_for_thaw()
            """
                .formatted(setup));

    task.waitForOutput();
    assertThat(task.sandbox().findDisturbance()).isEmpty();
  }

  private TestTask runWithStop(String script) throws Exception {
    TestTask task = fixture.launchTask("python3 -c '" + PRELUDE + script + "'");
    waitUntil(() -> Files.exists(task.directory().resolve("started")) || task.exit().isDone());
    task.stopSandbox();
    Thread.sleep(VirtualTime.ACTIVATION_THRESHOLD.multipliedBy(2));
    task.thawSandbox();
    Files.createFile(task.directory().resolve("end"));
    return task;
  }
}
