package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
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
  void receiverGivesUpTheSpaceThatItsSenderLacks() {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow
        .addTask(
            "sender",
            probe.createCommand(
                """
                if [ $FREEZEFRAME_ATTEMPT = 1 ]; then wait_for_gate allocate; fallocate -l 1G filler || exit; fi
                python3 -c 'import freezeframe; freezeframe.connect().send("receiver", b"x")'
                """))
        .sendsTo("receiver");
    workflow.addTask(
        "receiver",
        probe.createCommand(
            """
            [ $FREEZEFRAME_ATTEMPT != 1 ] || fallocate -l $(($(df -k --output=avail . | tail -1) / 3))K filler
            python3 -c 'import freezeframe; freezeframe.connect().receive()'
            """));
    TestRun run = workflow.submit();
    waitUntil(
        "the receiver waits for a message",
        () -> run.getTask("receiver").path("waiting_on").asText().equals("receive"));

    probe.openGate("allocate");

    // The sender's messages cannot be saved without a second machine.
    waitUntil(
        "the receiver has succeeded",
        () -> run.getTask("receiver").path("state").asText().equals("succeeded"));
    assertThat(probe.listStartedAttempts("receiver")).containsExactly(1, 2);
    run.runJson("cancel");
  }

  @Test
  void retriesAReportedErrorThatNoCheckCouldHaveSeen() {
    submitFirstAttemptScript("fallocate -l 1G filler").waitUntilSucceeded();

    assertThat(probe.listStartedAttempts("task")).containsExactly(1, 2);
  }

  /** On ext4, unlike on a tmpfs, the whole shortage lasts far less than the time between checks. */
  @Test
  @KnownIssue("brief-full-disk-saves-truncated-output")
  void retriesASuccessThatIgnoredAShortageBetweenTwoChecks(@TempDir Path backingDirectory)
      throws IOException {
    expectRetriesAfterBriefShortages(backingDirectory, /* observesReads= */ false);
  }

  @Test
  void retriesAnObservedTaskThatIgnoredAShortageBetweenTwoChecks(@TempDir Path backingDirectory)
      throws IOException {
    expectRetriesAfterBriefShortages(backingDirectory, /* observesReads= */ true);
  }

  private static void expectRetriesAfterBriefShortages(Path backingDirectory, boolean observesReads)
      throws IOException {
    try (TestCluster target = new TestCluster("--coordinators", 1, "--workers", 1).start();
        var _ = mountExt4Disk(target, backingDirectory)) {
      TaskProbe targetProbe = target.createProbe();
      // Several tasks, since a check can still fall into one shortage by chance.
      for (String name : List.of("a", "b", "c", "d", "e")) {
        TestWorkflow workflow = target.createWorkflow();
        TestWorkflow.TaskBuilder task =
            workflow.addTask(
                name,
                targetProbe.createCommand(
                    """
                [ $FREEZEFRAME_ATTEMPT != 1 ] || python3 -c 'import contextlib, os
                scratch, rows = (os.open(name, os.O_WRONLY | os.O_CREAT) for name in ("scratch", "rows"))
                status = os.statvfs(".")
                with contextlib.suppress(OSError):
                    os.posix_fallocate(scratch, 0, status.f_bavail * status.f_frsize - 4096)
                with contextlib.suppress(OSError):
                    os.write(rows, bytes(100_000))
                os.ftruncate(scratch, 0)'
                """));
        if (observesReads) {
          task.cache();
        }

        TestRun run = workflow.submit();

        // The observations of a cached task cannot be saved without a second machine.
        waitUntil(
            "the task is retried or has succeeded",
            () ->
                targetProbe.listStartedAttempts(name).size() > 1
                    || run.getState().equals("succeeded"));
        assertThat(targetProbe.listStartedAttempts(name)).startsWith(1, 2);
      }
    }
  }

  @Test
  void deletedAllocationCountsTowardNoShortage(@TempDir Path backingDirectory) throws IOException {
    try (TestCluster target = new TestCluster("--coordinators", 1, "--workers", 1).start();
        var _ = mountExt4Disk(target, backingDirectory)) {
      TaskProbe targetProbe = target.createProbe();
      TestWorkflow workflow = target.createWorkflow();
      // It fails, since the observations of a success need a second machine.
      workflow
          .addTask(
              "task",
              targetProbe.createCommand(
                  """
                  python3 -c 'import os, subprocess
                  for _ in range(10):
                      with open("first", "w") as file:
                          os.posix_fallocate(file.fileno(), 0, 65 << 20)
                      os.unlink("first")
                      subprocess.run("sync -f .; fallocate -l 65M second; rm second; sync -f .", shell=True)'
                  exit 1
                  """))
          .cache();

      // Writes of other tests to other disks can cause a retry, but not the limit of eleven.
      assertThat(workflow.submit().waitUntilFailed().toString()).doesNotContain("disk is full");
    }
  }

  /** The machine's count of written pages shows what a stalled worker's checks have missed. */
  @Test
  void retriesASuccessThatFilledTheDiskWhileTheWorkerWasStalled(@TempDir Path backingDirectory)
      throws IOException {
    try (TestCluster target = new TestCluster("--coordinators", 1, "--workers", 1).start();
        var _ = mountExt4Disk(target, backingDirectory)) {
      runWhileWorkerIsStopped(
          target,
          "cat /dev/zero > filler 2>&-; seq 1000 > rows 2>&-; rm filler",
          () -> {},
          () -> {});
    }
  }

  @Test
  @KnownIssue("foreign-allocation-hides-full-disk")
  void retriesASuccessThatIgnoredAShortageFromAnotherProgram() {
    String filler =
        "/proc/%d/root%s/%s/data/filler"
            .formatted(cluster.getProcess(WORKER).pid(), cluster.getDirectory(), WORKER);
    CommandRunner shell = CommandRunner.forProgram("sh", "-ec");

    runWhileWorkerIsStopped(
        cluster,
        "seq 1000 > rows 2>&-",
        () -> shell.run(": > $0; fallocate -l $(($(stat -f -c '%a * %S' $0))) $0", filler),
        () -> shell.run("rm $0", filler));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fallocate -l 60M file; fallocate -l 70M file; fallocate -l 80M file",
        "for index in 1 2 3 4; do fallocate -l 70M file; rm file; done",
        "fallocate -l 1P file 2>&- || true",
        "truncate -s 1G file; fallocate --punch-hole -l 1G file"
      })
  void doesNotRetryAllocationsThatCauseNoShortage(String script) {
    waitUntil(
        "the disk has space",
        () -> countEvents(LOW_SPACE_EVENT) == countEvents(SUFFICIENT_SPACE_EVENT));

    TestWorkflow workflow = cluster.createWorkflow();
    // The last command fails, since the observations of a success need a second machine.
    workflow.addTask("task", probe.createCommand(script + "; exit 1")).cache();
    workflow.submit().waitUntilFailed();

    assertThat(probe.listStartedAttempts("task")).containsExactly(1);
  }

  /** A filter would refuse strict mode, and let signals interrupt the calls that it reports. */
  @Test
  void unobservedTaskGetsNoSeccompFilter() throws IOException {
    String ownState =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("Seccomp_filters:"))
            .findFirst()
            .orElseThrow();

    submitScript("grep -qx '" + ownState + "' /proc/self/status").waitUntilSucceeded();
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

  private static FaultyDisk mountExt4Disk(TestCluster target, Path backingDirectory)
      throws IOException {
    target.terminateNode(WORKER);
    var disk = new FaultyDisk(backingDirectory, target.getDirectory().resolve(WORKER + "/data"));
    target.start();
    return disk;
  }

  /** Expects a second attempt after the first has run {@code script} between the two actions. */
  private static void runWhileWorkerIsStopped(
      TestCluster target, String script, Runnable beforeScript, Runnable afterScript) {
    TaskProbe targetProbe = target.createProbe();
    TestWorkflow workflow = target.createWorkflow();
    workflow.addTask(
        "task",
        targetProbe.createCommand(
            "if [ $FREEZEFRAME_ATTEMPT = 1 ]; then wait_for_gate write; %s; echo >> $PROBE/done; fi"
                .formatted(script)));
    TestRun run = workflow.submit();
    targetProbe.waitForStart("task");
    target.suspendNode(WORKER);
    try {
      beforeScript.run();
      targetProbe.openGate("write");
      // The watchdog kills the task instead if the script outlasts the lease.
      waitUntil(
          "the attempt has ended",
          () ->
              !targetProbe.readLines("done").isEmpty()
                  || run.getTask("task").get("attempt").asInt() > 1
                  || !run.getTask("task").get("state").asText().equals("running"));
    } finally {
      afterScript.run();
      target.resumeNode(WORKER);
    }
    target.start();
    run.waitUntilSucceeded();
    assertThat(targetProbe.listStartedAttempts("task")).startsWith(1, 2);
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
