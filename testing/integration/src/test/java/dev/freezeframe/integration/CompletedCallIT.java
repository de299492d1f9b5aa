package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TemporaryCgroup;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of the examination and completion of the system calls that a pause interrupts. */
class CompletedCallIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dd if=/dev/zero bs=1M count=1",
        "perl -e 'syswrite(STDOUT, q(x) x 1e6)'",
        "unzip -p rows.zip"
      })
  void taskCanAttachADebuggerToItsBlockedWriter(String writer) {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    String script =
        """
        seq 300000 >rows; python3 -m zipfile -c rows.zip rows
        mkfifo pipe; %s >pipe & writer=$!
        exec <pipe; head -c 1 >/dev/null; echo >>$PROBE/blocked; wait_for_gate end
        gdb -nx -batch -p $writer -ex bt >stack 2>&1 </dev/null; cat >/dev/null; wait
        """
            .formatted(writer);
    workflow.addTask("debug", probe.createCommand(script)).outputs("stack");
    TestRun run = workflow.submit();
    probe.waitForLines("blocked", 1);

    run.pauseThroughApi();
    run.resumeThroughApi();
    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("stack")).contains("#0");
  }

  @Test
  void pauseDoesNotRerunABlockedWriterToWhichNothingAttaches() {
    String source =
        """
        #include <unistd.h>

        static char buffer[1 << 20];

        int main(void) { return write(1, buffer, sizeof buffer) != sizeof buffer; }
        """;
    String script =
        """
        ./program | { head -c 1 >/dev/null; echo >>$PROBE/blocked; wait_for_gate resumed; wc -c; } >result
        """;

    TestRun run = runProgramWithPause(source, script);

    assertThat(run.readArtifact("result")).isEqualTo(((1 << 20) - 1) + "\n");
    assertThat(run.getStatus().path("extra_retries")).isEmpty();
  }

  @Test
  void debuggerThatNoScriptNamesCanAttachToABlockedWriter() {
    String source =
        """
        #include <unistd.h>

        static char buffer[1 << 20];

        int main(void) { return write(1, buffer, sizeof buffer) != sizeof buffer; }
        """;
    String script =
        """
        printf 'all:\\n\\t-g%sb -nx -batch -p $(WRITER) -ex bt\\n' d >Makefile
        mkfifo pipe; ./program >pipe & writer=$!
        exec <pipe; head -c 1 >/dev/null; echo >>$PROBE/blocked; wait_for_gate resumed
        make WRITER=$writer >result 2>&1 </dev/null; cat >/dev/null; wait
        """;

    TestRun run = runProgramWithPause(source, script);

    assertThat(run.readArtifact("result")).contains("#0");
  }

  @Test
  void tracerThatImportsNoPtraceCanAttachToABlockedWriter() {
    String source =
        """
        #include <stdio.h>
        #include <stdlib.h>
        #include <sys/ptrace.h>
        #include <sys/syscall.h>
        #include <unistd.h>

        static char buffer[1 << 20];

        int main(int argument_count, char **arguments) {
          if (argument_count == 1) return write(1, buffer, sizeof buffer) != sizeof buffer;
          long result = syscall(SYS_ptrace, PTRACE_SEIZE, atoi(arguments[1]), 0, 0);
          fputs(result == 0 ? "attached" : "refused", stdout);
        }
        """;
    String script =
        """
        mkfifo pipe; ./program >pipe & writer=$!
        exec <pipe; head -c 1 >/dev/null; echo >>$PROBE/blocked; wait_for_gate resumed
        ./program $writer >result; cat >/dev/null; wait
        """;

    TestRun run = runProgramWithPause(source, script);

    assertThat(run.readArtifact("result")).isEqualTo("attached");
  }

  @Test
  @KnownIssue("running-thread-notices-traced-thread")
  void ignoredSignalInterruptsNoWaitWhileAnotherThreadWaitsForItsVforkChild() {
    String source =
        """
        #include <fcntl.h>
        #include <pthread.h>
        #include <stdio.h>
        #include <sys/epoll.h>
        #include <unistd.h>

        static void *wait_for_input(void *unused) {
          int descriptor = epoll_create1(0);
          struct epoll_event event = {EPOLLIN};
          epoll_ctl(descriptor, EPOLL_CTL_ADD, 0, &event);
          printf("%d", epoll_wait(descriptor, &event, 1, -1));
          return unused;
        }

        int main(void) {
          pthread_t thread;
          pthread_create(&thread, NULL, wait_for_input, NULL);
          if (vfork() == 0) _exit(open("gate", O_RDONLY) < 0);
          return pthread_join(thread, NULL);
        }
        """;
    String script =
        """
        mkfifo input gate; ./program <input >result & exec 3>input
        wait_for_epoll() { until grep -q 'ep_poll\\|epoll' /proc/$!/task/*/wchan; do sleep 0.01; done; }
        until [ -n "$(cat /proc/$!/task/$!/children)" ]; do sleep 0.01; done
        wait_for_epoll; echo >>$PROBE/blocked; wait_for_gate resumed; wait_for_epoll
        kill -WINCH $!; while ! grep -q 'ShdPnd:.0*$' /proc/$!/status; do sleep 0.01; done
        echo >&3; : >gate; wait
        """;

    TestRun run = runProgramWithPause(source, script);

    assertThat(run.readArtifact("result")).isEqualTo("1");
  }

  @Test
  void blockedReadKeepsThePipeThatAnotherThreadHasReplaced() {
    assertReadKeepsItsPipe("dup2(4, 3)");
  }

  @Test
  @KnownIssue("pause-redirects-call-on-replaced-descriptor")
  void blockedReadKeepsThePipeThatAnotherThreadHasReplacedWithoutATrace() {
    assertReadKeepsItsPipe("dup2(4, 3); close(4)");
  }

  private static void assertReadKeepsItsPipe(String replacement) {
    String source =
        """
        #include <pthread.h>
        #include <stdio.h>
        #include <unistd.h>

        static char buffer[16];

        static void *read_buffer(void *unused) { return (void *) read(3, buffer, sizeof buffer - 1); }

        int main(int argument_count, char **arguments) {
          pthread_t thread;
          pthread_create(&thread, NULL, read_buffer, NULL);
          while (access("replace", F_OK) != 0) usleep(20000);
          REPLACE;
          puts("replaced");
          fflush(stdout);
          pthread_join(thread, NULL);
          fputs(buffer, stderr);
        }
        """;
    String script =
        """
        mkfifo first second; exec 3<>first 4<>second
        ./program >>$PROBE/blocked 2>result &
        until grep -qs pipe_read /proc/$!/task/*/wchan; do sleep 0.02; done
        : >replace; wait_for_gate resumed
        printf first >&3; printf second >&4; wait
        """;

    TestRun run = runProgramWithPause(source.replace("REPLACE", replacement), script);

    assertThat(run.readArtifact("result")).isEqualTo("first");
  }

  @Test
  void cgroupPauseDoesNotRerunATaskThatTracesItself() throws Exception {
    try (TemporaryCgroup cgroup = TemporaryCgroup.createOrSkipTest();
        TestCluster cgroupCluster =
            new TestCluster("--workers", 2, "--cgroup-directory", cgroup.path()).start()) {
      TaskProbe probe = cgroupCluster.createProbe();
      TestWorkflow workflow = cgroupCluster.createWorkflow();
      // The open of the FIFO restarts, but the worker cannot read the registers that prove it.
      String script =
          """
          mkfifo first second; strace -o /dev/null cat first &
          strace -o /dev/null perl -e 'open(my $file, q(<), q(second)) or die' &
          sleep 1; echo >>$PROBE/blocked; wait_for_gate end; echo >first; : >second; wait
          """;
      workflow.addTask("traced", probe.createCommand(script));
      TestRun run = workflow.submit();
      probe.waitForLines("blocked", 1);

      run.pauseThroughApi();
      assertThat(cgroup.countFrozenCgroups()).isOne();
      run.resumeThroughApi();
      probe.openGate("end");

      assertThat(run.waitUntilSucceeded().path("extra_retries")).isEmpty();
    }
  }

  @Test
  @KnownIssue("pause-reruns-untraceable-task")
  void pauseDoesNotRerunATaskThatTheWorkerMayNotTrace() {
    try (TestCluster restrictedCluster =
        new TestCluster("--workers", 2)
            .withWrapper("setpriv", "--bounding-set", "-sys_ptrace")
            .start()) {
      TaskProbe probe = restrictedCluster.createProbe();
      TestWorkflow workflow = restrictedCluster.createWorkflow();
      // PR_SET_DUMPABLE of 0 has the effect of Yama's strictest setting on this process.
      probe.addPythonTask(
          workflow,
          "private",
          """
          import ctypes
          ctypes.CDLL(None).prctl(4, 0)
          append_line("waiting", "")
          wait_for_gate("end")
          """);
      TestRun run = workflow.submit();
      probe.waitForLines("waiting", 1);

      run.pauseThroughApi();
      run.resumeThroughApi();
      probe.openGate("end");

      assertThat(run.waitUntilSucceeded().path("extra_retries")).isEmpty();
    }
  }

  @Test
  void signalWaitThatStartsAfterTheResumeReceivesNoContinueSignal() {
    String source =
        """
        #include <signal.h>
        #include <stdio.h>
        #include <unistd.h>

        int main(int argument_count, char **arguments) {
          sigset_t signals;
          sigfillset(&signals);
          sigprocmask(SIG_BLOCK, &signals, NULL);
          puts("blocked");
          fflush(stdout);
          while (access(arguments[1], F_OK) != 0) usleep(20000);
          // sigwait returns the lowest pending signal, and SIGCONT is lower than SIGWINCH.
          kill(getpid(), SIGWINCH);
          int received_signal;
          sigwait(&signals, &received_signal);
          fputs(received_signal == SIGCONT ? "SIGCONT" : "SIGWINCH", stderr);
        }
        """;

    TestRun run =
        runProgramWithPause(source, "./program $PROBE/resumed.gate >>$PROBE/blocked 2>result");

    assertThat(run.readArtifact("result")).isEqualTo("SIGWINCH");
  }

  @Test
  void ignoredSignalDuringACompletionShortensNoWriteOfAnotherThread() {
    String source =
        """
        #include <pthread.h>
        #include <stdio.h>
        #include <unistd.h>

        static char buffer[1 << 20];

        static void *write_after_gate(void *gate_path) {
          while (access(gate_path, F_OK) != 0) usleep(20000);
          return (void *) write(4, buffer, sizeof buffer);
        }

        int main(int argument_count, char **arguments) {
          pthread_t thread;
          pthread_create(&thread, NULL, write_after_gate, arguments[1]);
          ssize_t main_byte_count = write(3, buffer, sizeof buffer);
          void *thread_byte_count;
          pthread_join(thread, &thread_byte_count);
          printf("%zd %zd", main_byte_count, (ssize_t) thread_byte_count);
        }
        """;
    // Both writes are blocked while SIGWINCH, which is ignored by default, is sent.
    String script =
        """
        mkfifo first second
        ./program $PROBE/resumed.gate >result 3>first 4>second & writer=$!
        exec 3<first 4<second
        head -c 1 <&3 >/dev/null; echo >>$PROBE/blocked; wait_for_gate resumed
        head -c 1 <&4 >/dev/null
        for index in $(seq 20000); do kill -WINCH $writer; done
        cat <&3 >/dev/null & cat <&4 >/dev/null; wait
        """;

    TestRun run = runProgramWithPause(source, script);

    assertThat(run.readArtifact("result")).isEqualTo("1048576 1048576");
  }

  @Test
  void pauseDoesNotRerunUtilitiesWhoseReadsAreObserved() throws IOException {
    Path project = cluster.createDirectory("project");
    Path markers = cluster.createDirectory("markers");
    Files.writeString(
        project.resolve("build.ninja"),
        """
        rule list
          command = touch %1$s/started; until [ -e %1$s/end ]; do $
            find /usr/include -type f -size +1 | sort | xz | xz -d; done | uniq | wc -l >$out
        build count: list
        """
            .formatted(markers));
    var run =
        new TestRun(
            cluster, cluster.runJson("ninja", "-C", project, "--detach").path("run").asText());
    Polling.waitUntil("the edge has started", () -> Files.exists(markers.resolve("started")));

    for (int cycle = 0; cycle < 20; cycle++) {
      run.pauseThroughApi();
      run.resume();
    }
    Files.createFile(markers.resolve("end"));

    assertThat(run.waitUntilSucceeded().path("extra_retries")).isEmpty();
  }

  /**
   * Compiles the C {@code source} to {@code program}, and runs {@code script}, whose output is
   * {@code result}. Pauses once {@code $PROBE/blocked} has a line, and opens the gate {@code
   * resumed} after the resume.
   */
  private static TestRun runProgramWithPause(String source, String script) {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("program.c", source);
    workflow
        .addTask("program", probe.createCommand("cc -pthread program.c -o program; " + script))
        .inputs("program.c")
        .outputs("result");
    TestRun run = workflow.submit();

    probe.waitForLines("blocked", 1);
    run.pauseThroughApi();
    run.resumeThroughApi();
    probe.openGate("resumed");

    run.waitUntilSucceeded();
    return run;
  }
}
