package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --test} reaches the verdict of {@code ninja && ninja test}. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class TestVerdictIT {
  /** The tests are then listed after the build. */
  private static final String INCLUDE_EMPTY_FILE =
      "set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${CMAKE_SOURCE_DIR}/empty.cmake)\n";

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @BeforeEach
  void writeSources() throws IOException {
    NinjaProject.assumeInstalled("cmake", "meson", "ninja");
    project.writeFile("tool.c", "int main(void) { return 0; }");
  }

  @Test
  void testSeesTheNewVersionOfAnOutputThatItDoesNotName() throws IOException {
    project.writeFile(
        "check.c", "#include <stdlib.h>\nint main(void) { return system(\"./tool\") != 0; }");
    configureCmake(
        "Ninja",
        "add_executable(tool tool.c)\nadd_executable(check check.c)\nadd_test(NAME check COMMAND check)");
    project.buildTargets();
    project.writeFile("tool.c", "int main(void) { return 1; }");

    assertThat(listFailedTests()).containsExactly("ctest/check");
  }

  @Test
  void executableBehindALauncherIsBuiltUnlessItsTestIsDisabled() throws IOException {
    project.writeFile("broken.c", "#error");
    configureCmake(
        "Ninja",
        """
        add_executable(tool EXCLUDE_FROM_ALL tool.c)
        add_test(NAME launched COMMAND ${CMAKE_COMMAND} -E env A=1 $<TARGET_FILE:tool>)
        add_executable(broken EXCLUDE_FROM_ALL broken.c)
        add_test(NAME disabled COMMAND broken)
        set_tests_properties(disabled PROPERTIES DISABLED ON)
        """);
    assertThat(project.buildTargets("--test")).contains("tool", "ctest/launched");
    project.writeFile("tool.c", "int main(void) { return 1; }");

    assertThat(listFailedTests()).containsExactly("ctest/launched");
  }

  @ParameterizedTest
  @ValueSource(strings = {"setup", "script", "link"})
  void executableOutsideTheTargetsIsBuiltAgain(String variant) throws IOException {
    project.writeFile("run.cmake", "execute_process(COMMAND ${EXE} COMMAND_ERROR_IS_FATAL ANY)");
    writeCmakeLists(
        "add_executable(tool EXCLUDE_FROM_ALL tool.c)\n"
            + switch (variant) {
              case "setup" ->
                  """
                  add_test(NAME setup COMMAND tool)
                  add_test(query true)
                  set_tests_properties(setup PROPERTIES FIXTURES_SETUP database)
                  set_tests_properties(query PROPERTIES FIXTURES_REQUIRED database)
                  """;
              case "script" ->
                  "add_test(NAME query COMMAND cmake -DEXE=$<TARGET_FILE:tool> -P ../run.cmake)";
              default -> "add_test(NAME query COMMAND tool)";
            });
    project.runScript(
        variant.equals("link")
            ? "mkdir -p build && ln -s build link && cmake -G Ninja -S . -B \"$PWD/link\""
            : "cmake -G Ninja -S . -B build");
    project.buildTargets("tool", "--test");
    project.writeFile("tool.c", "int main(void) { return 1; }");

    CommandResult result = project.runNinja("--test-regex", "query").expectExitCode(1);

    assertThat(result.parseJson().path("failures").findValuesAsText("task"))
        .containsExactly("ctest/query");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dependsThroughADisabledTestKeepsTheOrder(boolean isDiscovered) throws IOException {
    project.writeFile("empty.cmake", "");
    configureCmake(
        "Ninja",
        """
        add_test(reader cat result)
        add_test(disabled false)
        add_test(writer touch result)
        set_tests_properties(reader PROPERTIES DEPENDS disabled)
        set_tests_properties(disabled PROPERTIES DEPENDS writer DISABLED ON)
        """
            + (isDiscovered ? INCLUDE_EMPTY_FILE : ""));

    project.buildTargets("--test");

    assertThat(project.resolveOutput("result")).exists();
  }

  @Test
  void configurationAndArgumentsOfTheTestTargetApply() throws IOException {
    configureCmake(
        "Ninja Multi-Config",
        """
        set(CMAKE_CTEST_ARGUMENTS -LE manual)
        add_executable(tool EXCLUDE_FROM_ALL tool.c)
        add_test(NAME passing COMMAND tool)
        add_test(NAME failing COMMAND false)
        add_test(manual false)
        set_tests_properties(manual PROPERTIES LABELS manual)
        """);

    assertThat(listFailedTests()).containsExactly("ctest/failing");
  }

  @Test
  void testMayHaveTheNameOfAnEdge() throws IOException {
    project.writeFile(
        "ctest/CMakeLists.txt",
        "add_executable(check ../tool.c)\nadd_test(NAME check COMMAND check)");
    configureCmake("Ninja", "add_subdirectory(ctest)");

    assertThat(project.buildTargets("--test")).contains("ctest/check", "_ctest/check");
  }

  @Test
  void outputOfAPreTestCommandIsNoPartOfTheListing() throws IOException {
    configureCmake("Ninja", "add_test(passing true)");
    project.writeFile("build/CTestCustom.cmake", "set(CTEST_CUSTOM_PRE_TEST \"echo Preparing\")");

    assertThat(project.buildTargets("--test")).containsExactly("ctest/passing");
  }

  @Test
  void groupThatIsTooLargeForOnePatternRunsExactlyItsTests() throws IOException {
    configureCmake(
        "Ninja",
        """
        add_test(unselected false)
        add_test(setup mkdir results)
        set_tests_properties(setup PROPERTIES FIXTURES_SETUP results)
        string(REPEAT x 900 padding)
        foreach(index RANGE 1 80)
          add_test(member${index}${padding} touch results/${index})
          set_tests_properties(member${index}${padding} PROPERTIES FIXTURES_REQUIRED results)
        endforeach()
        """);

    project.buildTargets("--test-regex", "member");

    assertThat(LocalFiles.listChildren(project.resolveOutput("results"))).hasSize(80);
  }

  @Test
  void fileBesideTheLogOfCtestReachesADependentTest() throws IOException {
    configureCmake(
        "Ninja",
        """
        add_test(writer touch Testing/Temporary/shared)
        add_test(reader cat Testing/Temporary/shared)
        set_tests_properties(reader PROPERTIES DEPENDS writer)
        """);

    project.buildTargets("--test");

    assertThat(project.resolveOutput("Testing/Temporary/shared")).exists();
  }

  @Test
  void testWithoutDependsDoesNotPassWithTheFileOfAnEarlierRun() throws IOException {
    project.writeFile("input", "broken");
    configureCmake("Ninja", "add_test(copy cp ../input copy)\nadd_test(verify grep good copy)");
    project.writeFile("build/copy", "good");

    CommandResult first = project.runNinja("--test");

    assertThat(first.exitCode()).isNotZero();
    assertThat(first.stdout() + first.stderr()).contains("ctest/copy", "DEPENDS");
    assertThat(listFailedTests()).containsExactly("ctest/verify");
  }

  @Test
  void reportThatEachTaskWouldReplaceIsRefused() throws IOException {
    configureCmake(
        "Ninja", "set(CMAKE_CTEST_ARGUMENTS --output-junit junit.xml)\nadd_test(a true)");

    CommandResult refusal = project.runNinja("--test").expectExitCode(2);

    assertThat(refusal.stdout() + refusal.stderr()).contains("does not support --output-junit");
  }

  @ParameterizedTest
  @CsvSource({"-T Test, -T", "-D ExperimentalTest, -D"})
  void dashboardReportIsRefused(String arguments, String option) throws IOException {
    configureCmake("Ninja", "set(CMAKE_CTEST_ARGUMENTS " + arguments + ")\nadd_test(a true)");

    CommandResult refusal = project.runNinja("--test").expectExitCode(2);

    assertThat(refusal.stdout() + refusal.stderr()).contains("does not support " + option);
  }

  @Test
  void fixtureMayLeaveAProcessWithTheLogOfCtest() throws IOException {
    configureCmake("Ninja", "add_test(server sh -c \"sleep 600 </dev/null >/dev/null 2>&1 &\")");

    assertThat(project.buildTargets("--test")).containsExactly("ctest/server");
  }

  @Test
  void serialMesonTestsKeepTheirOrderAndSeeEarlierFiles() throws IOException {
    project.writeFile("input", "good");
    configureMeson(
        """
        test('verify', find_program('grep'), args: ['good', 'copy'], is_parallel: false, priority: 1)
        test('copy', find_program('cp'), args: [files('input'), 'copy'], is_parallel: false, priority: 2)
        """);
    project.buildTargets("--test");
    project.writeFile("input", "broken");

    assertThat(listFailedTests()).containsExactly("meson test/verify");
  }

  @Test
  void serialMesonTestsWithRepeatedNamesKeepTheirOrder() throws IOException {
    configureMeson(
        """
        foreach suite : ['old', 'new']
          foreach name : ['write', 'check']
            test(name, find_program('sh'), args: ['-c', 'echo @0@-@1@ >>order'.format(name, suite)],
                 suite: suite, is_parallel: false)
          endforeach
        endforeach
        """);

    project.buildTargets("--test");

    assertThat(project.resolveOutput("order"))
        .hasContent("write-old\ncheck-old\nwrite-new\ncheck-new");
  }

  @Test
  void excludedMesonTestIsNotTakenForOneWhoseNameEndsAlike() throws IOException {
    configureMeson(
        """
        test('io / parser', find_program('true'))
        test('parser', find_program('false'), suite: 'slow')
        add_test_setup('default', exclude_suites: ['slow'], is_default: true)
        """);

    assertThat(project.buildTargets("--test")).containsExactly("meson test/io / parser");
  }

  @Test
  void mesonRunsNoExcludedTestAndRefusesAPatternWithoutAMatch() throws IOException {
    configureMeson(
        """
        test('unit', find_program('true'))
        test('stress', find_program('false'), suite: 'slow')
        add_test_setup('default', exclude_suites: ['slow'], is_default: true)
        """);

    assertThat(project.buildTargets("--test")).containsExactly("meson test/unit");
    CommandResult refusal = project.runNinja("--test-regex", "misspelled").expectExitCode(2);
    assertThat(refusal.stdout() + refusal.stderr()).contains("no Meson test");
  }

  /** Whichever Meson is installed, the plan follows the version that has configured the build. */
  @ParameterizedTest
  @CsvSource({"1, :parse[1]*", "2, :parse[[]1][*]"})
  void wildcardsInAMesonNameAreEscapedFromTheVersionThatExpandsThem(
      int minorVersion, String argument) throws IOException {
    project.writeFile(
        "build/meson-info/meson-info.json",
        "{\"directories\": {\"source\": \"..\"}, \"meson_version\": {\"major\": 1, \"minor\": %d}}"
            .formatted(minorVersion));
    project.writeFile("build/meson-info/intro-tests.json", "[{\"name\": \"parse[1]*\"}]");
    project.writeFile(
        "meson.sh",
        "if [ \"$1\" = --list ]; then echo 'parse[1]*'; else echo \"$1\" > argument; fi");
    project.writeManifest(
        "build meson-test: sh\n  c = sh ../meson.sh\nbuild all: phony\ndefault all\n");

    project.buildTargets("--test");

    assertThat(project.resolveOutput("argument")).hasContent(argument);
  }

  private List<String> listFailedTests() {
    return project
        .runNinja("--test", "-k")
        .expectExitCode(1)
        .parseJson()
        .path("failures")
        .findValuesAsText("task");
  }

  private void configureCmake(String generator, String body) throws IOException {
    writeCmakeLists(body);
    project.runScript("cmake -G '" + generator + "' -S . -B build");
  }

  private void writeCmakeLists(String body) throws IOException {
    project.writeFile(
        "CMakeLists.txt",
        "cmake_minimum_required(VERSION 3.17)\nproject(example C)\nenable_testing()\n" + body);
  }

  private void configureMeson(String body) throws IOException {
    project.writeFile("meson.build", "project('example')\n" + body);
    project.runScript("meson setup build");
  }
}
