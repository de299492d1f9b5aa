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

/** {@code --test} reaches the verdict of {@code ninja && ninja test}. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class TestVerdictIT {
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
    project.writeFile(
        "CMakeLists.txt",
        "cmake_minimum_required(VERSION 3.17)\nproject(example C)\nenable_testing()\n" + body);
    project.runScript("cmake -G '" + generator + "' -S . -B build");
  }

  private void configureMeson(String body) throws IOException {
    project.writeFile("meson.build", "project('example')\n" + body);
    project.runScript("meson setup build");
  }
}
