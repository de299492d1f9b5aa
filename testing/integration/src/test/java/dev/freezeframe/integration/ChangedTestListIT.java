package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restart or an edit changes the discovered tests, each runs once, as in a clean build. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class ChangedTestListIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  /** Outside the project, so it records executions instead of results. */
  private final Path executionLog = cluster.createDirectory("executions").resolve("log");

  @BeforeEach
  void writeProject() throws IOException {
    NinjaProject.assumeInstalled("cmake");
    project.writeFile("build/CTestTestfile.cmake", "include(tests.cmake OPTIONAL)\n");
    project.writeManifest("build tests.cmake: sh list.txt\n  c = cp list.txt tests.cmake\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartRunsOnlyTheCurrentTests(boolean isIncremental) throws IOException {
    project.writeFile(
        "build/list.txt",
        defineTest("kept", "")
            + defineTest("-removed", "")
            + defineTest("old.name", "")
            + defineTest("disabled", "")
            + defineTest("constrained", "")
            + defineTest("released", "RUN_SERIAL ON")
            + defineTest("serial", "RUN_SERIAL ON"));
    if (isIncremental) {
      project.buildTargets("--ctest");
    }
    TestRun run = buildAndTest(0);

    replaceList(
        run,
        defineTest("kept", "")
            + defineTest("old.name2", "")
            + defineTest("disabled", "DISABLED ON")
            + defineTest("constrained", "RUN_SERIAL ON")
            + defineTest("released", "")
            + defineTest("serial", "RUN_SERIAL ON"));

    assertThat(readExecutions())
        .containsExactlyInAnyOrder("kept", "old.name2", "constrained", "released", "serial");
  }

  @Test
  void removingAFailedTestRepairsTheRunAndAddingItAgainExecutesIt() throws IOException {
    project.writeFile("build/list.txt", defineTest("kept", "") + "add_test(changed false)\n");
    TestRun run = buildAndTest(1);

    replaceList(run, defineTest("kept", ""));
    assertThat(readExecutions()).containsExactly("kept");

    replaceList(run, defineTest("kept", "") + defineTest("changed", ""));
    assertThat(readExecutions()).containsExactlyInAnyOrder("kept", "changed");
  }

  @Test
  void incrementalBuildRunsTheNewDefinition() throws IOException {
    project.writeFile("build/list.txt", "add_test(changed true)\n");
    buildAndTest(0);

    project.writeFile("build/list.txt", "add_test(changed false)\n");

    assertThat(buildAndTest(1).getStatus().path("failures").findValuesAsText("task"))
        .containsExactly("ctest/changed");
  }

  @Test
  void anyNameIsRun() throws IOException {
    project.runScript(
        "printf 'add_test(\"first\\nsecond\" false)\\nadd_test(\"a\\377\" false)\\n' > build/list.txt");
    Files.writeString(
        project.resolveOutput("list.txt"),
        "add_test([=[ é\"\\1 ]=] false)\nadd_test(1 false)\nadd_test(1.0 true)\n",
        StandardOpenOption.APPEND);

    assertThat(buildAndTest(1).getStatus().path("failures").findValuesAsText("task"))
        .hasSize(4)
        .contains("ctest/first\\nsecond", "ctest/ é\"\\1 ", "ctest/1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "set(pattern other)\nadd_test(failing false)",
        "add_test(failing true)\nset_tests_properties(failing PROPERTIES DISABLED ON)\nadd_test(failing false)",
        "add_test(failing false)\nset_tests_properties(failing PROPERTIES LABELS DISABLED TIMEOUT 90)",
        "subdirs(nested)"
      })
  void everyTestThatCtestListsIsRun(String definitions) throws IOException {
    project.writeFile("build/nested/name", "failing");
    project.writeFile(
        "build/nested/CTestTestfile.cmake",
        "execute_process(COMMAND cat name OUTPUT_VARIABLE name)\nif(name)\nadd_test(${name} false)\nendif()");
    project.writeFile("build/list.txt", "add_test(passing true)\n" + definitions);

    assertThat(buildAndTest(1).getStatus().path("failures").findValuesAsText("task"))
        .containsExactly("ctest/failing");
  }

  @Test
  void ignoredTestIsNotRun() throws IOException {
    project.writeFile("build/CTestCustom.cmake", "set(CTEST_CUSTOM_TESTS_IGNORE ignored)");
    project.writeFile("build/list.txt", defineTest("ignored", "") + defineTest("kept", ""));

    buildAndTest(0);

    assertThat(readExecutions()).containsExactly("kept");
  }

  @Test
  void discoveredTestFollowsOneWithoutAConstraint() throws IOException {
    project.writeFile(
        "build/list.txt",
        """
        add_test(reader cat written)
        add_test(writer touch written)
        set_tests_properties(reader PROPERTIES DEPENDS writer)
        """);

    buildAndTest(0);

    assertThat(project.resolveOutput("written")).exists();
  }

  private String defineTest(String name, String properties) {
    return """
        add_test(%1$s sh -c "echo %1$s >> '%2$s'")
        set_tests_properties(%1$s PROPERTIES LABELS all %3$s)
        """
        .formatted(name, executionLog, properties);
  }

  private TestRun buildAndTest(int expectedExitCode) {
    return new TestRun(
        cluster,
        project
            .runNinja("--ctest", "-k")
            .expectExitCode(expectedExitCode)
            .parseJson()
            .path("run")
            .asText());
  }

  private void replaceList(TestRun run, String definitions) throws IOException {
    Files.deleteIfExists(executionLog);
    Path list = Files.writeString(executionLog.resolveSibling("list.txt"), definitions);
    run.runJson("restart", "tests.cmake", "--source", "list.txt=" + list);
    run.waitUntilSucceeded();
  }

  private List<String> readExecutions() throws IOException {
    return Files.readAllLines(executionLog);
  }
}
