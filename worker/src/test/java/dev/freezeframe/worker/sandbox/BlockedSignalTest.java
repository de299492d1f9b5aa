package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The signals with which a process is given to a debugger are not left pending for it. */
class BlockedSignalTest {
  private static final String WAIT = "echo >ready; until [ -e end ]; do sleep 0.01; done";

  @AutoClose private LauncherFixture fixture;

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, LauncherKind.NAMESPACES_SIGNAL);
    fixture.policy = SchedulingPolicy.NORMAL;
  }

  @ParameterizedTest
  @ValueSource(strings = {"SIGCONT", "SIGCHLD"})
  void processThatBlocksTheSignalNeverGetsIt(String signal) throws Exception {
    assertThat(
            stopScript(
                """
                use POSIX; my $pid = fork; exec q(sh), q(-c), "read -r _ <fifo; %s; >ended; read -r _ <fifo" if $pid == 0;
                sigprocmask(SIG_BLOCK, POSIX::SigSet->new(%2$s));
                open(my $file, q(>), q(fifo)); close $file;
                select(undef, undef, undef, 0.01) until -e q(ended);
                sigpending(my $pending = POSIX::SigSet->new);
                open($file, q(>), q(fifo)); close $file; waitpid $pid, 0;
                exit $pending->ismember(%2$s)
                """
                    .formatted(WAIT, signal)))
        .isEmpty();
  }

  @Test
  void systemFunctionIsNotDisturbed() throws Exception {
    // The child waits until its parent has entered wait4.
    String command = "until grep -q do_wait /proc/\\$PPID/wchan; do :; done; " + WAIT;

    assertThat(stopScript("system \"" + command + "\"")).isEmpty();
  }

  /** Stops the Perl {@code script} between the files {@code ready} and {@code end}. */
  private Optional<Disturbance> stopScript(String script) throws Exception {
    TestTask task = fixture.launchTask("mkfifo fifo; exec perl -e '" + script + "'");
    waitUntil(() -> Files.exists(task.directory().resolve("ready")) || task.exit().isDone());
    assertThat(task.exit()).as(task.readLog()).isNotDone();
    task.forbidTracing();
    task.stopSandbox();
    Files.createFile(task.directory().resolve("end"));
    task.sandbox().thaw();
    task.waitForOutput();
    return task.sandbox().findDisturbance();
  }
}
