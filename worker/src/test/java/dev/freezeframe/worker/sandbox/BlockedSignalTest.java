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

/** The signals of a stop without ptrace stay pending for a process that blocks them. */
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
  void processThatCanWaitForTheSignalLaterIsDisturbed(String signal) throws Exception {
    Optional<Disturbance> disturbance =
        stopScript(
            """
            use POSIX; my $pid = fork; exec q(sh), q(-c), "read -r _ <fifo; %s" if $pid == 0;
            sigprocmask(SIG_BLOCK, POSIX::SigSet->new(%s));
            open(my $file, q(>), q(fifo)); close $file; waitpid $pid, 0
            """
                .formatted(WAIT, signal));

    assertThat(disturbance.orElseThrow().message())
        .endsWith("blocks " + signal + ", and may wait for it later");
  }

  @Test
  void signalDescriptorForSigcontDisturbs() throws Exception {
    Optional<Disturbance> disturbance =
        stopScript(
            """
            use POSIX; require q(syscall.ph); sigprocmask(SIG_BLOCK, POSIX::SigSet->new(SIGCONT));
            my $mask = pack q(Q), 1 << (SIGCONT - 1);
            syscall(SYS_signalfd4(), -1, $mask, 8, 0) >= 0 or die;
            open(my $file, q(>), q(ready)); select(undef, undef, undef, 0.01) until -e q(end)
            """);

    assertThat(disturbance.orElseThrow().message())
        .endsWith("waits for blocked signals, which include SIGCONT");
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
    task.waitForExit();
    return task.sandbox().findDisturbance();
  }
}
