package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A task gets the copy of an input that an earlier task had, and cannot tell it from a new one. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class ReusedInputsIT {
  private static final int FILE_COUNT = 100;

  /** Each of two workers writes one copy that it does not watch, and then one that it keeps. */
  private static final int WARM_UP_TASK_COUNT = 8;

  /** Records the identity of the copy, and everything about it that is kept. */
  private static final String RECORD_TREE =
      "set -e; stat -c '%i %z' tree/0/0 >> $PROBE/copies; (find tree -printf '%p %y %m %n\\n' | sort; cat tree/*/*) | cksum >> $PROBE/contents; ";

  /** Each writes to {@code OUT}. */
  private static final List<String> SCRIPTS =
      List.of(
          "mkdir tree/0/cache; echo added > tree/0/cache/file; cp tree/0/1 OUT",
          "mkdir other; ln tree/0/1 other/name; echo changed > other/name; rm -r other; cp tree/0/1 OUT",
          "python3 -c 'import mmap; f = open(\"tree/0/1\"); m = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ); open(\"tree/0/1\", \"r+b\", 0).write(b\"2\"); print(m[:1].decode())' > OUT",
          "mv tree OUT",
          "mkdir upper work merged; unshare -Urm sh -ec 'mount -t overlay -o userxattr,lowerdir=tree,upperdir=upper,workdir=work overlay merged; echo upper > merged/0/1'; cp upper/0/1 OUT");

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  @Test
  void noTaskSeesTheChangesOfAnEarlierOne() throws IOException {
    checkScripts(cluster);
  }

  @Test
  void noTaskSeesTheChangesOfAnEarlierOneWithoutRoot() throws IOException {
    try (TestCluster unprivileged = NinjaFilesIT.startUnprivilegedCluster()) {
      checkScripts(unprivileged);
    }
  }

  @Test
  void outputsAndLaterInputsCanBeInsideAReusedDirectory() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = createWorkflow(cluster);
    String previous = addReaders(workflow, probe, Collections.nCopies(WARM_UP_TASK_COUNT, ":"));
    workflow.addTask("producer", "echo produced > tree/0/new").outputs("tree/0/new");
    workflow
        .addTask("inside", "cp tree/0/new tree/1/copy")
        .inputs("tree/", "tree/0/new")
        .outputs("tree/1/copy")
        .needs(previous);
    workflow
        .addTask("through-link", "rmdir link; ln -s tree/0 link")
        .inputs("tree/")
        .outputs("link/7")
        .needs("inside");
    workflow
        .addTask("last", probe.createCommand(RECORD_TREE))
        .inputs("tree/")
        .needs("through-link");
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    Path artifacts = run.downloadArtifacts();
    assertThat(artifacts.resolve("tree/1/copy")).hasContent("produced");
    assertThat(artifacts.resolve("link/7")).hasContent("7");
    assertThat(Set.copyOf(probe.readLines("contents"))).hasSize(1);
  }

  @Test
  void execInAFailedSandboxFindsAnInputThatWasReleasedBeforeTheSave() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = createWorkflow(cluster);
    String previous = addReaders(workflow, probe, Collections.nCopies(WARM_UP_TASK_COUNT, ":"));
    workflow.addTask("task", "mkfifo fifo").inputs("tree/").outputs("fifo").needs(previous);
    TestRun run = workflow.submit();
    run.waitUntilFailed();

    assertThat(readWithExec(run)).isEqualToIgnoringNewLines("7");
  }

  @Test
  void execDuringTheSaveFindsAReleasedInput() throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = createWorkflow(cluster);
    String previous = addReaders(workflow, probe, Collections.nCopies(WARM_UP_TASK_COUNT, ":"));
    workflow
        .addTask("task", probe.createCommand("wait_for_gate end; head -c 1M /dev/urandom > output"))
        .inputs("tree/")
        .outputs("output")
        .needs(previous);
    TestRun run = workflow.submit();
    probe.waitForStart("task");
    String worker = run.getTask("task").path("worker").asText();
    String peer = worker.equals("worker-1") ? "worker-2" : "worker-1";
    Path attempts = new StoredBlobs(cluster).getDataDirectory(worker).resolve("attempts");
    cluster.suspendNode(peer);
    try {
      probe.openGate("end");
      waitUntil("the attempt has released its input", () -> hasReleasedInput(attempts));
      run.pauseThroughApi();

      assertThat(readWithExec(run)).isEqualToIgnoringNewLines("7");
    } finally {
      cluster.resumeNode(peer);
    }
    run.resumeThroughApi();
    run.waitUntilSucceeded();
  }

  private static boolean hasReleasedInput(Path attempts) {
    return CommandRunner.forProgram("find")
        .run(attempts, "-maxdepth", 3, "-path", "*/work/output")
        .stdout()
        .lines()
        .anyMatch(output -> !Files.exists(Path.of(output).resolveSibling("tree")));
  }

  private static String readWithExec(TestRun run) {
    return cluster
        .getCli()
        .run("exec", run.id(), "task", "--", "cat", "tree/0/7")
        .expectSuccess()
        .stdout();
  }

  private static void checkScripts(TestCluster cluster) throws IOException {
    TaskProbe probe = cluster.createProbe();
    TestWorkflow workflow = createWorkflow(cluster);
    List<String> scripts = new ArrayList<>(Collections.nCopies(WARM_UP_TASK_COUNT, ":"));
    SCRIPTS.forEach(script -> scripts.addAll(List.of(script, ":", ":")));
    addReaders(workflow, probe, scripts);
    TestRun run = workflow.submit();

    run.waitUntilSucceeded();

    assertThat(probe.readLines("contents")).hasSameSizeAs(scripts);
    assertThat(Set.copyOf(probe.readLines("contents"))).hasSize(1);
    assertThat(Set.copyOf(probe.readLines("copies"))).hasSizeLessThan(scripts.size());
    Path artifacts = run.downloadArtifacts();
    assertThat(artifacts.resolve("out-8")).hasContent("1");
    assertThat(artifacts.resolve("out-11")).hasContent("changed");
    assertThat(artifacts.resolve("out-14")).hasContent("2");
    assertThat(artifacts.resolve("out-17/1/99")).hasContent("99");
    assertThat(artifacts.resolve("out-20")).hasContent("upper");
  }

  /** Adds a chain of tasks that record the tree and run a script, and returns the last one. */
  private static String addReaders(TestWorkflow workflow, TaskProbe probe, List<String> scripts) {
    for (int index = 0; index < scripts.size(); index++) {
      String script = scripts.get(index);
      String output = "out-" + index;
      var task =
          workflow
              .addTask(
                  "reader-" + index,
                  probe.createCommand(RECORD_TREE + script.replace("OUT", output)))
              .inputs("tree/");
      if (script.contains("OUT")) {
        task.outputs(output);
      }
      if (index > 0) {
        task.needs("reader-" + (index - 1));
      }
    }
    return "reader-" + (scripts.size() - 1);
  }

  private static TestWorkflow createWorkflow(TestCluster cluster) throws IOException {
    TestWorkflow workflow = cluster.createWorkflow();
    for (int index = 0; index < FILE_COUNT; index++) {
      workflow.writeSource("tree/" + 2 * index / FILE_COUNT + "/" + index, index + "\n");
    }
    return workflow;
  }
}
