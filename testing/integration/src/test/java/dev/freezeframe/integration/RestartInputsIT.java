package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code restart --input} and {@code --source} in a workflow take full effect, or are refused. */
class RestartInputsIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final TestWorkflow workflow = cluster.createWorkflow();

  @Test
  void directoryHasTheRunsVersionsOfItsFilesAndChangesNoOtherTask() {
    Path replaced = workflow.writeSource("include/a.h", "a1 ");
    workflow.writeSource("include/b.h", "b1 ");
    workflow.addTask("a", "cp include/a.h a.o").inputs("include/a.h").outputs("a.o");
    workflow.addTask("b", "cp include/b.h b.o").inputs("include/b.h").outputs("b.o");
    workflow.addTask("package", "cat include/* > headers").outputs("headers");
    TestRun run = submitAndFail();
    workflow.writeSource("include/a.h", "a2 ");
    restartTask(run, "a", "--source", "include/a.h=" + replaced).expectSuccess();
    workflow.writeSource("include/b.h", "local edit ");
    workflow.writeSource("include/c.h", "c1");

    restartTask(run, "package", "--input", "include").expectSuccess();

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("headers")).isEqualTo("a2 b1 c1");
    assertThat(run.getTask("b").path("attempt").asInt()).isEqualTo(1);
  }

  @Test
  void directoryHasTheNewFilesBelowADirectoryOfTheRun() {
    workflow.writeSource("include/sub/inner/a.h", "a ");
    workflow.addTask("other", "ls include/sub > names").inputs("include/sub").outputs("names");
    workflow
        .addTask("package", "cat include/sub/inner/* include/sub/new/* > headers")
        .outputs("headers");
    TestRun run = submitAndFail();
    workflow.writeSource("include/sub/inner/a.h", "local edit ");
    workflow.writeSource("include/sub/inner/b.h", "b ");
    workflow.writeSource("include/sub/new/c.h", "c");

    restartTask(run, "package", "--input", "include").expectSuccess();

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("headers")).isEqualTo("a b c");
    assertThat(run.readArtifact("names")).isEqualTo("inner\n");
  }

  @Test
  void uploadsNewFilesLinksAndEmptyDirectories() throws IOException {
    workflow.writeSource("include/old.h", "old ");
    workflow
        .addTask("compile", "test -d vendor/empty && cat include/*.h vendor/zlib/*.h > main.o")
        .inputs("include")
        .outputs("main.o");
    workflow.addTask("other", "ls include > names").inputs("include").outputs("names");
    TestRun run = submitAndFail();
    workflow.writeSource("include/new.h", "new ");
    workflow.writeSource("vendor/zlib-1/a.h", "a ");
    workflow.writeSource("vendor/zlib-1/b.h", "b");
    Files.createSymbolicLink(workflow.getDirectory().resolve("vendor/zlib"), Path.of("zlib-1"));
    Files.createDirectory(workflow.getDirectory().resolve("vendor/empty"));

    restartTask(run, "compile", "--input", "include/new.h", "--input", "vendor/zlib-1/a.h")
        .expectSuccess();
    restartTask(run, "compile", "--input", "vendor").expectSuccess();

    run.waitUntilSucceeded();
    assertThat(run.readArtifact("main.o")).isEqualTo("new old a b");
    assertThat(run.readArtifact("names")).isEqualTo("old.h\n");
  }

  @Test
  void directoryIsOneInputHoweverManyFilesItHas() {
    workflow.addTask("bundle", "test -d modules && ls modules | wc -l > count").outputs("count");
    TestRun run = submitAndFail();
    for (int index = 0; index < 1000; index++) {
      workflow.writeSource("modules/" + index + ".js", "");
    }

    restartTask(run, "bundle", "--input", "modules").expectSuccess();

    assertThat(run.waitUntilSucceeded().path("overrides")).isEmpty();
    assertThat(run.runJson("inspect", "bundle").path("inputs")).hasSize(1);
    assertThat(run.readArtifact("count")).isEqualTo("1000\n");
  }

  @Test
  void directoryWithAnOldCopyOfAnOutputNeedsThatOutputToo() {
    workflow.writeSource("include/version.h", "old copy");
    workflow
        .addTask("generate", "printf generated > include/version.h")
        .outputs("include/version.h");
    workflow.addTask("main", "true").inputs("include", "include/version.h");
    workflow.addTask("about", "cp include/version.h about.o").outputs("about.o");
    TestRun run = submitAndFail();

    assertThat(restartTask(run, "about", "--input", "include").expectExitCode(2).stdout())
        .contains("old copy of output");

    restartTask(run, "about", "--input", "include", "--input", "include/version.h").expectSuccess();
    run.waitUntilSucceeded();
    assertThat(run.readArtifact("about.o")).isEqualTo("generated");
  }

  @Test
  void pathThatAnOutputDirectoryLacksIsRefused() {
    workflow
        .addTask("generate", "mkdir -p generated && printf 1 > generated/config.h")
        .outputs("generated");
    workflow.addTask("compile", "cp generated/config.h main.o").outputs("main.o");
    TestRun run = submitAndFail();

    restartTask(run, "compile", "--input", "generated/confgi.h").expectExitCode(2);

    restartTask(run, "compile", "--input", "generated/config.h").expectSuccess();
    run.waitUntilSucceeded();
  }

  @Test
  void sourceMustNameARegularFileByItsRealPath() throws IOException {
    Path file = workflow.writeSource("library/src/a.h", "a");
    Files.createSymbolicLink(workflow.getDirectory().resolve("library/include"), Path.of("src"));
    workflow.addTask("package", "false").inputs("library");
    TestRun run = submitAndFail();

    for (String path :
        new String[] {
          "library/include/a.h", "library/include", "library/src", "library/src/a.h/b.h"
        }) {
      restartTask(run, "package", "--source", path + "=" + file).expectExitCode(2);
    }

    assertThat(run.getStatus().path("epoch").asInt()).isEqualTo(1);
  }

  private TestRun submitAndFail() {
    TestRun run = workflow.submit("--on-failure", "continue");
    run.waitUntilFailed();
    return run;
  }

  /** Runs the command in the workflow's directory, from which it uploads new inputs. */
  private CommandResult restartTask(TestRun run, Object... arguments) {
    return cluster
        .getCli()
        .withWrapper("env", "--chdir", workflow.getDirectory())
        .run(
            Stream.concat(Stream.of("restart", "--json", run.id()), Stream.of(arguments))
                .toArray());
  }
}
