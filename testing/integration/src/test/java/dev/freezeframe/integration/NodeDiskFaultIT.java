package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a node confirms after a failed fsync survives the loss of its page cache. */
class NodeDiskFaultIT {
  private static final String WORKER = "worker-1";
  private static final List<String> TASKS = List.of("first", "second");

  @RegisterExtension
  final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 1);

  @TempDir Path backingDirectory;
  @TempDir Path markerDirectory;

  @Test
  void commitAfterAFailedFsyncOfTheRaftLogIsDurable() throws IOException {
    String coordinator = cluster.findLeader().id();
    try (FaultyDisk disk = moveToFaultyDisk(coordinator)) {
      ProcessHandle process = cluster.getProcess(coordinator);
      TestWorkflow workflow = cluster.createWorkflow();
      workflow.addTask("task", "true").env("PADDING", "x".repeat(100_000));
      disk.failWriteback();
      CompletableFuture<TestRun> submission = CompletableFuture.supplyAsync(workflow::submit);
      waitUntil("the replica has halted", () -> !process.isAlive());
      disk.restoreWriteback();
      cluster.start();
      TestRun run = submission.join();
      run.waitUntilSucceeded();

      restartWithoutCache(disk, coordinator);

      assertThat(run.getState()).isEqualTo("succeeded");
    }
  }

  @Test
  void taskRunsAgainAfterAFailedFsyncOfItsOutput() throws IOException {
    try (FaultyDisk disk = moveToFaultyDisk(WORKER)) {
      TaskProbe probe = cluster.createProbe();
      TestWorkflow workflow = cluster.createWorkflow();
      List<String> tasks = List.of("first", "second");
      for (String task : tasks) {
        workflow
            .addTask(
                task,
                probe.createCommand(
                    "wait_for_gate write; yes %1$s | head -c 4000000 > %1$s".formatted(task)))
            .outputs(task);
      }
      TestRun run = workflow.submit();
      tasks.forEach(probe::waitForStart);
      disk.failWriteback();
      probe.openGate("write");
      waitUntil(
          "a task has started again",
          () -> tasks.stream().anyMatch(task -> probe.listStartedAttempts(task).size() > 1));
      disk.restoreWriteback();
      run.waitUntilSucceeded();

      restartWithoutCache(disk, WORKER);

      cluster.killNode("worker-2");
      for (String task : tasks) {
        assertThat(
                run.readArtifact(task)
                    .equals((task + "\n").repeat(1_000_000).substring(0, 4_000_000)))
            .isTrue();
      }
    }
  }

  @Test
  void outputWhoseWritebackHasFailedIsNotSaved() throws IOException {
    try (FaultyDisk disk = moveToFaultyDisk(WORKER)) {
      disk.exposeUnwrittenBlocks();
      TaskProbe probe = cluster.createProbe();
      TestRun run =
          submitOnEachWorker(
              probe,
              "wait_for_gate write; yes | head -c 4000000 > %1$s; touch %2$s/%1$s; wait_for_gate end");
      disk.failWriteback();
      probe.openGate("write");
      waitUntil("the outputs are written", () -> TASKS.stream().allMatch(this::hasMarker));
      // Unlike an fsync of the output, this leaves its error unreported.
      disk.dropCachedPages();
      disk.restoreWriteback();

      probe.openGate("end");

      run.waitUntilSucceeded();
      for (String task : TASKS) {
        assertThat(run.readArtifact(task).equals("y\n".repeat(2_000_000))).as(task).isTrue();
      }
    }
  }

  /** The file is deleted before the task ends, so only its file system can report the error. */
  @ParameterizedTest
  @ValueSource(strings = {"namespaces", "none"})
  void resultOfAnIntermediateFileWhoseWritebackHasFailedIsNotSaved(String sandboxMode)
      throws IOException {
    Path configFile = cluster.getDirectory().resolve(WORKER).resolve("node.properties");
    Files.writeString(configFile, "sandbox=" + sandboxMode + "\n", StandardOpenOption.APPEND);
    try (FaultyDisk disk = moveToFaultyDisk(WORKER)) {
      disk.exposeUnwrittenBlocks();
      TaskProbe probe = cluster.createProbe();
      TestRun run =
          submitOnEachWorker(
              probe,
              "wait_for_gate write; yes | head -c 4000000 > rows; touch %2$s/%1$s;"
                  + " wait_for_gate end; tr -cd y < rows | wc -c > %1$s; rm rows");
      disk.failWriteback();
      probe.openGate("write");
      waitUntil("the files are written", () -> TASKS.stream().allMatch(this::hasMarker));
      disk.dropCachedPages();
      disk.restoreWriteback();

      probe.openGate("end");

      run.waitUntilSucceeded();
      for (String task : TASKS) {
        assertThat(run.readArtifact(task)).as(task).isEqualTo("2000000\n");
      }
    }
  }

  @Test
  void resultOfALayerWhoseWritebackHasFailedIsNotSaved() throws IOException {
    try (FaultyDisk disk = moveToFaultyDisk(WORKER)) {
      disk.exposeUnwrittenBlocks();
      NinjaProject project = new NinjaProject(cluster);
      String rows = "y\n".repeat(2_000_000);
      project.writeFile("rows", rows);
      project.writeManifest(
          """
          rule count
            command = touch %1$s/$out; until [ -e %1$s/end ]; do sleep 0.1; done; tr -cd y < $in | wc -c > $out
          build first: count ../rows
          build second: count ../rows
          """
              .formatted(markerDirectory));
      CompletableFuture<?> build = CompletableFuture.supplyAsync(project::buildTargets);
      waitUntil("the edges have started", () -> TASKS.stream().allMatch(this::hasMarker));
      Path layerFile;
      try (Stream<Path> files = Files.walk(disk.getMountPoint().resolve("layers"))) {
        layerFile = files.filter(file -> file.endsWith("rows")).findFirst().orElseThrow();
      }
      // The same content in new blocks, as if the layer had not been written back yet.
      Files.writeString(layerFile, "");
      disk.failWriteback();
      Files.writeString(layerFile, rows);
      disk.dropCachedPages();
      disk.restoreWriteback();

      Files.createFile(markerDirectory.resolve("end"));

      build.join();
      for (String task : TASKS) {
        assertThat(project.resolveOutput(task)).hasContent("2000000");
      }
    }
  }

  /** As on a Btrfs without space for metadata, a write fails although space is reported as free. */
  @Test
  void resultIsDiscardedIfTheWorkersOwnWriteHasLackedSpace() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestRun run = submitOnEachWorker(probe, "wait_for_gate write; echo > %1$s");
    Path probeFile = cluster.getDirectory().resolve(WORKER).resolve("data/write-probe");
    waitUntil(
        "the worker's probe writes to /dev/full",
        () -> CommandRunner.forProgram("ln").run("-s", "/dev/full", probeFile).exitCode() == 0);
    waitUntil(
        "the worker has noticed", () -> cluster.readNodeLog(WORKER).contains("disk space is low"));

    probe.openGate("write");

    run.waitUntilSucceeded();
    assertThat(hasSecondAttempt(run)).isTrue();
  }

  /** {@code commandFormat} gets the name of the task and its output, and the marker directory. */
  private TestRun submitOnEachWorker(TaskProbe probe, String commandFormat) {
    TestWorkflow workflow = cluster.createWorkflow();
    for (String task : TASKS) {
      workflow
          .addTask(task, probe.createCommand(commandFormat.formatted(task, markerDirectory)))
          .outputs(task);
    }
    TestRun run = workflow.submit();
    TASKS.forEach(probe::waitForStart);
    return run;
  }

  private boolean hasMarker(String task) {
    return Files.exists(markerDirectory.resolve(task));
  }

  private static boolean hasSecondAttempt(TestRun run) {
    return run.listTasks().values().stream().anyMatch(task -> task.path("attempt").asInt() > 1);
  }

  @Test
  void overlaysAreMountedAgainAfterAWritebackError() throws IOException {
    try (FaultyDisk disk = moveToFaultyDisk(WORKER)) {
      NinjaProject project = new NinjaProject(cluster);
      project.writeManifest("build a: sh\n  c = touch a\nbuild b: sh\n  c = touch b\n");
      causeWritebackError(disk);

      assertThat(project.buildTargets()).hasSize(2);

      cluster.terminateNode(WORKER);
      causeWritebackError(disk);
      cluster.start();
      assertThat(project.buildTargets("--rebuild")).hasSize(2);
    }
  }

  private void causeWritebackError(FaultyDisk disk) throws IOException {
    Path file = cluster.getDirectory().resolve(WORKER).resolve("data/unrelated");
    disk.failWriteback();
    Files.write(file, new byte[4_000_000], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    assertThatIOException().isThrownBy(() -> LocalFiles.syncFile(file));
    disk.restoreWriteback();
  }

  private FaultyDisk moveToFaultyDisk(String node) throws IOException {
    Path dataDirectory = cluster.getDirectory().resolve(node).resolve("data");
    cluster.terminateNode(node);
    Path original = Files.move(dataDirectory, dataDirectory.resolveSibling("original-data"));
    var disk = new FaultyDisk(backingDirectory, dataDirectory);
    try (Stream<Path> files = Files.walk(original)) {
      for (Path file : files.filter(file -> file.startsWith(original.resolve("raft"))).toList()) {
        Files.copy(file, dataDirectory.resolve(original.relativize(file)));
      }
    }
    cluster.start();
    return disk;
  }

  private void restartWithoutCache(FaultyDisk disk, String node) {
    cluster.terminateNode(node);
    disk.dropCachedPages();
    cluster.start();
  }
}
