package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.files.FileMetadata;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tasks share the files of a large input, and none can tell that from a private copy. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class SharedInputsIT {
  private static final int FILE_COUNT = 100;

  /** Each leaves its result in {@code out}. {@code rename} does not fall back to a copy. */
  private static final List<String> SCRIPTS =
      List.of(
          "echo added >> tree/0/0; rm tree/0/1; rm -r tree/1; mkdir tree/1; cp -a tree out",
          "rm tree/0/1; echo new > tree/1/new; rename tree out",
          "mkdir out; rename tree/0 out/moved; rm out/moved/2; chmod 555 out/moved",
          "rename tree/private out",
          "mkdir out; cd tree/0; rename ../0 ../renamed; cat 3 > ../../out/3",
          "ln tree/0/0 link; echo changed > link; mkdir out; cp tree/0/0 out; stat -c %h tree/0/0 tree/0/1 > out/links");

  private static final String PRELUDE =
      "set -e; rename() { perl -e 'rename $ARGV[0], $ARGV[1] or die $!' \"$@\"; }; ";

  private static final String LISTING_COMMAND =
      "(cd out && find . -printf '%p %y\\n' | sort && find . -type f | sort | xargs cat)";

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void changesAndRenamesHaveTheirUsualEffect() throws IOException {
    checkScripts(cluster);
  }

  @Test
  void changesAndRenamesHaveTheirUsualEffectWithoutRoot() throws IOException {
    try (TestCluster unprivileged = startUnprivilegedCluster()) {
      checkScripts(unprivileged);
    }
  }

  static TestCluster startUnprivilegedCluster() {
    assumeTrue(System.getProperty("user.name").equals("root"), "all tests run as an ordinary user");
    assumeTrue(
        CommandRunner.forProgram("runuser")
                .run("-u", "nobody", "--", "test", "-r", CommandRunner.findRepositoryRoot())
                .exitCode()
            == 0,
        "the user nobody cannot read the checkout");
    return new TestCluster("--coordinators", 1, "--workers", 2).runAsUser("nobody").start();
  }

  @Test
  void tasksOfOneWorkerReadOneFileAndSeeNoChangeOfAnother() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = createWorkflow(cluster);
    List<String> tasks = IntStream.range(0, 4).mapToObj(index -> "task-" + index).toList();
    for (String task : tasks) {
      workflow
          .addTask(
              task,
              probe.createCommand(
                  "stat -c %i tree/0/1 >> $PROBE/inodes; echo $FREEZEFRAME_TASK >> tree/0/0; wait_for_gate read; cat tree/0/0 > $FREEZEFRAME_TASK"))
          .inputs("tree/")
          .outputs(task)
          .cpus(0.01);
    }
    TestRun run = workflow.submit();
    waitUntil("every task has started", () -> probe.readLines("inodes").size() == tasks.size());
    probe.openGate("read");

    run.waitUntilSucceeded();

    assertThat(Set.copyOf(probe.readLines("inodes"))).hasSizeLessThanOrEqualTo(2);
    Path artifacts = run.downloadArtifacts();
    assertThat(tasks)
        .allSatisfy(task -> assertThat(artifacts.resolve(task)).hasContent("0\n" + task));
  }

  @Test
  void outputsAndLaterInputsCanBeInsideASharedDirectory() throws IOException {
    TestWorkflow workflow = createWorkflow(cluster);
    workflow.addTask("producer", "echo produced > tree/0/0").outputs("tree/0/0");
    workflow
        .addTask(
            "consumer",
            "rm tree/1/50; cp tree/0/0 tree/private/copy; stat -c %a tree/private > mode")
        .inputs("tree/", "tree/0/0")
        .outputs("tree/1", "tree/0/7", "tree/private/copy", "mode");
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    Path artifacts = run.downloadArtifacts();
    assertThat(artifacts.resolve("tree/private/copy")).hasContent("produced");
    assertThat(artifacts.resolve("tree/0/7")).hasContent("7");
    assertThat(artifacts.resolve("mode")).hasContent("700");
    assertThat(LocalFiles.listChildren(artifacts.resolve("tree/1"))).hasSize(FILE_COUNT / 2 - 1);
  }

  @Test
  void aSharedFileThatTheTaskDeletesIsAMissingOutput() throws IOException {
    TestWorkflow workflow = createWorkflow(cluster);
    workflow.addTask("task", "rm tree/0/0").inputs("tree/").outputs("tree/0/0");

    assertThat(workflow.submit().waitUntilFailed().toString())
        .contains("did not create its output");
  }

  @Test
  void aDamagedLayerDoesNotReachTheNextRun() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow holders = createWorkflow(cluster);
    holders.writeSource("tree/damaged", "right");
    for (String task : List.of("first", "second")) {
      holders.addTask(task, probe.createCommand("wait_for_gate end")).inputs("tree/");
    }
    TestRun holding = holders.submit();
    probe.waitForStart("first");
    probe.waitForStart("second");
    List<String> copies =
        CommandRunner.forProgram("find")
            .run(cluster.getDirectory(), "-ignore_readdir_race", "-path", "*/layers/*/tree/damaged")
            .stdout()
            .lines()
            .toList();
    assertThat(copies).isNotEmpty();
    for (String copy : copies) {
      Files.writeString(Path.of(copy), "wrong");
    }
    TestWorkflow readers = createWorkflow(cluster);
    readers.writeSource("tree/damaged", "right");
    for (String task : List.of("first", "second")) {
      readers.addTask(task, "test $(cat tree/damaged) = right").inputs("tree/").cache();
    }

    readers.submit().waitUntilSucceeded();

    probe.openGate("end");
    holding.waitUntilSucceeded();
  }

  @Test
  void execAfterTheCommandSeesAndChangesTheSameFiles() throws IOException {
    TestWorkflow workflow = createWorkflow(cluster);
    workflow.addTask("task", "rm tree/0/1; mv tree/0 out").inputs("tree/").outputs("out");
    TestRun run = workflow.submit("--paused");
    run.runJson("break", "task", "--at", "after", "--once");
    run.resume();
    run.waitUntilFrozen();

    cluster
        .getCli()
        .run(
            "exec",
            run.id(),
            "task",
            "--",
            "sh",
            "-ec",
            "test ! -e out/1; rm out/2; mv tree/1 out/added")
        .expectSuccess();
    run.resume();

    run.waitUntilSucceeded();
    Path output = run.downloadArtifacts().resolve("out");
    assertThat(LocalFiles.listChildren(output)).hasSize(FILE_COUNT / 2 - 1);
    assertThat(output.resolve("added/50")).hasContent("50");
  }

  private static void checkScripts(TestCluster cluster) throws IOException {
    TestWorkflow workflow = createWorkflow(cluster);
    for (int index = 0; index < SCRIPTS.size(); index++) {
      String output = "out" + index;
      workflow
          .addTask("task-" + index, PRELUDE + SCRIPTS.get(index).replace("out", output))
          .inputs("tree/")
          .outputs(output);
    }
    TestRun run = workflow.submit();
    run.waitUntilSucceeded();
    Path artifacts = run.downloadArtifacts();
    CommandRunner shell = CommandRunner.forProgram("sh", "-ec");
    for (int index = 0; index < SCRIPTS.size(); index++) {
      String expected =
          shell
              .run(
                  "cd $0; (" + PRELUDE + SCRIPTS.get(index) + "); " + LISTING_COMMAND,
                  createWorkflow(cluster).getDirectory())
              .expectSuccess()
              .stdout();
      assertThat(
              shell
                  .run("cd $0; " + LISTING_COMMAND.replace("cd out", "cd out" + index), artifacts)
                  .expectSuccess()
                  .stdout())
          .as(SCRIPTS.get(index))
          .isEqualTo(expected);
    }
  }

  private static TestWorkflow createWorkflow(TestCluster cluster) throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < FILE_COUNT; index++) {
      workflow.writeSource("tree/" + 2 * index / FILE_COUNT + "/" + index, index + "\n");
    }
    Path privateDirectory =
        workflow.writeSource("tree/private/file", "private\n").resolveSibling("");
    Files.setOwner(privateDirectory, Files.getOwner(cluster.getDirectory()));
    FileMetadata.setPermissions(privateDirectory, 0700);
    return workflow;
  }
}
