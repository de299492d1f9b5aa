package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A watchdog sends after a sleep, and a pause of that length stops the job that it races. */
class PartialFreezeIT {
  private static final Duration SLEEP_TIME = Duration.ofSeconds(15);

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void preemptiveWatchdogDoesNotOvertakeAFrozenSender() throws InterruptedException {
    assertThat(readFirstMessageAfterPause("preemptive")).isEqualTo("complete");
  }

  @Test
  @KnownIssue("partial-freeze-lets-watchdog-overtake-sender")
  void cooperativeWatchdogDoesNotOvertakeAFrozenSender() throws InterruptedException {
    assertThat(readFirstMessageAfterPause("cooperative")).isEqualTo("complete");
  }

  private static String readFirstMessageAfterPause(String safepointMode)
      throws InterruptedException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    probe
        .addPythonTask(
            workflow,
            "job",
            """
            task = freezeframe.connect()
            append_line("job.ready", "")
            wait_for_gate("end")
            task.send("receiver", b"complete")
            """)
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "watchdog",
            """
            task = freezeframe.connect(safepoints="%s")
            wait_for_gate("start")
            append_line("watchdog.ready", "")
            time.sleep(%d)
            task.send("receiver", b"truncated")
            task.safepoint("sent")
            """
                .formatted(safepointMode, SLEEP_TIME.toSeconds()))
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            "open('result', 'wb').write(freezeframe.connect().receive().payload)")
        .outputs("result");
    TestRun run = workflow.submit();
    probe.waitForStart("receiver");
    probe.waitForLines("job.ready", 1);
    probe.openGate("start");
    probe.waitForLines("watchdog.ready", 1);

    run.pauseThroughApi(Duration.ZERO);
    Thread.sleep(SLEEP_TIME.plusSeconds(1));
    run.resumeThroughApi();
    Thread.sleep(Duration.ofSeconds(1)); // The job's remaining work
    probe.openGate("end");

    run.waitUntilSucceeded();
    return run.readArtifact("result");
  }
}
