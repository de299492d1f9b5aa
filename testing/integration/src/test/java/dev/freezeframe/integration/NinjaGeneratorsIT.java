package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds that CMake and Meson have generated, compared with {@code ninja}. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaGeneratorsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String CMAKE_LISTS =
      """
      cmake_minimum_required(VERSION 3.16)
      project(answer C)
      add_custom_command(OUTPUT answer.h COMMAND sh generate.sh ${CMAKE_BINARY_DIR}/answer.h
                         WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
      file(GLOB sources CONFIGURE_DEPENDS lib*.c)
      add_library(answer SHARED ${sources} answer.h)
      target_include_directories(answer PRIVATE ${CMAKE_BINARY_DIR})
      set_target_properties(answer PROPERTIES VERSION 1.2.3 SOVERSION 1)
      add_executable(app main.c)
      target_link_libraries(app answer)
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void writeSources() throws IOException {
    NinjaProject.assumeInstalled("cmake", "meson", "ninja");
    project.writeFile("my source/generate.sh", "echo '#define ANSWER 42' > \"$1\"");
    project.writeFile(
        "my source/library.c", "#include \"answer.h\"\nint get_answer(void) { return ANSWER; }");
    project.writeFile(
        "my source/main.c",
        "#include <stdio.h>\nint get_answer(void); int main() { printf(\"%d\", get_answer()); }");
  }

  @Test
  void cmakeBuildIsIdenticalDespiteARestartAndAKilledWorker() throws IOException {
    configureWithCmake(CMAKE_LISTS);
    String expected = buildLocallyAndRestore();

    TestRun run = project.runUntilTask("app");
    cluster.killNode(run.getTask("app").path("worker").asText());
    cluster.start();
    run.restartThroughApi("answer.h");
    project.resumeAndAttach(run);

    assertThat(listChecksums()).isEqualTo(expected);
    assertThat(project.runProgram("app")).isEqualTo("42");
    assertThat(project.buildTargets()).isEmpty();

    project.writeFile(
        "my source/CMakeLists.txt", CMAKE_LISTS + "target_compile_definitions(app PRIVATE X)");
    assertThat(project.buildTargets()).containsExactly("CMakeFiles/app.dir/main.c.o");
    project.writeFile("my source/library2.c", "int added;");
    assertThat(project.buildTargets()).contains("CMakeFiles/answer.dir/library2.c.o");
  }

  @Test
  void restartWithAnEditedCmakeListsContinuesWithTheNewManifest() throws Exception {
    // The fix is older than the manifest, so only its content shows that it has changed.
    String target =
        "add_custom_command(OUTPUT NAME COMMAND touch NAME)\nadd_custom_target(extra ALL DEPENDS NAME)";
    Path fix = project.writeFile("fix.txt", CMAKE_LISTS + target.replace("NAME", "added"));
    configureWithCmake(
        CMAKE_LISTS.replace("target_link_libraries", "add_dependencies")
            + target.replace("NAME", "dropped"));
    Path lists = project.directory().resolve("my source/CMakeLists.txt");
    CompletableFuture<Set<String>> build =
        CompletableFuture.supplyAsync(() -> project.buildTargets("--paused", "--no-cache"));
    TestRun run = project.waitForFrozenRun();
    run.runJson("break", "app");
    run.resumeThroughApi();
    run.waitUntilFrozen();

    CommandResult refusal = run.runCommand("restart", "app", "--source", lists + "=" + fix);
    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.stdout() + refusal.stderr()).contains("edit the file itself");

    Files.move(fix, lists, StandardCopyOption.REPLACE_EXISTING);
    JsonNode reply = run.runJson("restart", "app", "--source", lists + "=" + lists);
    assertThat(reply.at("/restart/regenerates_manifest").asBoolean()).isTrue();
    await().atMost(TIMEOUT).until(() -> run.listTasks().containsKey("added"));
    run.waitUntilFrozen();
    run.resumeThroughApi();
    assertThat(run.waitUntilFrozen().path("breakpoint_hits")).isNotEmpty();
    run.resumeThroughApi();

    assertThat(build.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .contains("app", "added")
        .doesNotContain("dropped");
    assertThat(run.getState()).isEqualTo("succeeded");
    for (String task : List.of("answer.h", "CMakeFiles/answer.dir/library.c.o")) {
      assertThat(run.runJson("explain", task).path("decision").asText())
          .as(task)
          .isEqualTo("restored");
    }
    assertThat(project.resolveOutput("dropped")).doesNotExist();
    assertThat(project.buildTargets()).isEmpty();
    assertThat(project.runProgram("app")).isEqualTo("42");
    String checksums = listChecksums();
    project.runScript("ninja -C build -t clean && ninja -C build");
    assertThat(listChecksums()).isEqualTo(checksums);
  }

  @Test
  void restartWithAnEditedCmakeListsIsRefusedWithoutAWaitingClient() throws IOException {
    configureWithCmake(CMAKE_LISTS);
    TestRun run = project.submitPaused();
    Path lists = project.writeFile("my source/CMakeLists.txt", CMAKE_LISTS + "# edited");

    CommandResult refusal = run.runCommand("restart", "app", "--source", lists + "=" + lists);

    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.stdout() + refusal.stderr()).contains("no client waits");
    cluster.getClient().cancelRun(run.id());
  }

  @Test
  void mesonTestsRunAsTasks() throws IOException {
    String definition =
        """
        project('answer', 'c')
        test('first', executable('first', 'test.c', build_by_default: false))
        test('not parallel', find_program('true'), is_parallel: false)
        """;
    project.writeFile("my source/test.c", "int main() { return 0; }");
    project.writeFile("my source/meson.build", definition);
    project.runScript("meson setup build 'my source'");

    assertThat(project.buildTargets("--test"))
        .contains("meson test/first", "meson test/not parallel");

    project.writeFile("my source/meson.build", definition + "test('added', find_program('false'))");
    assertThat(project.buildTargets("--test-regex", "^first")).containsExactly("meson test/first");
    assertThat(project.runNinja("--test").parseJson().at("/failures/0/task").asText())
        .isEqualTo("meson test/added");
  }

  @Test
  void mesonBuildIsIdentical() throws IOException {
    project.writeFile(
        "my source/meson.build",
        """
        project('answer', 'c')
        header = custom_target(output: 'answer.h', command: ['sh', files('generate.sh'), '@OUTPUT@'])
        inner = static_library('inner', 'library.c', header)
        answer = shared_library('answer', link_whole: inner, version: '1.2.3')
        executable('app', 'main.c', link_with: answer)
        """);
    project.runScript("meson setup build 'my source'");
    String expected = buildLocallyAndRestore();

    project.buildTargets();

    assertThat(listChecksums()).isEqualTo(expected);
    assertThat(project.runProgram("app")).isEqualTo("42");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void ctestTestsRunAsTasksAfterTheTargets() throws IOException {
    configureWithCmake(
        CMAKE_LISTS
            + """
        enable_testing()
        add_test(NAME c++.answer COMMAND app)
        set_tests_properties(c++.answer PROPERTIES PASS_REGULAR_EXPRESSION 42)
        add_test(NAME wrong COMMAND app)
        set_tests_properties(wrong PROPERTIES PASS_REGULAR_EXPRESSION 43 DEPENDS c++.answer)
        add_test(NAME setup COMMAND mkdir fixture)
        set_tests_properties(setup PROPERTIES FIXTURES_SETUP data)
        add_test(NAME reader COMMAND ls fixture)
        set_tests_properties(reader PROPERTIES FIXTURES_REQUIRED data)
        """);

    JsonNode status = project.runNinja("--ctest", "-k").expectExitCode(1).parseJson();

    assertThat(status.path("failures").findValuesAsText("task")).containsExactly("ctest/wrong");
    for (String test : List.of("ctest/c++.answer", "ctest/reader")) {
      assertThat(cluster.getCli().run("logs", status.path("run").asText(), test).stdout())
          .contains("100% tests passed");
    }
    assertThat(project.buildTargets("--ctest-regex", "answer")).containsExactly("ctest/c++.answer");
  }

  @Test
  void ctestTestsWaitForAllTargets() throws IOException {
    project.writeFile("my source/nested/CMakeLists.txt", "add_test(NAME nested COMMAND app)");
    configureWithCmake(
        CMAKE_LISTS
            + """
        add_custom_command(OUTPUT plugins/broken COMMAND cp ${CMAKE_SOURCE_DIR}/plugin plugins/broken VERBATIM)
        add_custom_command(OUTPUT data COMMAND touch data)
        add_custom_target(generated ALL DEPENDS plugins/broken data)
        add_executable(excluded EXCLUDE_FROM_ALL main.c)
        target_link_libraries(excluded answer)
        enable_testing()
        add_subdirectory(nested)
        add_test(NAME executable COMMAND excluded)
        add_test(NAME argument COMMAND ${CMAKE_COMMAND} -E compare_files data data)
        add_test(NAME option COMMAND app --plugin=plugins/broken)
        add_test(NAME property COMMAND app)
        set_tests_properties(property PROPERTIES ENVIRONMENT PLUGINS=/lib:${CMAKE_BINARY_DIR}/plugins)
        add_test(NAME script COMMAND sh -c true)
        add_test(NAME dependent COMMAND app)
        set_tests_properties(dependent PROPERTIES DEPENDS option)
        add_test(NAME setup COMMAND ls plugins/broken)
        set_tests_properties(setup PROPERTIES FIXTURES_SETUP plugin)
        add_test(NAME fixture COMMAND app)
        set_tests_properties(fixture PROPERTIES FIXTURES_REQUIRED plugin)
        """);

    JsonNode status = project.runNinja("--ctest", "-k").expectExitCode(1).parseJson();

    assertThat(status.path("failures").findValuesAsText("task")).containsExactly("plugins/broken");
    assertThat(new TestRun(cluster, status.path("run").asText()).listTasks().values())
        .filteredOn(task -> task.path("state").asText().equals("succeeded"))
        .map(task -> task.path("task").asText())
        .contains("excluded", "data")
        .noneMatch(name -> name.startsWith("ctest/"));

    project.writeFile("my source/plugin", "");

    assertThat(project.buildTargets("--ctest"))
        .contains("plugins/broken", "ctest/executable", "ctest/argument", "ctest/nested");
  }

  @Test
  void ctestFixtureIsSetUpOnceForAllOfItsTests() throws IOException {
    configureWithCmake(
        CMAKE_LISTS
            + """
        enable_testing()
        add_test(NAME setup COMMAND mkdir fixture)
        add_test(NAME writer COMMAND touch fixture/first)
        add_test(NAME between COMMAND mv fixture/first fixture/second)
        add_test(NAME reader COMMAND mv fixture/second result)
        add_test(NAME cleanup COMMAND rmdir fixture)
        set_tests_properties(setup PROPERTIES FIXTURES_SETUP data)
        set_tests_properties(writer PROPERTIES FIXTURES_REQUIRED data)
        set_tests_properties(between PROPERTIES DEPENDS writer)
        set_tests_properties(reader PROPERTIES FIXTURES_REQUIRED data DEPENDS between)
        set_tests_properties(cleanup PROPERTIES FIXTURES_CLEANUP data)
        """);

    assertThat(project.buildTargets("--ctest"))
        .filteredOn(name -> name.startsWith("ctest"))
        .containsExactly("ctest/writer");

    assertThat(project.resolveOutput("result")).exists();
    assertThat(project.resolveOutput("fixture")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"POST_BUILD", "PRE_TEST"})
  void ctestRunsTheTestsThatTheBuildDiscovers(String discoveryMode) throws IOException {
    writeTestProgram("Old", "Removed", "DISABLED_FailingAlways");
    configureWithCmake(
        """
        cmake_minimum_required(VERSION 3.18)
        project(tests C)
        enable_testing()
        include(GoogleTest)
        add_executable(unit unit.c)
        gtest_discover_tests(unit DISCOVERY_MODE %1$s)
        gtest_discover_tests(unit DISCOVERY_MODE %1$s TEST_PREFIX c++. PROPERTIES RUN_SERIAL ON)
        """
            .formatted(discoveryMode));
    assertThat(project.buildTargets("--ctest"))
        .contains("ctest/Suite.Old", "ctest/Suite.Removed", "ctest group/c++.Suite.Old");

    writeTestProgram("Old", "Failing");
    JsonNode status = project.runNinja("--ctest", "-k").expectExitCode(1).parseJson();

    assertThat(status.path("failures").findValuesAsText("task"))
        .containsExactlyInAnyOrder("ctest/Suite.Failing", "ctest group/c++.Suite.Old");
  }

  /** The program has the command line of GoogleTest. */
  private void writeTestProgram(String... testNames) throws IOException {
    project.writeFile(
        "my source/unit.c",
        """
        #include <stdio.h>
        #include <string.h>
        int main(int count, char **arguments) {
          puts("Suite.\\n  %s");
          return strstr(arguments[1], "Failing") != NULL;
        }
        """
            .formatted(String.join("\\n  ", testNames)));
  }

  private void configureWithCmake(String lists) throws IOException {
    project.writeFile("my source/CMakeLists.txt", lists);
    project.runScript("cmake -G Ninja -DCMAKE_BUILD_TYPE=Debug -S 'my source' -B build");
  }

  /** Returns the checksums after a build by {@code ninja}. */
  private String buildLocallyAndRestore() {
    project.runScript("cp -a build configured && ninja -C build");
    String checksums = listChecksums();
    project.runScript("rm -r build && mv configured build");
    return checksums;
  }

  private String listChecksums() {
    return project.runScript(
        "find build -name '.*ninja*' -prune -o -type f -exec sha256sum {} + -o -printf '%p %l\\n' | sort");
  }
}
