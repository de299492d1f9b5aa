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

/** A pause neither reruns a task for its blocked threads nor fails their calls. */
class ThreadedTaskIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  private final TaskProbe probe = cluster.createProbe();
  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  @KnownIssue("pause-reruns-reader-of-duplicated-descriptor")
  void readerOfADuplicatedSocketIsNotRerun() throws InterruptedException {
    assertSuccessAfterPause(
        """
        import os, socket, threading, time
        pair = socket.socketpair()
        os.dup(pair[0].fileno())
        reader = threading.Thread(target=os.read, args=(pair[0].fileno(), 8), daemon=True)
        reader.start()
        while not open(f"/proc/self/task/{reader.native_id}/syscall").read().startswith("0 "):
            time.sleep(0.01)
        append_line("ready", "")
        wait_for_gate("end")
        open("result", "w").write("0")
        """);
  }

  /**
   * The kernel queues an ignored signal for a traced thread, and wakes another one for it. The
   * signals are sent without a break, so that one of the trapped calls meets one.
   */
  @Test
  @KnownIssue("running-thread-notices-traced-thread")
  void ignoredSigchldFailsNoWaitAfterAResume() throws InterruptedException {
    assertSuccessAfterPause(
        """
        import ctypes, os, select, subprocess, threading
        failures, epoll = [], select.epoll()
        def wait_for_events():
            events = ctypes.create_string_buffer(16)
            while True: failures.append(ctypes.CDLL(None).epoll_wait(epoll.fileno(), events, 1, -1))
        threading.Thread(target=wait_for_events, daemon=True).start()
        append_line("ready", "")
        wait_for_gate("end")
        sender = subprocess.Popen(["sh", "-c", "while kill -CHLD $PPID; do echo >sent; done"])
        while not os.path.exists("sent"): pass
        for _ in range(100000):
            if failures: break
            os.stat(".")
        sender.kill()
        open("result", "w").write(str(len(failures)))
        """);
  }

  /** {@code script} writes the number of its failed calls to {@code result}. */
  private void assertSuccessAfterPause(String script) throws InterruptedException {
    probe.addPythonTask(workflow, "test", script).outputs("result");
    TestRun run = workflow.submit();
    probe.waitForLines("ready", 1);

    run.pauseThroughApi();
    Thread.sleep(Duration.ofMillis(300));
    run.resumeThroughApi();

    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("result")).isEqualTo("0");
    assertThat(run.getStatus().path("extra_retries")).isEmpty();
  }
}
