package dev.freezeframe.integration;

import static dev.freezeframe.fixture.JsonRows.formatRow;
import static dev.freezeframe.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.api.task.TaskExplanation;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs reuse the pure results of other runs, and no others. */
class ActionCacheIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 4);

  private static final List<String> PROGRAM_TASKS = List.of("main.o", "value.o", "value.a", "app");

  private final NinjaProject project = new NinjaProject(cluster);
  private final TaskProbe probe = cluster.createProbe();
  private final Path compiler = cluster.createDirectory("toolchain").resolve("cc");

  @BeforeEach
  void writeProject() throws IOException {
    assumeTrue(NinjaProject.areNamespacesPermitted(), "observation needs namespaces");
    writeScript(compiler, "exec cc -DFACTOR=1 \"$@\"");
    project.writeFile("value.h", "#define VALUE 1\n");
    project.writeFile(
        "value.c",
        """
        #include "value.h"
        #warning replayed
        char padding[1 << 20] = {1};
        int get_value(void) { return VALUE * FACTOR; }
        """
            + defineOrigin("value_origin"));
    project.writeFile(
        "main.c",
        """
        #include <stdio.h>
        int get_value(void);
        int main(void) { printf("%d", get_value()); }
        """
            + defineOrigin("main_origin"));
    project.writeManifest(
        """
        build main.o: cc ../main.c
        build value.o: sh ../value.c
          c = %s -c ../value.c -o value.o
        build value.a: sh value.o
          c = rm -f value.a && ar rcsD value.a value.o
        build app: link main.o value.a
        """
            .formatted(compiler));
  }

  @Test
  void cleanBuildTakesOutputsAndWarningsFromAnEarlierRun() throws IOException {
    TestRun first = buildFromScratch();
    deleteOutputs();
    var startTime = Files.getLastModifiedTime(project.writeFile("value.h", "#define VALUE 1\n"));

    CommandResult result = project.runNinja();

    TestRun second = getRun(result);
    assertThat(listCachedTasks(first)).isEmpty();
    assertThat(listCachedTasks(second)).containsExactlyInAnyOrderElementsOf(PROGRAM_TASKS);
    assertThat(explainTask(second, "app")).contains("run " + first.id());
    assertThat(result.stderr()).contains("#warning replayed");
    assertThat(project.runProgram("app")).isEqualTo("1");
    assertThat(Files.getLastModifiedTime(project.resolveOutput("value.o")))
        .isGreaterThan(startTime)
        .isLessThan(Files.getLastModifiedTime(project.resolveOutput("app")));
    assertThat(project.buildTargets()).isEmpty();
    assertThat(listCachedTasks(buildFromScratch("--no-cache"))).isEmpty();
    assertThat(listCachedTasks(buildFromScratch("--rebuild"))).isEmpty();
  }

  @Test
  void changedHeaderOrCompilerMissesAndARevertHits() throws IOException {
    TestRun first = buildFromScratch();

    Path header = project.writeFile("value.h", "#define VALUE 2\n");
    TestRun changed = buildFromScratch();
    assertThat(listCachedTasks(changed)).containsExactly("main.o");
    assertThat(explainTask(changed, "value.o"))
        .isEqualTo("executed " + header + " has changed since run " + first.id());
    assertThat(project.runProgram("app")).isEqualTo("2");

    project.writeFile("value.h", "#define VALUE 1\n");
    assertThat(listCachedTasks(getRun(project.runNinja()))).contains("value.o", "value.a", "app");
    assertThat(project.runProgram("app")).isEqualTo("1");

    writeScript(compiler, "exec cc -DFACTOR=3 \"$@\"");
    assertThat(explainTask(buildFromScratch(), "value.o"))
        .startsWith("executed " + compiler + " has changed on worker");
    assertThat(project.runProgram("app")).isEqualTo("3");
  }

  @Test
  void edgesThatUseTheClockExecute() throws IOException {
    project.writeFile(
        "pasted.c", "#define JOIN(a, b) a##b\nconst char *time = JOIN(__TI, ME__);\n");
    project.writeFile("key.c", "#if __has_include(\"/dev/urandom\")\n#endif\n");
    writeScript(compiler, "exec cc -DNOW=$(date +%s) \"$@\"");
    Path randomCompiler = compiler.resolveSibling("gcc");
    writeScript(randomCompiler, "exec cc -DSEED=$$ \"$@\"");
    project.writeManifest(
        """
        build main.o: cc ../main.c
        build pasted.o: cc ../pasted.c
        build key.o: cc ../key.c
        build dated.o: sh ../main.c
          c = %s -c ../main.c -o dated.o
        build random.o: sh ../main.c
          c = %s -c ../main.c -o random.o
        build dated.a: sh main.o
          c = rm -f dated.a && ar rcsU dated.a main.o
        build copy: sh main.o
          c = cp main.o copy
        """
            .formatted(compiler, randomCompiler));
    buildFromScratch();

    TestRun second = buildFromScratch();

    assertThat(listCachedTasks(second)).containsExactly("main.o");
    assertThat(explainTask(second, "pasted.o")).endsWith("it formatted a date or time");
    assertThat(explainTask(second, "key.o")).endsWith("it read /dev/urandom");
    assertThat(explainTask(second, "dated.a")).endsWith("dated.a contains a timestamp");
  }

  @Test
  void commandThatTheObservationInterruptsRunsAgainWithoutIt() throws IOException {
    project.writeFile(
        "timer.c",
        """
        #include <signal.h>
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        static void ignore_signal(int number) {}
        int main(void) {
          sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL);
          ualarm(200, 200);
          int count = 0;
          while (count < 100000 && syscall(SYS_faccessat, 0, "/", F_OK) == 0) count++;
          ualarm(0, 0);
          printf("%d", count);
        }
        """);
    project.writeManifest(
        """
        build count: sh ../timer.c
          c = cc ../timer.c -o timer && ./timer > count
        """);

    TestRun run = buildFromScratch();

    assertThat(project.resolveOutput("count")).hasContent("100000");
    assertThat(explainTask(run, "count")).contains("may have failed a system call");
    assertThat(cluster.getCli().run("status", run.id()).expectSuccess().stdout())
        .contains("may have failed a system call")
        .doesNotContain("pause");
  }

  @Test
  void signalFromOutsideTheTaskFailsNoObservedCall() throws IOException {
    project.writeFile(
        "signaled.c",
        """
        #include <signal.h>
        #include <stdio.h>
        #include <sys/prctl.h>
        #include <unistd.h>
        static volatile sig_atomic_t signal_count;
        static void count_signal(int number) { signal_count++; }
        int main(void) {
          sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_signal}, NULL);
          prctl(PR_SET_NAME, "awaits-signal");
          int failure_count = 0;
          while (signal_count < 100) failure_count += access("/", F_OK) != 0;
          printf("%d", failure_count);
        }
        """);
    project.writeManifest(
        """
        build failures: sh ../signaled.c
          c = cc ../signaled.c -o signaled && ./signaled > failures
        """);

    CompletableFuture<?> build = CompletableFuture.supplyAsync(project::buildTargets);
    waitUntil(
        "the build has ended",
        () -> {
          Object[] pids =
              Stream.of("worker-1", "worker-2")
                  .flatMap(worker -> cluster.getProcess(worker).descendants())
                  .map(ProcessHandle::pid)
                  .toArray();
          CommandRunner.forProgram(
                  "sh",
                  "-c",
                  """
                  for pid; do
                    grep -qx awaits-signal /proc/$pid/comm && while kill -USR1 $pid; do sleep 0.01; done
                  done
                  """,
                  "sh")
              .run(pids);
          return build.isDone();
        });

    build.join();
    assertThat(project.resolveOutput("failures")).hasContent("0");
  }

  @Test
  void hitOutlivesItsSourceRunAndCorruptCopiesAreRecomputed() throws Exception {
    TestRun first = buildFromScratch();
    buildFromScratch();
    first.runJson("delete");
    assertThat(listCachedTasks(buildFromScratch())).hasSameSizeAs(PROGRAM_TASKS);

    byte[] hash =
        MessageDigest.getInstance("SHA-256")
            .digest(Files.readAllBytes(project.resolveOutput("app")));
    for (Path copy : new StoredBlobs(cluster).listFiles(HexFormat.of().formatHex(hash))) {
      StoredBlobs.corruptFile(copy);
    }

    assertThat(explainTask(buildFromScratch(), "app")).startsWith("executed").contains("corrupt");
    assertThat(project.runProgram("app")).isEqualTo("1");
  }

  @Test
  void newLeaderContinuesACachedBuildAndABreakpointMakesItsTaskExecute() throws IOException {
    buildFromScratch();
    deleteOutputs();
    TestRun run = project.runUntilTask("value.a");

    cluster.killNode(cluster.findLeader().id());
    project.resumeAndAttach(run);

    assertThat(listCachedTasks(run)).containsExactlyInAnyOrder("main.o", "value.o", "app");
    assertThat(project.runProgram("app")).isEqualTo("1");
    cluster.start();
  }

  @Test
  void workflowTaskOptsInAndHitsFromAnotherDirectory() throws IOException {
    writeScript(compiler, "cat input");
    runWorkflow("1");

    TestRun second = runWorkflow("1");
    assertThat(listCachedTasks(second)).containsExactly("cached");
    assertThat(second.readArtifact("cached")).isEqualTo("1");
    assertThat(listCachedTasks(runWorkflow("1", "--no-cache"))).isEmpty();
    assertThat(runWorkflow("2").readArtifact("cached")).isEqualTo("2");
    writeScript(compiler, "cat input input");
    assertThat(runWorkflow("1").readArtifact("cached")).isEqualTo("11");
    assertThat(probe.listStartedAttempts("plain")).hasSize(5);
  }

  private TestRun runWorkflow(String input, Object... options) {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("input", input);
    workflow.addTask("cached", compiler + " > cached").inputs("input").outputs("cached").cache();
    workflow.addTask("plain", probe.createCommand("true"));
    workflow.addTask("ordered", "true").needs("plain").cache();
    TestRun run = workflow.submit(options);
    run.waitUntilSucceeded();
    return run;
  }

  private TestRun buildFromScratch(Object... options) throws IOException {
    deleteOutputs();
    return getRun(project.runNinja(options));
  }

  private void deleteOutputs() throws IOException {
    try (var outputs =
        Files.newDirectoryStream(project.getBuildDirectory(), "{*.o,*.a,app,copy}")) {
      for (Path output : outputs) {
        Files.delete(output);
      }
    }
  }

  private static TestRun getRun(CommandResult build) {
    return new TestRun(cluster, build.expectSuccess().parseJson().path("run").asText());
  }

  private static String explainTask(TestRun run, String task) {
    return formatRow(run.runJson("explain", task), "decision", "reason");
  }

  private static List<String> listCachedTasks(TestRun run) {
    return run.listTasks().keySet().stream()
        .filter(
            task ->
                cluster.getClient().explainTask(run.id(), task).decision()
                    == TaskExplanation.Decision.CACHED)
        .toList();
  }

  private static void writeScript(Path file, String command) throws IOException {
    Files.writeString(file, "#!/bin/sh\n" + command + "\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  /** Keeps the projects of the tests, which use one cluster, from sharing results. */
  private String defineOrigin(String variable) {
    return "const char *%s = \"%s\";\n".formatted(variable, project.directory());
  }
}
