package dev.freezeframe.worker.sandbox;

import static dev.freezeframe.worker.sandbox.LauncherFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.worker.disturbance.Disturbance;
import dev.freezeframe.worker.linux.SchedulingPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Real programs give the same output with and without stops, and need no rerun for that. */
@ParameterizedClass
@EnumSource(names = {"NAMESPACES_SIGNAL", "SUBREAPER_CGROUP"})
class PausedProgramsTest {
  /** Few enough that no stop samples clocks unless the machine is very slow. */
  private static final int STOP_COUNT = 4;

  /** Waits until the test has made its stops, and shows by its heartbeats that each has ended. */
  private static final String WAIT = "until [ -e end ]; do echo >>heartbeat; sleep 0.005; done";

  /** Leaves its writer blocked in mid-output during the stops. */
  private static final String READER =
      " | { dd bs=1 count=5000 status=none; " + WAIT + "; cat; } | cksum";

  @TempDir static Path inputDirectory;

  @Parameter LauncherKind kind;
  @AutoClose private LauncherFixture fixture;

  @BeforeAll
  static void createInputs() throws Exception {
    TestPrograms.runScript(
        inputDirectory,
        """
        seq 100000 >rows; head -c 500000 /dev/urandom >random
        python3 -m zipfile -c rows.zip rows; ar rc rows.a rows
        seq -f 'int variable%g = 1;' 8000 >variables.c
        printf 'all:\\n\\t@cat %s/rows\\n' "$PWD" >Makefile
        """);
  }

  @BeforeEach
  void createLauncher(@TempDir Path directory) throws IOException {
    fixture = new LauncherFixture(directory, kind);
    fixture.policy = SchedulingPolicy.NORMAL;
  }

  static List<String> listCommands() {
    Stream<String> writers =
        Stream.of(
            "python3 -u -c 'print(\"x\" * 1000000)'",
            "python3 -c 'import os; os.write(1, b\"x\" * 1000000)'",
            "perl -e 'syswrite(STDOUT, q(x) x 1e6)'",
            "bash -c 'printf %1000000s x'",
            "printf %1000000s x",
            // The stop of its child sends this shell a SIGCHLD, for which it has a handler.
            "(sleep 600 >/dev/null 2>&1 & echo \"$(seq 100000)\"; kill $!)",
            "unzip -p $INPUT/rows.zip",
            "dd if=$INPUT/rows bs=1M status=none",
            "cat $INPUT/rows",
            "cp $INPUT/rows /dev/stdout",
            "tar -C $INPUT -cf - rows",
            "gzip -c $INPUT/random",
            "sort $INPUT/rows",
            "sed p $INPUT/rows",
            "awk 1 $INPUT/rows",
            "cmake -E cat $INPUT/rows",
            "xz -T2 -c $INPUT/random",
            "ar p $INPUT/rows.a",
            "cc -S $INPUT/variables.c -o -",
            "make -s -f $INPUT/Makefile");
    Stream<String> others =
        Stream.of(
            // The number of blocks varies, but none may be partial.
            "{ "
                + WAIT
                + "; } & while [ ! -e end ]; do"
                + " dd if=/dev/urandom of=/dev/null bs=4M count=4 2>&1 | head -n 1; done >counts;"
                + " wait; grep -cv '^4+0 ' counts; true",
            "mkfifo fifo; { " + WAIT + "; cat fifo; } & echo row >fifo; wait",
            "mkfifo fifo; { " + WAIT + "; echo row >fifo; } & read -r line <fifo; echo $? $line",
            "bash -c 'set -m; (" + WAIT + ") | cat; echo $?'",
            "seq 3 | xargs -P 2 -n 1 sh -c '" + WAIT + "; echo $0' | sort",
            // The runtimes of EventLoopRuntimes, in an epoll_wait with a timeout.
            "{ "
                + WAIT
                + "; echo; } | python3 -c 'import select; poller = select.epoll();"
                + " poller.register(0); open(\"ready\", \"w\"); print(len(poller.poll(600)))'",
            "{ "
                + WAIT
                + "; echo; } | node -e 'const timer = setTimeout(() => console.log(0), 6e5);"
                + " process.stdin.on(\"data\", () => { clearTimeout(timer); console.log(1); });"
                + " fs.writeFileSync(\"ready\", \"\")'");
    return Stream.concat(writers.map(writer -> writer + READER), others).toList();
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void stopsChangeNoOutput(String command) throws Exception {
    String expectedOutput = finishTask(launchCommand(command));

    TestTask task = launchCommand(command);
    for (int cycle = 0; cycle < STOP_COUNT; cycle++) {
      task.waitForHeartbeat();
      task.stopSandbox();
      long heartbeatCount = task.getHeartbeatCount();
      task.sandbox().thaw();
      waitUntil(() -> task.getHeartbeatCount() > heartbeatCount);
    }

    assertThat(finishTask(task)).isEqualTo(expectedOutput);
    // A very slow machine can make a stop long enough to disturb a program that reads a clock.
    assertThat(task.sandbox().findDisturbance().map(Disturbance::message).orElse(""))
        .matches("|.*(clock|timeout).*");
  }

  private TestTask launchCommand(String command) throws IOException {
    TestTask task = fixture.launchTask("INPUT=" + inputDirectory + "; " + command);
    task.waitForHeartbeat();
    waitUntil(() -> !command.contains("ready") || Files.exists(task.directory().resolve("ready")));
    return task;
  }

  private static String finishTask(TestTask task) throws Exception {
    Files.createFile(task.directory().resolve("end"));
    return task.waitForOutput();
  }
}
