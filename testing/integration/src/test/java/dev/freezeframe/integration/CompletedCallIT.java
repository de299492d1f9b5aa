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

/** The limits of the examination and completion of the system calls that a pause interrupts. */
class CompletedCallIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  @Test
  @KnownIssue("resumed-writer-stays-traced")
  void taskCanAttachADebuggerToItsBlockedWriter() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    String script =
        """
        mkfifo pipe; dd if=/dev/zero bs=1M count=1 >pipe & writer=$!
        exec <pipe; head -c 1 >/dev/null; echo >>$PROBE/blocked; wait_for_gate end
        gdb -nx -batch -p $writer -ex bt >stack 2>&1 </dev/null; cat >/dev/null; wait
        """;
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
  @KnownIssue("cgroup-pause-reruns-traced-task")
  void cgroupPauseDoesNotRerunATaskThatTracesItself() throws Exception {
    try (TemporaryCgroup cgroup = TemporaryCgroup.createOrSkipTest();
        TestCluster cgroupCluster =
            new TestCluster("--workers", 2, "--cgroup-directory", cgroup.path()).start()) {
      TaskProbe probe = cgroupCluster.createProbe();
      TestWorkflow workflow = cgroupCluster.createWorkflow();
      // The open of the FIFO restarts, but the worker cannot read the registers that prove it.
      String script =
          """
          mkfifo pipe; strace -o /dev/null cat pipe &
          sleep 1; echo >>$PROBE/blocked; wait_for_gate end; echo >pipe; wait
          """;
      workflow.addTask("traced", probe.createCommand(script));
      TestRun run = workflow.submit();
      probe.waitForLines("blocked", 1);

      run.pauseThroughApi();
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
  @KnownIssue("pause-reruns-observed-utilities")
  void pauseDoesNotRerunUtilitiesWhoseReadsAreObserved() throws IOException {
    Path project = cluster.createDirectory("project");
    Path markers = cluster.createDirectory("markers");
    Files.writeString(
        project.resolve("build.ninja"),
        """
        rule list
          command = touch %1$s/started; until [ -e %1$s/end ]; do $
            find /usr/include -type f -size +1 | sort; done | uniq | wc -l >$out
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
}
