package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.fixture.TestWorkflow;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code reproduce} on a real cluster. */
class ReproduceIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final Path directory = cluster.createDirectory("reproduction").resolve("it's here");

  @Test
  void workflowTaskRunsOnItsOwnInputsWithItsOwnEnvironment() throws Exception {
    TestWorkflow workflow = cluster.createWorkflow();
    workflow.writeSource("src/a", "source ");
    workflow.addTask("make", "mkdir made; printf 'made ' > made/x; touch made/y").outputs("made");
    workflow
        .addTask("use", "cat src/a made/x > out/r; printf %s \"$V${HOME-}\" >> out/r; exit 7")
        .inputs("src", "made/x")
        .outputs("out/r")
        .env("V", "it's $V\n");
    workflow.addTask("last", "true").needs("use");
    TestRun run = workflow.submit();
    run.waitUntilFailed();

    assertThat(
            run.runCommand("reproduce", "last", "--directory", directory)
                .expectExitCode(2)
                .stderr())
        .contains("task \"use\" has not succeeded");
    assertThat(directory).doesNotExist();
    run.runJson("reproduce", "use", "--directory", directory);

    runScript().expectExitCode(7);
    assertThat(Files.readString(directory.resolve("files/out/r")))
        .isEqualTo("source made it's $V\n");
    assertThat(directory.resolve("files/made/y")).doesNotExist();
    assertThat(runScript("--test").expectExitCode(125).stderr()).contains("not a single test");
    assertThat(
            run.runCommand("reproduce", "use", "--directory", directory).expectExitCode(2).stderr())
        .contains("not an empty directory");
  }

  @Test
  @EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
  void testOfCtestRunsAtItsOriginalPathsWithItsOwnSettings() throws Exception {
    NinjaProject.assumeInstalled("cmake", "ninja");
    NinjaProject project = new NinjaProject(cluster);
    project.writeFile("source/data/value", "submitted");
    project.writeFile(
        "source/main.c",
        """
        #include <stdlib.h>
        int main(int count, char **arguments) { system(arguments[1]); return 3; }
        """);
    project.writeFile(
        "source/CMakeLists.txt",
        """
        cmake_minimum_required(VERSION 3.16)
        project(example C)
        enable_testing()
        add_executable(app main.c)
        add_test(NAME one COMMAND app "cat value && printenv MODE"
                 WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}/data)
        set_tests_properties(one PROPERTIES ENVIRONMENT "MODE=a b")
        """);
    project.runScript("cmake -G Ninja -S source -B build");
    String baseRun = project.runNinja("--test").expectExitCode(1).parseJson().path("run").asText();
    String run = project.runNinja("--test").expectExitCode(1).parseJson().path("run").asText();
    assertThat(
            cluster
                .getCli()
                .run("exec", run, "ctest/one", "--test", "--", "nice")
                .expectExitCode(3)
                .stdout())
        .isEqualTo("submitteda b\n");
    assertThat(cluster.getCli().run("diff", run, "ctest/one", "--base-run", baseRun).stdout())
        .containsPattern("No difference: .*declared inputs")
        .contains("Only declared inputs were compared");
    project.writeFile("source/data/value", "edited");
    Files.delete(project.resolveOutput("app"));

    cluster
        .getCli()
        .runWithInput("task ctest/one\nreproduce \"" + directory + "\"\n", "debug", run);

    assertThat(runScript().expectExitCode(8).stdout()).contains("submitteda b");
    assertThat(runScript("--test", "nice").expectExitCode(3).stdout()).isEqualTo("submitteda b\n");
    runScript("touch", "created").expectSuccess();
    assertThat(project.resolveOutput("created")).doesNotExist();
  }

  private CommandResult runScript(Object... arguments) {
    return CommandRunner.forProgram(directory.resolve("run.sh")).run(arguments);
  }
}
