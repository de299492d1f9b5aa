package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Deadlines and races, in one task or between several, that a pause must leave as they are. */
class PausedDeadlinesIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 16);

  @AutoClose private static final ExecutorService EXECUTOR = Executors.newFixedThreadPool(8);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  private interface Scenario {
    void runScenario(PausedDeadlinesIT test) throws InterruptedException;
  }

  /** The scenarios mostly sleep, so they run side by side, the longest first. */
  @TestFactory
  List<DynamicTest> pausesChangeNoResult() {
    return List.of(
        createScenario(
            "pauseDoesNotShortenTheSleepOfAReceiver",
            PausedDeadlinesIT::pauseDoesNotShortenTheSleepOfAReceiver),
        createScenario(
            "shortPausesKeepTheOrderOfASenderAndAReceiverThatReadsAClock",
            PausedDeadlinesIT::shortPausesKeepTheOrderOfASenderAndAReceiverThatReadsAClock),
        createScenario(
            "pauseDoesNotShortenTheSleepOfAWatchdog",
            PausedDeadlinesIT::pauseDoesNotShortenTheSleepOfAWatchdog),
        createScenario(
            "pauseDoesNotShortenTheUsleepOfAWatchdog",
            PausedDeadlinesIT::pauseDoesNotShortenTheUsleepOfAWatchdog),
        createScenario(
            "pauseDoesNotShortenTheSleepOfAReceiversDependency",
            PausedDeadlinesIT::pauseDoesNotShortenTheSleepOfAReceiversDependency),
        createScenario(
            "longSleepDoesNotLoseToALoopOfShortOnes",
            PausedDeadlinesIT::longSleepDoesNotLoseToALoopOfShortOnes),
        createScenario(
            "pauseDoesNotShortenTheUsleepBeforeAReceive",
            PausedDeadlinesIT::pauseDoesNotShortenTheUsleepBeforeAReceive),
        createScenario(
            "pausesShortenNoLoopOfSleepsInATaskWithAChannel(sleep 1.5)",
            test -> test.pausesShortenNoLoopOfSleepsInATaskWithAChannel("sleep 1.5")),
        createScenario(
            "pausesShortenNoLoopOfSleepsInATaskWithAChannel(./usleep 1500)",
            test -> test.pausesShortenNoLoopOfSleepsInATaskWithAChannel("./usleep 1500")),
        createScenario(
            "subsecondPausesChangeNoResultOfATaskWithAChannel",
            PausedDeadlinesIT::subsecondPausesChangeNoResultOfATaskWithAChannel),
        createScenario(
            "shortPausesChangeNoResultThroughALoopOfSleeps",
            PausedDeadlinesIT::shortPausesChangeNoResultThroughALoopOfSleeps),
        createScenario(
            "threadedTaskWithAChannelFinishesUnderRepeatedPauses",
            PausedDeadlinesIT::threadedTaskWithAChannelFinishesUnderRepeatedPauses),
        createScenario(
            "pollingTaskWithAChannelFinishesUnderRepeatedPauses",
            PausedDeadlinesIT::pollingTaskWithAChannelFinishesUnderRepeatedPauses),
        createScenario(
            "sleepStillEndsWithinItsTimeout", PausedDeadlinesIT::sleepStillEndsWithinItsTimeout),
        createScenario(
            "pauseChangesNoResultThroughAHelperOfAPythonScript",
            PausedDeadlinesIT::pauseChangesNoResultThroughAHelperOfAPythonScript),
        createScenario(
            "slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses(sleep 4)",
            test -> test.slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses("sleep 4")),
        createScenario(
            "slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses(./usleep 4000)",
            test -> test.slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses("./usleep 4000")),
        createScenario(
            "pauseDoesNotExpireAnAlarmThatAProgramHasInherited(./wrapper sh work)",
            test -> test.pauseDoesNotExpireAnAlarmThatAProgramHasInherited("./wrapper sh work")),
        createScenario(
            "pauseDoesNotExpireAnAlarmThatAProgramHasInherited(make)",
            test -> test.pauseDoesNotExpireAnAlarmThatAProgramHasInherited("make")));
  }

  private static DynamicTest createScenario(String name, Scenario scenario) {
    Future<?> result =
        EXECUTOR.submit(
            () -> {
              scenario.runScenario(new PausedDeadlinesIT());
              return true;
            });
    return dynamicTest(name, result::get);
  }

  private void subsecondPausesChangeNoResultOfATaskWithAChannel() throws InterruptedException {
    addDeadlineTask("time.monotonic()").sendsTo("receiver");
    workflow.addTask("receiver", "true");
    assertDeadlineIsMetAfterSubsecondPauses();
  }

  private void shortPausesChangeNoResultThroughALoopOfSleeps() throws InterruptedException {
    String script =
        """
        (wait_for_gate end; : >done) &
        for index in 1 2 3 4; do [ -e done ] || { sleep 1.9 & echo >>$PROBE/ready; wait $!; }; done
        if [ -e done ]; then printf complete; else printf truncated; fi >result
        echo >>$PROBE/ready; wait
        """;
    workflow.addTask("test", probe.createCommand(script)).outputs("result");
    TestRun run = workflow.submit();

    probe.waitForLines("ready", 1);
    for (int index = 1; index <= 4; index++) {
      holdPause(run, Duration.ofMillis(1900));
      // If the pause has ended a sleep, the next one has to begin before the next pause.
      Thread.sleep(200);
    }

    assertDeadlineIsMet(run);
  }

  private void threadedTaskWithAChannelFinishesUnderRepeatedPauses() throws InterruptedException {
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

    assertTaskSurvivesPauses(1);
  }

  private void pollingTaskWithAChannelFinishesUnderRepeatedPauses() throws InterruptedException {
    String script =
        """
        (wait_for_gate end; : >done) & echo >>$PROBE/ready
        until [ -e done ]; do sleep 1; done
        """;
    workflow.addTask("test", probe.createCommand(script)).sendsTo("receiver");

    assertTaskSurvivesPauses(8);
  }

  private void slowlyPollingTaskWithAChannelFinishesUnderRepeatedPauses(String sleepCommand)
      throws InterruptedException {
    String script =
        """
        (wait_for_gate end; : >done) &
        until [ -e done ]; do %s & echo >>$PROBE/ready; wait $!; done
        """
            .formatted(sleepCommand);
    addTaskWithUsleep("test", script).sendsTo("receiver");

    assertTaskSurvivesPauses(3);
  }

  /** The loop gives its job 12 s, and the job needs 1 s after the last pause. */
  private void pausesShortenNoLoopOfSleepsInATaskWithAChannel(String sleepCommand)
      throws InterruptedException {
    String script =
        """
        (wait_for_gate end; sleep 1; : >done) & echo >>$PROBE/ready
        for index in 1 2 3 4 5 6 7 8; do [ -e done ] || %s; done
        if [ -e done ]; then printf complete; else printf truncated; fi >result
        wait
        """
            .formatted(sleepCommand);
    addTaskWithUsleep("test", script).sendsTo("receiver").outputs("result");
    workflow.addTask("receiver", "true");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    for (int index = 0; index < 9; index++) {
      holdPause(run, Duration.ofMillis(1600));
      Thread.sleep(Duration.ofMillis(100));
    }

    assertDeadlineIsMet(run);
  }

  private void pauseDoesNotShortenTheSleepOfAWatchdog() throws InterruptedException {
    String watchdog = "sleep 12 & echo >>$PROBE/ready; wait; " + createSendCommand("truncated");
    workflow.addTask("watchdog", probe.createCommand(watchdog)).sendsTo("test");
    addJobAndReceiver("None");

    assertJobPrecedesSleepOf("watchdog");
  }

  private void pauseDoesNotShortenTheSleepOfAReceiversDependency() throws InterruptedException {
    probe.addPythonTask(workflow, "timer", "append_line('ready', ''); time.sleep(12)");
    addJobAndReceiver("0.1").needs("timer");

    assertJobPrecedesSleepOf("timer");
  }

  private void pauseDoesNotShortenTheSleepOfAReceiver() throws InterruptedException {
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

  private void shortPausesKeepTheOrderOfASenderAndAReceiverThatReadsAClock()
      throws InterruptedException {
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

  private void sleepStillEndsWithinItsTimeout() throws InterruptedException {
    String script =
        """
        timeout 12 sh -c 'echo >>$PROBE/ready; exec sleep 6'
        """;
    workflow.addTask("test", probe.createCommand(script)).sendsTo("receiver");
    workflow.addTask("receiver", "true");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    holdPause(run, Duration.ofSeconds(8));

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1);
  }

  private void longSleepDoesNotLoseToALoopOfShortOnes() throws InterruptedException {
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

    for (int index = 0; index < 12; index++) {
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

  private void pauseDoesNotShortenTheUsleepOfAWatchdog() throws InterruptedException {
    String watchdog =
        "./usleep 12000 & echo >>$PROBE/ready; wait; " + createSendCommand("truncated");
    addTaskWithUsleep("watchdog", watchdog).sendsTo("test");
    addJobAndReceiver("None");

    assertJobPrecedesSleepOf("watchdog");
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

  /** The call of {@code ./usleep MILLISECONDS} reports no remainder. */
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

  private void pauseDoesNotShortenTheUsleepBeforeAReceive() throws InterruptedException {
    String job = "wait_for_gate end; sleep 1; " + createSendCommand("complete");
    workflow.addTask("job", probe.createCommand(job)).sendsTo("test");
    String receive =
        "import freezeframe; open('result', 'wb').write(freezeframe.connect().receive(0.1).payload)";
    addTaskWithUsleep(
            "test", "./usleep 8000 & echo >>$PROBE/ready; wait; python3 -c \"" + receive + "\"")
        .outputs("result");

    assertJobPrecedesSleepOf("test");
  }

  private void assertTaskSurvivesPauses(int pauseCount) throws InterruptedException {
    workflow.addTask("receiver", "true");
    TestRun run = workflow.submit();

    for (int index = 1; index <= pauseCount; index++) {
      probe.waitForLines("ready", 1);
      holdPause(run, Duration.ofMillis(1500));
    }
    probe.openGate("end");

    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("test")).containsExactly(1);
  }

  private void assertDeadlineIsMetAfterSubsecondPauses() throws InterruptedException {
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    for (int index = 0; index < 13; index++) {
      holdPause(run, Duration.ofMillis(500));
    }

    assertDeadlineIsMet(run);
  }

  private void pauseChangesNoResultThroughAHelperOfAPythonScript() throws InterruptedException {
    addDeadlineTask("int(os.popen('date +%s').read())");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    holdPause(run, Duration.ofSeconds(7));

    assertDeadlineIsMet(run);
  }

  private void pauseDoesNotExpireAnAlarmThatAProgramHasInherited(String command)
      throws InterruptedException {
    workflow.writeSource(
        "wrapper.c",
        "#include <unistd.h>\nint main(int count, char **words) { alarm(6); execvp(words[1], words + 1); }");
    workflow.writeSource(
        "work",
        ". $PROBE/library.sh; (echo >>$PROBE/ready; wait_for_gate end); printf complete >result");
    workflow.writeSource("Makefile", "all:\n\t./wrapper sh work\n");
    workflow
        .addTask("test", probe.createCommand("cc wrapper.c -o wrapper; " + command))
        .inputs("wrapper.c", "work", "Makefile")
        .outputs("result");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    holdPause(run, Duration.ofSeconds(7));

    assertDeadlineIsMet(run);
  }

  @Test
  @KnownIssue("pause-expires-alarm-of-vfork-parent")
  void pauseDoesNotExpireTheAlarmOfAProcessInVfork() throws InterruptedException {
    workflow.writeSource(
        "parent.c",
        """
        #include <stdlib.h>
        #include <unistd.h>

        int main(void) {
          alarm(6);
          if (vfork() == 0) {
            _exit(system(". $PROBE/library.sh; echo >>$PROBE/ready; wait_for_gate end"));
          }
          return system("printf complete >result");
        }
        """);
    workflow
        .addTask("test", probe.createCommand("cc parent.c -o parent; ./parent"))
        .inputs("parent.c")
        .outputs("result");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    holdPause(run, Duration.ofSeconds(7));

    assertDeadlineIsMet(run);
  }

  /** The task has a deadline of 6 s on {@code clockExpression}. */
  private TestWorkflow.TaskBuilder addDeadlineTask(String clockExpression) {
    return probe
        .addPythonTask(
            workflow,
            "test",
            """
            deadline = CLOCK + 6
            append_line("ready", "")
            wait_for_gate("end")
            open("result", "w").write("complete" if CLOCK < deadline else "truncated")
            """
                .replace("CLOCK", clockExpression))
        .outputs("result");
  }

  private void assertDeadlineIsMet(TestRun run) {
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("complete");
    assertThat(run.getStatus().path("extra_retries")).isEmpty();
  }

  private static void holdPause(TestRun run, Duration length) throws InterruptedException {
    run.pauseThroughApi();
    Thread.sleep(length);
    run.resumeThroughApi();
  }
}
