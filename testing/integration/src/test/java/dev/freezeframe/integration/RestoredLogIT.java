package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A restored worker counts as a holder only if its pin has the recorded content. */
class RestoredLogIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void prefixOfALogIsReplacedWithTheCompleteLog() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.addTask(
        "test", probe.createCommand("echo first; wait_for_gate next; echo second; sleep 1000"));
    TestRun run = workflow.submit();
    waitUntil("the first line is logged", () -> readLog(run).equals("first\n"));
    String writer = run.getTask("test").path("worker").asText();
    String peer = writer.equals("worker-1") ? "worker-2" : "worker-1";
    StoredBlobs blobs = new StoredBlobs(cluster);
    Path dataDirectory = blobs.getDataDirectory(writer);
    Path backupDirectory = dataDirectory.resolveSibling("backup");
    cluster.suspendNode(writer);
    CommandRunner.forProgram("cp", "-a").run(dataDirectory, backupDirectory).expectSuccess();
    cluster.resumeNode(writer);
    probe.openGate("next");
    waitUntil("the second line is logged", () -> readLog(run).equals("first\nsecond\n"));
    run.runCommand("cancel").expectSuccess();
    waitUntil("the peer has the log", () -> hasPinnedText(blobs, peer, "first\nsecond\n"));

    cluster.terminateNode(writer);
    LocalFiles.deleteRecursively(dataDirectory);
    Files.move(backupDirectory, dataDirectory);
    cluster.start();

    waitUntil("the writer has the log", () -> hasPinnedText(blobs, writer, "first\nsecond\n"));
    // The writer serves the log only once its receipt is committed.
    waitUntil(
        "the writer serves the log alone",
        () -> {
          cluster.start().killNode(peer);
          return readLog(run).equals("first\nsecond\n");
        });
  }

  private String readLog(TestRun run) {
    return cluster.getCli().run("logs", run.id(), "test").stdout();
  }

  /** A small blob is stored in the pin log. */
  private static boolean hasPinnedText(StoredBlobs blobs, String worker, String text)
      throws IOException {
    Path pinLog = blobs.getDataDirectory(worker).resolve("blobs/pins.log");
    return Files.readString(pinLog, ISO_8859_1).contains(text);
  }
}
