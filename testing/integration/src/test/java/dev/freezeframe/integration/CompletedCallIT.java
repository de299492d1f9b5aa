package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TemporaryCgroup;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A task's own tracer competes with the one that examines and completes its system calls. */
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
}
