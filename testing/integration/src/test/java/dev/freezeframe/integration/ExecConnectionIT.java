package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** How an {@code exec} session ends when its command, its client or its worker does. */
class ExecConnectionIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster("--workers", 2);

  private static final File ENDLESS_INPUT = new File("/dev/zero");

  private final List<Process> clients = new ArrayList<>();
  private TestRun run;

  @BeforeEach
  void startTask() {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask("link", probe.createCommand("wait_for_gate end"));
    run = workflow.submit();
    probe.waitForStart("link");
  }

  @AfterEach
  void killClients() {
    clients.forEach(Process::destroyForcibly);
  }

  @Test
  void slowReaderGetsTheWholeOutputOfACommandThatLeavesInputUnread() throws Exception {
    int expectedByteCount = 2 << 20;
    for (int session = 0; session < 3; session++) {
      Process client = startClient("head -c " + expectedByteCount + " /dev/zero; exit 3");

      assertThat(countBytesSlowly(client.getInputStream())).isEqualTo(expectedByteCount);
      assertThat(client.waitFor()).isEqualTo(3);
    }
  }

  @Test
  void disconnectionKillsACommandThatUsesNoneOfItsStreams() throws IOException {
    Path pidFile = cluster.createDirectory("exec").resolve("pid");
    Process client =
        startClient("exec >/dev/null 2>&1; sleep 2; echo $$ >" + pidFile + "; exec sleep 600");
    waitUntil("the command has started", () -> pidFile.toFile().length() > 0);
    String probe = "kill -0 " + Files.readString(pidFile).strip();
    run.runCommand("exec", "link", "--", "sh", "-c", probe).expectSuccess();

    client.destroyForcibly();

    waitUntil(
        "the command has been killed",
        () -> run.runCommand("exec", "link", "--", "sh", "-c", probe).exitCode() == 1);
  }

  @Test
  void sessionEndsIfItsWorkerStaysSilent() throws Exception {
    String worker = run.getTask("link").path("worker").asText();
    Process client = startClient("echo started; exec sleep 600");
    assertThat(client.inputReader(UTF_8).readLine()).isEqualTo("started");

    cluster.suspendNode(worker);
    try {
      waitUntil("the client has exited", () -> !client.isAlive());
    } finally {
      cluster.resumeNode(worker);
    }

    assertThat(client.exitValue()).isEqualTo(5);
  }

  private Process startClient(String script) throws IOException {
    Process client =
        cluster
            .getCli()
            .createProcessBuilder("exec", run.id(), "link", "--", "sh", "-c", script)
            .redirectInput(ENDLESS_INPUT)
            .start();
    clients.add(client);
    return client;
  }

  /** Leaves the end of the reply in the coordinator's socket when the command exits. */
  private static int countBytesSlowly(InputStream input) throws Exception {
    int byteCount = 0;
    while (true) {
      int blockByteCount = input.readNBytes(1 << 16).length;
      if (blockByteCount == 0) {
        return byteCount;
      }
      byteCount += blockByteCount;
      Thread.sleep(50);
    }
  }
}
