package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitForValue;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.api.cluster.NodeInfo;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker whose disk takes writes into the page cache, but completes no fsync. */
class StalledSyncIT {
  private static final String WORKER = "worker-3";

  @TempDir Path directory;

  @Test
  void workerIsFencedForAsLongAsItsSyncsBlock() throws IOException {
    Path stallFile = directory.resolve("stall");
    try (TestCluster cluster =
        new TestCluster("--coordinators", 1, "--workers", 3, "--slots", 1)
            .withEnvironment("LD_PRELOAD", buildLibrary())
            .withEnvironment("STALL_SYNC_FILE", stallFile)
            .withEnvironment("STALL_SYNC_PATH", "/" + WORKER + "/data")
            .start()) {
      TestWorkflow workflow = cluster.createWorkflow();
      for (int index = 0; index < 3; index++) {
        workflow.addTask("task" + index, "echo > output" + index).outputs("output" + index);
      }
      Files.createFile(stallFile);
      try {
        TestRun run = workflow.submit();
        waitForValue(
            "the worker is fenced",
            Duration.ofMinutes(4),
            Duration.ofSeconds(1),
            () -> getState(cluster),
            NodeInfo.State.FENCED::equals);
        run.waitUntilSucceeded();
        assertThat(getState(cluster)).isEqualTo(NodeInfo.State.FENCED);
      } finally {
        Files.delete(stallFile);
      }
      waitUntil("the worker is ready", () -> getState(cluster) == NodeInfo.State.READY);
    }
  }

  private Path buildLibrary() throws IOException {
    Path source = directory.resolve("stall_sync.c");
    Path library = directory.resolve("stall_sync.so");
    try (InputStream input = requireNonNull(getClass().getResourceAsStream("stall_sync.c"))) {
      Files.copy(input, source);
    }
    CommandRunner.forProgram("cc").run("-shared", "-fPIC", "-o", library, source).expectSuccess();
    return library;
  }

  private static NodeInfo.State getState(TestCluster cluster) {
    return cluster.getClient().listNodes().nodes().stream()
        .filter(node -> node.id().equals(WORKER))
        .findFirst()
        .orElseThrow()
        .state();
  }
}
