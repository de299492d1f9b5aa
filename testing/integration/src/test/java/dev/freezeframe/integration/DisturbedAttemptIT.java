package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRows;
import static dev.freezeframe.fixture.Polling.waitForValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What happens to an attempt that a stop has disturbed, and to the attempts after it. */
class DisturbedAttemptIT {
  /** Any stop shortens this {@code recvmsg}, which the worker cannot complete. */
  private static final String STOP_DETECTOR =
      """
      import socket, threading
      def call_after_stop(reaction):
          sender, receiver = socket.socketpair()
          sender.send(b"x")
          def wait_for_stop(_):
              receiver.recvmsg(2, 0, socket.MSG_WAITALL)
              reaction()
          thread = threading.Thread(target=wait_for_stop, args=[sender], daemon=True)
          thread.start()
          while "unix_stream" not in open(f"/proc/self/task/{thread.native_id}/wchan").read():
              pass
      """;

  /** Begins a script whose first three attempts report that they are ready, and end at any stop. */
  private static final String THREE_SENSITIVE_ATTEMPTS =
      "if [ $FREEZEFRAME_ATTEMPT -le 3 ]; then %s; fi\n".formatted(createSensitiveScript("exit"));

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void fourthAttemptIsLeftRunningSoThatRepeatedPausesCannotLivelock() {
    addSensitiveTask("echo truncated >result; exit");
    TestRun run = workflow.submit();
    for (int attempt = 1; attempt <= 3; attempt++) {
      pauseAndResume(run, attempt);
    }
    probe.waitForLines("ready", 4);

    run.pauseThroughApi(Duration.ZERO);

    waitForValue(
        "the pause is deferred",
        () -> formatRows(run.getStatus().path("missing_tasks"), "task", "reason"),
        List.of("test pause_deferred")::equals);
    probe.waitForHeartbeats("test");
    probe.openGate("end");
    run.waitUntilFrozen();
    run.resume();
    assertCompleteAfterReruns(run, 3);
  }

  @Test
  void attemptThatDefersAPauseKeepsItsTimeout() {
    addSensitiveTask("exit").timeout("10s");
    TestRun run = workflow.submit();
    for (int attempt = 1; attempt <= 3; attempt++) {
      pauseAndResume(run, attempt);
    }
    probe.waitForLines("ready", 4);

    run.pauseThroughApi(Duration.ZERO);
    run.waitUntilFrozen();
    run.resume();

    assertThat(formatRows(run.waitUntilFailed().path("failures"), "attempt", "cause"))
        .containsExactly("4 timeout");
  }

  @Test
  void disturbedFailureUsesNoRetryAndRepeatsNoBreakpoint() {
    workflow.addTask("first", probe.createCommand("wait_for_gate start"));
    addSensitiveTask("exit 1").needs("first");
    TestRun run = workflow.submit();
    run.runJson("break", "test", "--at", "before");
    run.runJson("break", "test", "--at", "failure");
    probe.openGate("start");
    run.waitUntilFrozen();
    run.resume();

    pauseAndResume(run, 1);

    probe.waitForLines("ready", 2);
    probe.openGate("end");
    assertCompleteAfterReruns(run, 1);
  }

  @Test
  void disturbedAttemptThatExceedsItsTimeoutIsRerun() {
    addSensitiveTask("sleep 600").timeout("10s");
    TestRun run = workflow.submit();

    pauseAndResume(run, 1);

    probe.waitForLines("ready", 2);
    probe.openGate("end");
    assertCompleteAfterReruns(run, 1);
  }

  @Test
  void failureOfTheRerunFailsTheRun() {
    addSensitiveTask("exit 1");
    TestRun run = workflow.submit();
    pauseAndResume(run, 1);
    probe.waitForLines("ready", 2);

    probe.openGate("fail");
    probe.openGate("end");

    assertThat(formatRows(run.waitUntilFailed().path("failures"), "attempt", "exit_code"))
        .containsExactly("2 7");
  }

