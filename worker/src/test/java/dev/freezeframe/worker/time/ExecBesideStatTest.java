package dev.freezeframe.worker.time;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.linux.SchedulingPolicy;
import dev.freezeframe.worker.sandbox.LauncherFixture;
import dev.freezeframe.worker.sandbox.LauncherKind;
import dev.freezeframe.worker.sandbox.TestTask;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop finds a thread that takes over the ID of a main thread whose call is being translated. */
@EnabledOnOs(architectures = "amd64")
class ExecBesideStatTest {
  /** The rarest race needs some thousand stops. */
  private static final int STOP_COUNT = Integer.getInteger("freezeframe.stop-count", 200);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyStopHoldsTheProcess(boolean catchesSignals, @TempDir Path directory) throws Exception {
    for (String name : List.of("cases.h", "exec_beside_stat.c")) {
      try (InputStream source = ExecBesideStatTest.class.getResourceAsStream(name)) {
        Files.copy(source, directory.resolve(name));
      }
    }
    var compiler = new ProcessBuilder("cc", "-pthread", "exec_beside_stat.c", "-o", "program");
    assertThat(compiler.directory(directory.toFile()).inheritIO().start().waitFor()).isZero();

    try (var fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL)) {
      fixture.setPolicy(SchedulingPolicy.NORMAL);
      TestTask task = fixture.launchTask(directory.resolve("program") + "; exit $?");
      waitUntil(() -> Files.exists(task.directory().resolve("started")));
      if (catchesSignals) {
        task.sandbox().getSignalCatcher().enable(task.sandbox().getSignalCatcher()::deliverSignal);
      }
      for (int index = 0; index < STOP_COUNT && !task.exit().isDone(); index++) {
        Thread.sleep(5);
        task.tryStopSandbox();
        Thread.sleep(5);
        // The thread of a blocked call can sleep, but executes nothing.
        boolean hasBlockedCall = !task.sandbox().describeBlockedCalls().isEmpty();
        assertThat(task.sandbox().listProcesses())
            .as("the processes in stop %d", index)
            .noneMatch(process -> process.state() == 'S' && !hasBlockedCall);
        task.thawSandbox();
      }
      Files.createFile(task.directory().resolve("end"));

      task.waitForExit();
      assertThat(task.sandbox().isDisturbed()).isFalse();
      assertThat(catchesSignals || task.sandbox().findDisturbance().isEmpty()).isTrue();
      assertThat(task.waitForOutput()).isEmpty();
    }
  }
}
