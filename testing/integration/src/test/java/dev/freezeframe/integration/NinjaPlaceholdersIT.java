package dev.freezeframe.integration;

import static dev.freezeframe.fixture.Polling.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.freezeframe.files.Digests;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker writes a large file of a Ninja build only once a task uses it, and no task can tell. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaPlaceholdersIT {
  /** Larger than a file that an upload packs. */
  private static final int FILE_BYTES = 300_000;

  /** Each prints the undeclared file {@code $d/file}, which no other command touches. */
  private static final List<String> COMMANDS =
      List.of(
          "cat $d/file",
          "cat $d/link",
          "ln -s $PWD/$d/file $out.link && cat $out.link && rm $out.link",
          "cd $d && cat /proc/self/cwd/file",
          "chmod 600 $d/file && cat $d/file",
          ": >> $d/file && cat $d/file",
          "ln $d/file $out.link && cat $out.link && rm $out.link",
          "perl -e 'rename shift, shift or die' $d $out.moved && cat $out.moved/file",
          "tar --sparse -cf - $d/file | tar -xOf -",
          "cp $d/file $out.copy && : > $d/file && cat $out.copy && rm $out.copy",
          "$d/script",
          "$d/program $d/file");

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @Test
  void everyKindOfAccessFindsTheContentAndOtherFilesStayEmpty() throws IOException {
    checkAccesses(project);
  }

  @Test
  void everyKindOfAccessFindsTheContentWithoutRoot() throws IOException {
    try (TestCluster unprivileged = NinjaFilesIT.startUnprivilegedCluster()) {
      checkAccesses(new NinjaProject(unprivileged));
    }
  }

  private static void checkAccesses(NinjaProject project) throws IOException {
    StringBuilder manifest = new StringBuilder();
    List<String> contents = new ArrayList<>();
    for (int index = 0; index < COMMANDS.size(); index++) {
      contents.add(createDirectory(project, "d" + index));
      String command = COMMANDS.get(index).replace("$d", "d" + index).replace("$out", "o" + index);
      manifest.append(
          "build o%d: sh\n  c = (%s) > o%1$d\n".formatted(index, command.replace("$", "$$")));
    }
    createDirectory(project, "unused");
    project.writeManifest(manifest.toString());
    project.runScript("chown -hR --reference " + project.cluster().getDirectory() + " .");

    TestRun run = runBuild(project);

    assertThat(run.listTasks().values())
        .allSatisfy(task -> assertThat(task.path("attempt").asInt()).as("%s", task).isEqualTo(1));
    for (int index = 0; index < COMMANDS.size(); index++) {
      assertThat(Files.readString(project.resolveOutput("o" + index)).equals(contents.get(index)))
          .as(COMMANDS.get(index))
          .isTrue();
    }
    assertThat(listBlockCounts(project, "unused/file")).isNotEmpty().containsOnly("0");
  }

  /** Returns the allocated size of {@code path} in each layer that has it. */
  private static List<String> listBlockCounts(NinjaProject project, String path) {
    return CommandRunner.forProgram("find")
        .run(
            project.cluster().getDirectory(),
            "-ignore_readdir_race",
            "-path",
            "*/layers/*/" + path,
            "-printf",
            "%b\\n")
        .stdout()
        .lines()
        .toList();
  }

  /** The worker's lookup of each path fails, so the first attempt reads zeros. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ln -s /proc/self/cwd link && cat link/d/file && rm link",
        "cat HOST_LINK/d/file",
        "grep -q - //proc/self/./cwd/d/file && cat d/file",
        "chmod 600 HOST_LINK/d/file && cat d/file"
      })
  void aTaskThatHasReadAPlaceholderRunsAgain(String command, @TempDir Path hostDirectory)
      throws IOException {
    Path link = Files.createSymbolicLink(hostDirectory.resolve("link"), Path.of("/proc/self/cwd"));
    String content = createDirectory(project, "d");
    project.writeManifest(
        "build output: sh\n  c = (%s) > output\n"
            .formatted(command.replace("HOST_LINK", link.toString())));

    TestRun run = runBuild(project);

    assertThat(Files.readString(project.resolveOutput("output")).equals(content)).isTrue();
    assertThat(run.getTask("output").path("attempt").asInt()).isEqualTo(2);
  }

  @Test
  void anUnobservableCallFillsEveryFile() throws IOException {
    String content = createDirectory(project, "d");
    project.writeManifest(
        "build output: sh\n  c = unshare --user --map-root-user chroot / cat $$PWD/d/file > output\n");

    TestRun run = runBuild(project);

    assertThat(Files.readString(project.resolveOutput("output")).equals(content)).isTrue();
    assertThat(run.getTask("output").path("attempt").asInt()).isEqualTo(1);
  }

  /** The layer of the second build is a change above that of the first. */
  @Test
  void aFileThatOnlyAnEarlierBuildHadIsNeverFetched() throws IOException {
    String content = createDirectory(project, "d");
    createDirectory(project, "removed");
    for (int index = 0; index < 100; index++) {
      project.writeFile("build/small/" + index, "content");
    }
    project.writeManifest("build output: sh\n  c = touch output\n");
    runBuild(project);
    project.runScript("rm build/removed/file");
    project.writeManifest(
        "build output: sh\n  c = unshare --user --map-root-user chroot / cat $$PWD/d/file > output\n");

    runBuild(project);

    assertThat(Files.readString(project.resolveOutput("output")).equals(content)).isTrue();
    assertThat(listBlockCounts(project, "removed/file")).isNotEmpty().containsOnly("0");
  }

  @Test
  void aTaskThatWaitsForAFileFreezes() throws IOException {
    try (TestCluster three =
        new TestCluster("--coordinators", 1, "--workers", 3, "--slots", 1).start()) {
      var build = new NinjaProject(three);
      TaskProbe probe = three.createProbe();
      String directory = UUID.randomUUID().toString();
      String path = directory + "/file";
      String content = createDirectory(build, directory);
      List<String> tasks = List.of("first", "second", "third");
      // The replica of an output with the same content could give the third worker the file.
      String command =
          probe.createCommand(
              "wait_for_gate $FREEZEFRAME_TASK; timeout 600 cat "
                  + path
                  + " | cksum > $FREEZEFRAME_TASK");
      build.writeFile("build/command", command);
      build.writeManifest(
          tasks.stream().map("build %s: sh\n  c = . ./command\n"::formatted).collect(joining()));
      TestRun run = build.submitPaused();
      run.resume();
      tasks.forEach(probe::waitForStart);
      var blobs = new StoredBlobs(three);
      List<Path> copies =
          blobs.listFiles(Digests.toHex(Digests.computeDigest(ByteString.copyFromUtf8(content))));
      List<String> holders = new ArrayList<>();
      String reader = "";
      for (String task : tasks) {
        String worker = run.getTask(task).path("worker").asText();
        if (copies.stream().anyMatch(copy -> copy.startsWith(blobs.getDataDirectory(worker)))) {
          holders.add(worker);
          probe.openGate(task);
          run.waitForTaskState(task, "succeeded");
        } else {
          reader = task;
        }
      }
      assertThat(holders).hasSize(2);
      holders.forEach(three::suspendNode);
      probe.openGate(reader);
      waitUntil("cat waits for the file", () -> isWaiting("cat " + path, "seccomp"));
      waitUntil(
          "the rest of the task is stopped",
          () -> isWaiting("timeout 600 cat " + path, "ptrace_stop"));

      try {
        run.pauseThroughApi();
        run.waitUntilFrozen();
      } finally {
        holders.forEach(three::resumeNode);
      }

      run.resumeThroughApi();
      run.waitUntilSucceeded();
    }
  }

  @Test
  void execInAFailedTaskFindsTheContent() throws IOException {
    String content = createDirectory(project, "d");
    project.writeManifest("build output: sh\n  c = false\n");
    TestRun run = project.submitPaused();
    run.resume();
    run.waitUntilFailed();

    CommandResult exec =
        cluster.getCli().run("exec", run.id(), "output", "--", "tail", "-c", 36, "d/file");

    assertThat(exec.expectSuccess().stdout()).isEqualTo(content.substring(content.length() - 36));
  }

  /** gdb would print the source line at which it finds the process. */
  @Test
  void aBacktraceReadsNoLargeSourceFile() throws IOException {
    TaskProbe probe = cluster.createProbe();
    String marker = UUID.randomUUID().toString();
    project.writeFile(
        "build/spin.c",
        """
        #include <signal.h>
        #include <stdio.h>
        static volatile sig_atomic_t has_ended;
        static void record_end(int signal_number) { has_ended = 1; }
        int main(int count, char **arguments) {
          signal(SIGTERM, record_end);
          fclose(fopen(arguments[1], "w"));
          while (!has_ended) {}
        }
        // %s
        """
            .formatted(marker.repeat(FILE_BYTES / marker.length())));
    project.runScript("cd build; cc -g -o spin spin.c; truncate --size 32M padding");
    project.writeFile(
        "build/command",
        probe.createCommand(
            "./spin /tmp/ready & until [ -e /tmp/ready ]; do sleep 0.05; done;"
                + " write_heartbeats_until end; kill $!; wait; touch output"));
    project.writeManifest("build output: sh\n  c = . ./command\n");
    TestRun run = project.submitPaused();
    run.resumeThroughApi();
    probe.waitForHeartbeats("output");
    run.pauseThroughApi();

    assertThat(run.runJson("backtrace", "output").toString()).contains("spin.c:");

    run.resumeThroughApi();
    probe.openGate("end");
    run.waitUntilSucceeded();
    assertThat(probe.listStartedAttempts("output")).containsExactly(1);
  }

  @Test
  void aBackupOfTheWorkerDiscardsNoAttemptWithSmallLayers() throws IOException {
    checkBackup("rm build/padding");
  }

  @Test
  @KnownIssue("backup-discards-attempts")
  void aBackupOfTheWorkerDiscardsNoAttemptWithPlaceholders() throws IOException {
    checkBackup("true");
  }

  private void checkBackup(String preparationScript) throws IOException {
    TaskProbe probe = cluster.createProbe();
    String directory = UUID.randomUUID().toString();
    createDirectory(project, directory);
    project.runScript(preparationScript);
    project.writeFile("build/command", probe.createCommand("wait_for_gate end; touch output"));
    project.writeManifest("build output: sh\n  c = . ./command\n");
    TestRun run = project.submitPaused();
    run.resumeThroughApi();
    probe.waitForStart("output");

    CommandResult backup =
        CommandRunner.forProgram("find")
            .run(
                cluster.getDirectory(),
                "-ignore_readdir_race",
                "-path",
                "*/layers/*/" + directory + "/file",
                "-exec",
                "cksum",
                "{}",
                "+");
    probe.openGate("end");
    run.waitUntilSucceeded();

    assertThat(backup.stdout()).contains(directory);
    assertThat(probe.listStartedAttempts("output")).containsExactly(1);
  }

  private static boolean isWaiting(String commandLine, String kernelFunction) {
    return CommandRunner.forProgram("ps")
        .run("-e", "-ww", "-o", "wchan:40,args")
        .stdout()
        .lines()
        .anyMatch(line -> line.contains(kernelFunction) && line.endsWith(" " + commandLine));
  }

  private static TestRun runBuild(NinjaProject project) {
    return new TestRun(
        project.cluster(), project.runNinja().expectSuccess().parseJson().path("run").asText());
  }

  /**
   * Returns the content of its file, which no other layer has. The padding makes the layer large
   * enough for placeholders.
   */
  private static String createDirectory(NinjaProject project, String name) throws IOException {
    String content = UUID.randomUUID().toString().repeat(FILE_BYTES / 36);
    project.writeFile("build/" + name + "/file", content);
    project.runScript(
        """
        truncate --size 32M build/padding
        cd build/%1$s; ln -s file link
        cat /bin/cat file > program
        (echo '#!%1$s/interpreter'; echo 'exec cat %1$s/file'; cat file) > script
        cat /bin/sh file > interpreter
        chmod +x program script interpreter
        """
            .formatted(name));
    return content;
  }
}