  @Test
  void messagesOfADisturbedAttemptReachNoResult() {
    String send =
        "python3 -c \"import freezeframe; freezeframe.connect().send('receiver', b'$FREEZEFRAME_ATTEMPT')\"";
    workflow
        .addTask("test", probe.createCommand(send + "; " + createSensitiveScript("exit")))
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            """
            with open("received", "wb") as file:
                for message in iter(freezeframe.connect().receive, None):
                    file.write(message.payload)
                    append_line("consumed", "")
            """)
        .outputs("received");
    TestRun run = workflow.submit();
    probe.waitForLines("consumed", 1);

    pauseAndResume(run, 1);
    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("received")).isEqualTo("2");
  }

  @Test
  void stopForALapsedLeaseDisturbsLikeAPause() {
    addSensitiveTask("echo truncated >result; exit");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    cluster.listCoordinators().forEach(node -> cluster.killNode(node.id()));
    // The CLI gives up after 15 s, which exceeds the lease.
    run.runCommand("status").expectExitCode(5);
    cluster.start();

    probe.waitForLines("ready", 2);
    probe.openGate("end");
    assertCompleteAfterReruns(run, 1);
  }

  /** Any stop makes the first attempt send a message on which its receiver fails. */
  private TestRun submitSensitiveSender() {
    probe
        .addPythonTask(
            workflow,
            "sender",
            STOP_DETECTOR
                + """
            task = freezeframe.connect()
            call_after_stop(lambda: task.send("receiver", b"timed out"))
            append_line("ready", "")
            wait_for_gate(f"end-{attempt}")
            task.send("receiver", b"passed")
            """)
        .sendsTo("receiver");
    probe.addPythonTask(
        workflow, "receiver", "assert freezeframe.connect().receive().payload == b'passed'");
    probe.openGate("end-2");
    return workflow.submit();
  }

  @Test
  void disturbedSenderNeitherFailsItsReceiverNorWaitsForIt() {
    TestRun run = submitSensitiveSender();

    pauseAndResume(run, 1);

    assertThat(formatRows(run.waitUntilSucceeded().path("extra_retries"), "task", "count"))
        .containsExactly("sender 1");
  }

  @Test
  void disturbedAttemptStillReachesItsNextBreakpoint() {
    probe.addPythonTask(
        workflow,
        "test",
        STOP_DETECTOR
            + """
        call_after_stop(lambda: None)
        task = freezeframe.connect()
        wait_for_gate("start")
        for index in range(3):
            append_line("positions", f"{attempt} {index}")
            task.safepoint("row")
        """);
    TestRun run = workflow.submit();
    run.runJson("break", "test", "--at", "safepoint:row");
    probe.openGate("start");
    run.waitUntilFrozen();

    run.resume();

    assertThat(probe.waitForLines("positions", 2)).containsExactly("1 0", "1 1");
  }

  @Test
  void stallOfTheWorkerDisturbsATaskThatWaitsToWriteItsLog() throws InterruptedException {
    workflow.addTask(
        "test", probe.createCommand("wait_for_gate log; echo >>$PROBE/logging; seq 100000"));
    TestRun run = workflow.submit();
    probe.waitForStart("test");

    List<String> workerIds = cluster.listWorkers().stream().map(node -> node.id()).toList();
    workerIds.forEach(cluster::suspendNode);
    try {
      probe.openGate("log");
      probe.waitForLines("logging", 1);
      Thread.sleep(Duration.ofSeconds(3));
    } finally {
      workerIds.forEach(cluster::resumeNode);
    }

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1, 2);
  }

  @Test
  void subsecondPausesChangeNoResult() throws InterruptedException {
    addDeadlineTask("time.monotonic()");
    assertDeadlineIsMetAfterSubsecondPauses();
  }

  @Test
  @KnownIssue("subsecond-pauses-miss-deadline")
  void subsecondPausesChangeNoResultOfATaskWithAChannel() throws InterruptedException {
    addDeadlineTask("time.monotonic()").sendsTo("receiver");
    workflow.addTask("receiver", "true");
    assertDeadlineIsMetAfterSubsecondPauses();
  }

  @Test
  void shortPausesChangeNoResultThroughALoopOfSleeps() throws InterruptedException {
    String script =
        """
        (wait_for_gate end; : >done) &
        for index in 1 2 3 4; do [ -e done ] || { sleep 1.5 & echo >>$PROBE/ready; wait $!; }; done
        if [ -e done ]; then printf complete; else printf truncated; fi >result
        echo >>$PROBE/ready; wait
        """;
    workflow.addTask("test", probe.createCommand(script)).outputs("result");
    TestRun run = workflow.submit();

    for (int index = 1; index <= 4; index++) {
      probe.waitForLines("ready", index);
      holdPause(run, Duration.ofMillis(1500));
    }
    probe.waitForLines("ready", 5);

    assertDeadlineIsMet(run);
  }

  @Test
  void threadedTaskWithAChannelFinishesUnderRepeatedPauses() throws InterruptedException {
    workflow.writeSource(
        "reader.c",
        """
        #include <pthread.h>
        #include <unistd.h>
        void *read_input(void *unused) { char byte; write(1, "\\n", 1); read(0, &byte, 1); return 0; }
        int main(void) { pthread_t thread; pthread_create(&thread, 0, read_input, 0); pthread_join(thread, 0); }
        """);
    String script = "cc -pthread reader.c; wait_for_gate end | ./a.out >>$PROBE/ready";
    workflow.addTask("test", probe.createCommand(script)).inputs("reader.c").sendsTo("receiver");

    assertFourthAttemptSurvivesPauses(1);
  }

  @Test
  void pollingTaskWithAChannelFinishesUnderRepeatedPauses() throws InterruptedException {
    String script =
        THREE_SENSITIVE_ATTEMPTS
            + """
        (wait_for_gate end; : >done) & echo >>$PROBE/ready
        until [ -e done ]; do sleep 1; done
        """;
    workflow.addTask("test", probe.createCommand(script)).sendsTo("receiver");

    assertFourthAttemptSurvivesPauses(8);
  }

  @Test
  void slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses() throws InterruptedException {
    assertSlowlyPollingTaskFinishes("sleep 15");
  }

  @Test
  @KnownIssue("slow-polling-task-with-channel-never-finishes")
  void taskWithAChannelThatPollsWithUsleepFinishesUnderRepeatedPauses()
      throws InterruptedException {
    assertSlowlyPollingTaskFinishes("./usleep 15000");
  }

  private void assertSlowlyPollingTaskFinishes(String sleepCommand) throws InterruptedException {
    String script =
        THREE_SENSITIVE_ATTEMPTS
            + """
        (wait_for_gate end; : >done) &
        until [ -e done ]; do %s & echo >>$PROBE/ready; wait $!; done
        """
                .formatted(sleepCommand);
    addTaskWithUsleep("test", script).sendsTo("receiver");

    assertFourthAttemptSurvivesPauses(3);
  }

  @Test
  void pausesShortenNoLoopOfSleepsInTheFourthAttemptOfATaskWithAChannel()
      throws InterruptedException {
    assertFourthAttemptKeepsItsSleeps("sleep 1.5");
  }

  @Test
  @KnownIssue("fourth-attempt-with-channel-keeps-changed-result")
  void pausesShortenNoLoopOfUsleepsInTheFourthAttemptOfATaskWithAChannel()
      throws InterruptedException {
    assertFourthAttemptKeepsItsSleeps("./usleep 1500");
  }

  /** The loop gives its job 12 s, and the job needs 1 s after the last pause. */
  private void assertFourthAttemptKeepsItsSleeps(String sleepCommand) throws InterruptedException {
    String script =
        THREE_SENSITIVE_ATTEMPTS
            + """
        (wait_for_gate end; sleep 1; : >done) & echo >>$PROBE/ready
        for index in 1 2 3 4 5 6 7 8; do [ -e done ] || %s; done
        if [ -e done ]; then printf complete; else printf truncated; fi >result
        wait
        """
                .formatted(sleepCommand);
    addTaskWithUsleep("test", script).sendsTo("receiver").outputs("result");
    workflow.addTask("receiver", "true");
    TestRun run = workflow.submit();
    for (int attempt = 1; attempt <= 3; attempt++) {
      pauseAndResume(run, attempt);
    }
    probe.waitForLines("ready", 4);

    for (int index = 0; index < 9; index++) {
      holdPause(run, Duration.ofMillis(1600));
      Thread.sleep(Duration.ofMillis(100));
    }

    assertDeadlineIsMet(run);
  }

  @Test
  void pauseDoesNotShortenTheSleepOfAWatchdog() throws InterruptedException {
    String watchdog = "sleep 12 & echo >>$PROBE/ready; wait; " + createSendCommand("truncated");
    workflow.addTask("watchdog", probe.createCommand(watchdog)).sendsTo("test");
    addJobAndReceiver("None");

    assertJobPrecedesSleepOf("watchdog");
  }

  @Test
  void pauseDoesNotShortenTheSleepOfAReceiversDependency() throws InterruptedException {
    probe.addPythonTask(workflow, "timer", "append_line('ready', ''); time.sleep(12)");
    addJobAndReceiver("0.1").needs("timer");

    assertJobPrecedesSleepOf("timer");
  }

  @Test
  void pauseDoesNotShortenTheSleepOfAReceiver() throws InterruptedException {
    String job =
        "%s; echo >>$PROBE/sent; wait_for_gate end; sleep 2; %s"
            .formatted(createSendCommand("truncated"), createSendCommand("complete"));
    workflow.addTask("job", probe.createCommand(job)).sendsTo("test");
    probe
        .addPythonTask(
            workflow,
            "test",
            """
            task = freezeframe.connect()
            append_line("ready", ""); time.sleep(20)
            open("result", "wb").write(task.receive_batch(2)[-1].payload)
            """)
        .outputs("result");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);
    probe.waitForLines("sent", 1);

    holdPause(run, Duration.ofSeconds(20));

    assertDeadlineIsMet(run);
  }

  @Test
  void shortPausesKeepTheOrderOfASenderAndAReceiverThatReadsAClock() throws InterruptedException {
    String job =
        "%s; echo >>$PROBE/sent; sleep 12; %s"
            .formatted(createSendCommand("truncated"), createSendCommand("complete"));
    workflow.addTask("job", probe.createCommand(job)).sendsTo("test");
    probe
        .addPythonTask(
            workflow,
            "test",
            """
            task = freezeframe.connect()
            first = task.receive()
            print(time.time()); time.sleep(20)
            try:
                last = task.receive(0) or first
            except TimeoutError:
                last = first
            open("result", "wb").write(last.payload)
            """)
        .outputs("result");
    TestRun run = workflow.submit();
    probe.waitForLines("sent", 1);

    long endNanos = System.nanoTime() + Duration.ofSeconds(15).toNanos();
    while (System.nanoTime() - endNanos < 0) {
      holdPause(run, Duration.ofMillis(700));
      Thread.sleep(Duration.ofMillis(100));
    }

    assertDeadlineIsMet(run);
  }

  @Test
  void sleepIsNotExtendedBeyondItsTimeout() throws InterruptedException {
    String script =
        THREE_SENSITIVE_ATTEMPTS
            + """
        timeout 30 sh -c 'echo >>$PROBE/ready; exec sleep 20'
        """;
    workflow.addTask("test", probe.createCommand(script)).sendsTo("receiver");
    workflow.addTask("receiver", "true");
    TestRun run = workflow.submit();
    for (int attempt = 1; attempt <= 3; attempt++) {
      pauseAndResume(run, attempt);
    }
    probe.waitForLines("ready", 4);

    holdPause(run, Duration.ofSeconds(12));

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1, 2, 3, 4);
  }

  @Test
  void extendedSleepDoesNotLoseToShortenedOnes() throws InterruptedException {
    String script =
        """
        (sleep 12; : >done) & echo >>$PROBE/ready
        for index in $(seq 16); do [ -e done ] || ./usleep 1000; done
        if [ -e done ]; then printf complete; else printf truncated; fi >result
        wait; wait_for_gate end
        """;
    addTaskWithUsleep("test", script).sendsTo("receiver").outputs("result");
    workflow.addTask("receiver", "true");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    for (int index = 0; index < 12 && probe.listStartedAttempts("test").size() == 1; index++) {
      holdPause(run, Duration.ofMillis(700));
      Thread.sleep(Duration.ofMillis(200));
    }

    assertDeadlineIsMet(run);
  }

  private void assertJobPrecedesSleepOf(String taskId) throws InterruptedException {
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    holdPause(run, Duration.ofSeconds(12));

    assertDeadlineIsMet(run);
    assertThat(probe.listStartedAttempts(taskId)).containsExactly(1);
  }

  @Test
  void watchdogWhoseSleepAPauseHasShortenedChangesNoResult() throws InterruptedException {
    String watchdog =
        "if [ $FREEZEFRAME_ATTEMPT = 1 ]; then ./usleep 8000 & echo >>$PROBE/ready; wait; %s; fi; echo >>$PROBE/ended"
            .formatted(createSendCommand("truncated"));
    addTaskWithUsleep("watchdog", watchdog).sendsTo("test");
    addJobAndReceiver("None");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    holdPause(run, Duration.ofSeconds(4));
    probe.waitForLines("ended", 1);

    assertDeadlineIsMet(run);
  }

  /** The job sends 2 s after the gate {@code end} opens. The result is the first message. */
  private TestWorkflow.TaskBuilder addJobAndReceiver(String timeoutExpression) {
    String job = "wait_for_gate end; sleep 2; " + createSendCommand("complete");
    workflow.addTask("job", probe.createCommand(job)).sendsTo("test");
    String receiver =
        "open('result', 'wb').write(freezeframe.connect().receive(%s).payload)"
            .formatted(timeoutExpression);
    return probe.addPythonTask(workflow, "test", receiver).outputs("result");
  }

  private static String createSendCommand(String payload) {
    return "python3 -c \"import freezeframe; freezeframe.connect().send('test', b'%s')\""
        .formatted(payload);
  }

  /** The worker cannot extend {@code ./usleep MILLISECONDS}, whose call reports no remainder. */
  private TestWorkflow.TaskBuilder addTaskWithUsleep(String taskId, String script) {
    workflow.writeSource(
        "usleep.c",
        """
        #include <stdlib.h>
        #include <unistd.h>
        int main(int count, char **words) { return usleep(1000 * atoi(words[1])); }
        """);
    return workflow
        .addTask(taskId, probe.createCommand("cc usleep.c -o usleep; " + script))
        .inputs("usleep.c");
  }

  @Test
  void receiverWhoseSleepAPauseHasShortenedKeepsNoTimeout() throws InterruptedException {
    TestRun run =
        pauseSleepingReceiver(
            "if [ $FREEZEFRAME_ATTEMPT = 1 ]; then ./usleep 8000 & echo >>$PROBE/ready; wait; fi; python3 receiver.py");
    probe.waitForLines("called", 1);

    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("complete");
  }

  @Test
  void receiverThatGetsItsMessageAfterAShortenedSleepIsNotRerun() throws InterruptedException {
    probe.openGate("end");

    pauseSleepingReceiver("python3 receiver.py --sleep").waitUntilSucceeded();

    assertThat(probe.listStartedAttempts("test")).containsExactly(1);
  }

  /**
   * Pauses a receiver during its sleep. Its first attempt then times out unless the gate {@code
   * end} was open, at which the sender sends. It has a line in {@code called} once that is decided.
   */
  private TestRun pauseSleepingReceiver(String script) throws InterruptedException {
    String send =
        "python3 -c \"import freezeframe; freezeframe.connect().send('test', b'complete')\"";
    workflow.addTask("sender", probe.createCommand("wait_for_gate end; " + send)).sendsTo("test");
    workflow.writeSource(
        "receiver.py",
        """
        import freezeframe, os, sys, time
        probe = os.environ["PROBE"]
        is_message_due = os.path.exists(probe + "/end.gate")
        task = freezeframe.connect()
        if os.environ["FREEZEFRAME_ATTEMPT"] != "1":
            print(file=open(probe + "/called", "a"), flush=True)
            is_message_due = True
        elif "--sleep" in sys.argv:
            print(file=open(probe + "/ready", "a"), flush=True)
            time.sleep(8)
        try:
            result = task.receive(600 if is_message_due else 0.1).payload
        except TimeoutError:
            result = b"truncated"
        print(file=open(probe + "/called", "a"), flush=True)
        open("result", "wb").write(result)
        """);
    addTaskWithUsleep("test", script).inputs("receiver.py").outputs("result");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);
    holdPause(run, Duration.ofSeconds(4));
    return run;
  }

  /** One pause must disturb each of the first three attempts of {@code test}. */
  private void assertFourthAttemptSurvivesPauses(int pauseCount) throws InterruptedException {
    workflow.addTask("receiver", "true");
    TestRun run = workflow.submit();

    for (int index = 1; index <= 3 + pauseCount; index++) {
      probe.waitForLines("ready", Math.min(index, 4));
      holdPause(run, Duration.ofMillis(1500));
    }
    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1, 2, 3, 4);
  }

  private void assertDeadlineIsMetAfterSubsecondPauses() throws InterruptedException {
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    for (int index = 0; index < 7; index++) {
      holdPause(run, Duration.ofMillis(500));
    }

    assertDeadlineIsMet(run);
  }

  @Test
  void pauseChangesNoResultThroughAHelperOfAPythonScript() throws InterruptedException {
    addDeadlineTask("int(os.popen('date +%s').read())");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    holdPause(run, Duration.ofSeconds(4));

    assertDeadlineIsMet(run);
  }

  @Test
  void pauseChangesNoResultThroughAnAlarmThatExpiresAfterTheResume() throws InterruptedException {
    workflow.writeSource(
        "wrapper.c",
        "#include <unistd.h>\nint main(int count, char **words) { alarm(8); execvp(words[1], words + 1); }");
    workflow.writeSource(
        "work", ". $PROBE/library.sh; echo >>$PROBE/ready; wait_for_gate end; echo complete");
    String script =
        "cc wrapper.c; if [ $FREEZEFRAME_ATTEMPT = 1 ]; then ./a.out sh work; else echo complete; fi | cat >result";
    workflow
        .addTask("test", probe.createCommand(script))
        .inputs("wrapper.c", "work")
        .outputs("result");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    holdPause(run, Duration.ofSeconds(3));

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("complete\n");
  }

  @Test
  void alarmInARecipeChangesNoResultOfAProgramBeforeLinux615() throws InterruptedException {
    assertAlarmInRecipeChangesNoResult("./wrapper ./work");
  }

  @Test
  @KnownIssue("alarm-in-recipe-missed-on-older-kernel")
  void alarmInARecipeChangesNoResultOfAUtilityBeforeLinux615() throws InterruptedException {
    assertAlarmInRecipeChangesNoResult("./wrapper cat ready gate");
  }

  /**
   * In the first attempt, {@code recipe} reads the pipe {@code ready} and blocks until its alarm.
   */
  private static void assertAlarmInRecipeChangesNoResult(String recipe)
      throws InterruptedException {
    try (TestCluster olderCluster =
        new TestCluster("--workers", 2)
            .withEnvironment("JAVA_TOOL_OPTIONS", "-Dos.version=6.14")
            .start()) {
      TaskProbe olderProbe = olderCluster.createProbe();
      TestWorkflow olderWorkflow = olderCluster.createWorkflow();
      olderWorkflow.writeSource(
          "wrapper.c",
          "#include <unistd.h>\nint main(int count, char **words) { alarm(8); execvp(words[1], words + 1); }");
      olderWorkflow.writeSource(
          "work.c",
          "#include <fcntl.h>\nint main(void) { open(\"ready\", 0); open(\"gate\", 0); }");
      olderWorkflow.writeSource("Makefile", "all: wrapper work\n\t" + recipe + "\n");
      String script =
          """
          mkfifo ready gate; (: >ready; echo >>$PROBE/ready) &
          if [ $FREEZEFRAME_ATTEMPT != 1 ]; then cat ready; elif ! make; then printf not >result; fi
          printf complete >>result
          """;
      olderWorkflow
          .addTask("test", olderProbe.createCommand(script))
          .inputs("wrapper.c", "work.c", "Makefile")
          .outputs("result");
      TestRun run = olderWorkflow.submit();
      olderProbe.waitForLines("ready", 1);

      holdPause(run, Duration.ofSeconds(3));

      run.waitUntilSucceeded();
      assertThat(run.readArtifact("result")).isEqualTo("complete");
    }
  }

  @Test
  void disturbedSenderWithASafepointBreakpointFailsNoReceiver() {
    TestRun run = submitSensitiveSender();
    run.runJson("break", "sender", "--at", "safepoint:unreached");

    pauseAndResume(run, 1);

    run.waitUntilSucceeded();
  }

  @Test
  void stallChangesNoResultThroughATimeoutInAScriptFile() {
    workflow.writeSource(
        "work",
        """
        . $PROBE/library.sh
        wait_for_gate call
        if [ $FREEZEFRAME_ATTEMPT != 1 ] || timeout 3 python3 -c 'import freezeframe; freezeframe.connect()'
        then echo complete; else echo truncated; fi >result
        echo >>$PROBE/ended
        """);
    workflow.addTask("test", probe.createCommand("sh work")).inputs("work").outputs("result");
    TestRun run = workflow.submit();
    probe.waitForStart("test");

    List<String> workerIds = cluster.listWorkers().stream().map(node -> node.id()).toList();
    workerIds.forEach(cluster::suspendNode);
    try {
      probe.openGate("call");
      probe.waitForLines("ended", 1);
    } finally {
      workerIds.forEach(cluster::resumeNode);
    }

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("complete\n");
  }

  @Test
  void attemptThatDefersPausesHitsASafepointBreakpoint() {
    String safepoint =
        "; python3 -c \"import freezeframe; freezeframe.connect().safepoint('row')\"";
    workflow.addTask("test", probe.createCommand(createSensitiveScript("exit") + safepoint));
    TestRun run = workflow.submit();
    for (int attempt = 1; attempt <= 3; attempt++) {
      pauseAndResume(run, attempt);
    }
    probe.waitForLines("ready", 4);
    run.runJson("break", "test", "--at", "safepoint:row");

    probe.openGate("end");

    run.waitUntilFrozen();
    assertThat(formatRows(run.getStatus().path("breakpoint_hits"), "task")).containsExactly("test");
  }

  @Test
  void attemptThatDefersAPauseHitsABreakpointThatIsSetDuringIt() {
    String safepoint =
        "; python3 -c \"import freezeframe; freezeframe.connect().safepoint('row')\"";
    workflow.addTask("test", probe.createCommand(createSensitiveScript("exit") + safepoint));
    TestRun run = workflow.submit();
    for (int attempt = 1; attempt <= 3; attempt++) {
      pauseAndResume(run, attempt);
    }
    probe.waitForLines("ready", 4);
    run.pauseThroughApi(Duration.ZERO);
    run.runJson("break", "test", "--at", "safepoint:row");

    probe.openGate("end");

    run.waitUntilFrozen();
    assertThat(formatRows(run.getStatus().path("breakpoint_hits"), "task")).containsExactly("test");
  }

  @Test
  void breakpointThatHasDisturbedThreeAttemptsCannotLivelock() {
    probe.addPythonTask(
        workflow,
        "test",
        STOP_DETECTOR
            + """
        call_after_stop(lambda: None)
        wait_for_gate("start")
        append_line("ready", "")
        freezeframe.connect().safepoint("row")
        """);
    TestRun run = workflow.submit();
    run.runJson("break", "test", "--at", "safepoint:row");
    probe.openGate("start");

    for (int attempt = 1; attempt <= 3; attempt++) {
      probe.waitForLines("ready", attempt);
      run.waitUntilFrozen();
      run.resume();
    }

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1, 2, 3, 4);
  }

  @Test
  void disturbedSenderFailsNoTaskBehindItsReceiver() {
    probe
        .addPythonTask(
            workflow,
            "sender",
            STOP_DETECTOR
                + """
            task = freezeframe.connect()
            call_after_stop(lambda: task.send("relay", b"timed out"))
            append_line("ready", "")
            wait_for_gate(f"end-{attempt}")
            task.send("relay", b"passed")
            """)
        .sendsTo("relay");
    probe
        .addPythonTask(
            workflow,
            "relay",
            """
            task = freezeframe.connect()
            for message in iter(task.receive, None):
                task.send("receiver", message.payload)
            """)
        .sendsTo("receiver");
    probe
        .addPythonTask(
            workflow,
            "receiver",
            "open('verdict', 'wb').write(freezeframe.connect().receive().payload)")
        .outputs("verdict");
    workflow.addTask("check", "grep passed verdict").needs("receiver").inputs("verdict");
    probe.openGate("end-2");
    TestRun run = workflow.submit();
    run.runJson("break", "sender", "--at", "safepoint:unreached");

    pauseAndResume(run, 1);

    run.waitUntilSucceeded();
  }

  /** The first attempt has a deadline of 3 s on {@code clockExpression}. */
  private TestWorkflow.TaskBuilder addDeadlineTask(String clockExpression) {
    return probe
        .addPythonTask(
            workflow,
            "test",
            """
            deadline = CLOCK + 3
            append_line("ready", "")
            wait_for_gate("end")
            open("result", "w").write("complete" if attempt > 1 or CLOCK < deadline else "truncated")
            """
                .replace("CLOCK", clockExpression))
        .outputs("result");
  }

  private void assertDeadlineIsMet(TestRun run) {
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("complete");
  }

  private static void holdPause(TestRun run, Duration length) throws InterruptedException {
    run.pauseThroughApi();
    Thread.sleep(length);
    run.resumeThroughApi();
  }

  private TestWorkflow.TaskBuilder addSensitiveTask(String reaction) {
    return workflow
        .addTask("test", probe.createCommand(createSensitiveScript(reaction)))
        .outputs("result");
  }

  /** Any stop disturbs this script, which then runs {@code reaction}. */
  private static String createSensitiveScript(String reaction) {
    return """
    trap '%s' USR1
    python3 -c '%s
    import os, signal
    call_after_stop(lambda: (os.kill(os.getppid(), signal.SIGUSR1), os._exit(0)))
    print(flush=True)
    signal.pause()' >>$PROBE/ready 2>&1 &
    write_heartbeats_until end; kill $!; [ -e $PROBE/fail.gate ] && exit 7; echo complete >result\
    """
        .formatted(reaction, STOP_DETECTOR);
  }

  private void pauseAndResume(TestRun run, int attempt) {
    probe.waitForLines("ready", attempt);
    run.pauseThroughApi();
    run.resumeThroughApi();
  }

  private void assertCompleteAfterReruns(TestRun run, int rerunCount) {
    JsonNode reruns = run.waitUntilSucceeded().path("extra_retries");
    assertThat(run.readArtifact("result")).isEqualTo("complete\n");
    assertThat(formatRows(reruns, "task", "count")).containsExactly("test " + rerunCount);
    assertThat(reruns.path(0).path("reason").asText())
        .matches("stopped for .* s, and python3 \\(PID \\d+\\) .*");
    assertThat(probe.listStartedAttempts("test")).hasSize(rerunCount + 1);
  }
}
