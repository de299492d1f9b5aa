package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task without {@code retries} runs again if it failed on a disk that was briefly full. */
class FullDiskIT {
  private static final String WORKER = "worker-1";
  private static final String LOW_SPACE_EVENT = "disk space is low";
  private static final String SUFFICIENT_SPACE_EVENT = "disk space is no longer low";

  /** A task with no output and no log needs no second machine. */
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 1);

  private final TaskProbe probe = cluster.createProbe();

  @BeforeAll
  static void restartWorkerOnASmallDisk() {
    SmallDisks.restartWorker(cluster, WORKER);
  }

  /** The task deletes its file and prints nothing, so only the worker's checks show the cause. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void retriesASilentFailureAfterACheckFoundLittleSpace(int freeMebibytes) throws IOException {
    waitUntil(
        "the disk has space",
        () -> countEvents(LOW_SPACE_EVENT) == countEvents(SUFFICIENT_SPACE_EVENT));
    long eventCount = countEvents(LOW_SPACE_EVENT);
    TestRun run =
        submitFirstAttemptScript(
            "fallocate -l $(($(df -k --output=avail . | tail -1) - %d))K filler; wait_for_gate delete; rm filler; wait_for_gate exit"
                .formatted(freeMebibytes << 10));

    waitUntil("the worker has seen the filler", () -> countEvents(LOW_SPACE_EVENT) > eventCount);
    probe.openGate("delete");
    waitUntil(
        "the worker has seen the deletion", () -> countEvents(SUFFICIENT_SPACE_EVENT) > eventCount);
    probe.openGate("exit");

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("task")).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cat /dev/zero > filler",
        "mkdir filler; index=0; while true > filler/$index; do index=$((index + 1)); done"
      })
  void doesNotAcceptASuccessWhoseWriteMayHaveFailed(String fillCommand) {
    submitScript(
            "if [ $FREEZEFRAME_ATTEMPT = 1 ]; then %s; seq 1000 > rows || true; rm -rf filler; fi"
                .formatted("{ " + fillCommand + "; } || true"))
        .waitUntilSucceeded();

    assertThat(probe.listStartedAttempts("task")).containsExactly(1, 2);
  }

  @Test
  void taskWaitsForTheSpaceThatAPausedRunHolds() {
    String writeCommand = "head -c 80M /dev/zero > scratch";
    TestWorkflow holderWorkflow = cluster.createWorkflow();
    holderWorkflow.addTask(
        "holder", probe.createCommand(writeCommand + "; write_heartbeats_until release"));
    TestRun holder = holderWorkflow.submit();
    probe.waitForHeartbeats("holder");
    holder.pause();

    TestRun run = submitScript(writeCommand);
    waitUntil("the task is retried", () -> run.getTask("task").get("attempt").asInt() == 2);
    probe.openGate("release");
    holder.resume();

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("task")).containsExactly(1, 2);
    assertThat(probe.listStartedAttempts("holder")).containsExactly(1);
  }

  @Test
  void senderWhoseLogExceedsTheDiskFailsWithThatCause() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "sender",
            """
            python3 -c 'import freezeframe
            task = freezeframe.connect()
            while True:
                task.send("receiver", bytes(4_000_000))'
            """)
        .sendsTo("receiver");
    workflow.addTask("receiver", "true").needs("sender");

    TestRun run = workflow.submit();

    assertThat(run.waitUntilFailed().toString()).contains("disk is full");
    assertThat(run.readResource("channels").path("channels").path(0).path("sent").asLong())
        .isPositive();
  }

  @Test
  void retriesAReportedErrorThatNoCheckCouldHaveSeen() {
    submitFirstAttemptScript("fallocate -l 1G filler").waitUntilSucceeded();

    assertThat(probe.listStartedAttempts("task")).containsExactly(1, 2);
  }

  @Test
  @KnownIssue("brief-full-disk-saves-truncated-output")
  void retriesASuccessThatIgnoredAShortageBetweenTwoChecks() {
    submitScript(
            """
            [ $FREEZEFRAME_ATTEMPT != 1 ] || python3 -c 'import contextlib, os
            scratch, rows = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in ("scratch", "rows"))
            status = os.statvfs(".")
            os.posix_fallocate(scratch, 0, status.f_bavail * status.f_frsize - 4096)
            with contextlib.suppress(OSError):
                os.write(rows, bytes(100_000))
            os.ftruncate(scratch, 0)'
            """)
        .waitUntilSucceeded();

    assertThat(probe.listStartedAttempts("task")).containsExactly(1, 2);
  }

  @Test
  void retriesAnErrorOfAnotherDeviceOnlyOnce() {
    submitScript("cat /dev/zero > /dev/full").waitUntilFailed();

    assertThat(probe.listStartedAttempts("task")).containsExactly(1, 2);
  }

  @Test
  void doesNotRetryAnOrdinaryFailure() {
    submitScript("exit 1").waitUntilFailed();

    assertThat(probe.listStartedAttempts("task")).containsExactly(1);
  }

  /** The first attempt runs the script and fails. Later ones succeed. */
  private TestRun submitFirstAttemptScript(String script) {
    return submitScript("if [ $FREEZEFRAME_ATTEMPT = 1 ]; then " + script + "; exit 1; fi");
  }

  private TestRun submitScript(String script) {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("task", probe.createCommand(script));
    return workflow.submit();
  }

  private static long countEvents(String message) throws IOException {
    return cluster.readNodeLog(WORKER).lines().filter(line -> line.contains(message)).count();
  }
}
