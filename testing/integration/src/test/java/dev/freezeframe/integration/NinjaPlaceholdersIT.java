package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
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
    try (TestCluster unprivileged = SharedInputsIT.startUnprivilegedCluster()) {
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

    project.buildTargets();

    for (int index = 0; index < COMMANDS.size(); index++) {
      assertThat(Files.readString(project.resolveOutput("o" + index)).equals(contents.get(index)))
          .as(COMMANDS.get(index))
          .isTrue();
    }
    assertThat(
            CommandRunner.forProgram("find")
                .run(
                    project.cluster().getDirectory(),
                    "-ignore_readdir_race",
                    "-path",
                    "*/layers/*/unused/file",
                    "-printf",
                    "%b\\n")
                .stdout()
                .lines())
        .isNotEmpty()
        .containsOnly("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ln -s /proc/self/cwd link && cat link/d/file && rm link",
        "cat //proc/self/./cwd/d/file",
        "cat /dev/fd/3/file 3< d",
        "unshare --user --map-root-user chroot / cat $$PWD/d/file"
      })
  void anAccessThatTheWorkerCannotFollowFindsTheContent(String command) throws IOException {
    String content = createDirectory(project, "d");
    project.writeManifest("build output: sh\n  c = (" + command + ") > output\n");

    project.buildTargets();

    assertThat(Files.readString(project.resolveOutput("output")).equals(content)).isTrue();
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

  /** Returns the content of its file, which no other layer has. */
  private static String createDirectory(NinjaProject project, String name) throws IOException {
    String content = UUID.randomUUID().toString().repeat(FILE_BYTES / 36);
    project.writeFile("build/" + name + "/file", content);
    project.runScript(
        """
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
