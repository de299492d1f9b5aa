package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.files.LocalFiles;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.KnownIssue;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TaskProbe;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  void writeShowsThroughTheHardLinkOfAnEarlierTest() throws IOException {
    configureCmake(
        "Ninja",
        """
        file(WRITE ${CMAKE_BINARY_DIR}/data "1\\n")
        add_test(NAME link COMMAND ln data alias)
        add_test(NAME append COMMAND sh -c "echo 2 >>data")
        """);

    project.buildTargets("--test");

    assertThat(project.resolveOutput("data")).hasContent("1\n2\n");
    assertThat(project.resolveOutput("alias")).hasContent("1\n2\n");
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
  @ValueSource(strings = {"setup", "link"})
  void executableOutsideTheTargetsIsBuiltAgain(String variant) throws IOException {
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

  @ParameterizedTest
  @ValueSource(strings = {"ignored.cmake", "../ignored.cmake"})
  void customFileMayIncludeARelativePath(String path) throws IOException {
    configureCmake("Ninja", "add_test(passing true)\nadd_test(failing false)");
    project.writeFile("build/" + path, "set(CTEST_CUSTOM_TESTS_IGNORE failing)");
    project.writeFile("build/CTestCustom.cmake", "include(" + path + ")");

    assertThat(project.buildTargets("--test")).containsExactly("ctest/passing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void searchForCustomFilesOrdersNoTests(boolean isDiscovered) throws IOException {
    project.writeFile("empty.cmake", "");
    configureCmake(
        "Ninja",
        """
        add_custom_target(nested ALL COMMAND mkdir -p nested
          COMMAND cp ../nested.cmake nested/CTestCustom.ctest)
        add_test(write touch result)
        add_test(failing false)
        add_test(independent printenv SETTING)
        """
            + (isDiscovered ? INCLUDE_EMPTY_FILE : ""));
    project.writeFile("build/CTestCustom.ctest", "set(CTEST_CUSTOM_TESTS_IGNORE failing)");
    project.writeFile("nested.cmake", "set(ENV{SETTING} 1)");

    TestRun run =
        new TestRun(
            cluster, project.runNinja("--test").expectSuccess().parseJson().path("run").asText());

    assertThat(run.getTask("ctest/independent").path("attempt").asInt()).isEqualTo(1);
    assertThat(project.resolveOutput("CTestCustom.cmake")).doesNotExist();
  }

  @Test
  void outputOfAPreTestCommandIsNoPartOfTheListing() throws IOException {
    configureCmake("Ninja", "add_test(passing true)");
    project.writeFile("build/CTestCustom.cmake", "set(CTEST_CUSTOM_PRE_TEST \"echo Preparing\")");

    assertThat(project.buildTargets("--test")).containsExactly("ctest/passing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void preTestCommandExecutesOnceAndNotInADryRun(boolean isDiscovered) throws IOException {
    project.writeFile("empty.cmake", "");
    configureCmake(
        "Ninja",
        """
        add_executable(tool EXCLUDE_FROM_ALL tool.c)
        add_test(NAME built COMMAND tool)
        add_test(write touch result)
        add_test(check cat result)
        set_tests_properties(check PROPERTIES DEPENDS write)
        """
            + (isDiscovered ? INCLUDE_EMPTY_FILE : ""));
    project.writeFile(
        "build/CTestCustom.cmake",
        """
        set(CTEST_CUSTOM_PRE_TEST "rm -f %1$s/result")
        set(CTEST_CUSTOM_POST_TEST "mkdir %1$s/report")
        """
            .formatted(project.getBuildDirectory()));

    project.buildTargets("--test");
    project.runNinja("-n", "--test").expectSuccess();

    assertThat(project.resolveOutput("result")).exists();
    assertThat(project.resolveOutput("report")).exists();
  }

  @ParameterizedTest
  @CsvSource({
    "${CMAKE_COMMAND} -E time, false",
    "${CMAKE_COMMAND} -E time, true",
    "${CMAKE_CTEST_COMMAND} --launch --build-dir . --, false"
  })
  void argumentsOfTheTestTargetApplyBehindALauncher(String launcher, boolean isDiscovered)
      throws IOException {
    project.writeFile("empty.cmake", "");
    configureCmake(
        "Ninja",
        """
        set_property(GLOBAL PROPERTY RULE_LAUNCH_CUSTOM "%s")
        set(CMAKE_CTEST_ARGUMENTS -C Full)
        add_test(NAME quick COMMAND true)
        add_test(NAME full CONFIGURATIONS Full COMMAND false)
        """
                .formatted(launcher)
            + (isDiscovered ? INCLUDE_EMPTY_FILE : ""));

    assertThat(listFailedTests()).containsExactly("ctest/full");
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

  /** A connection to a loopback socket makes the reads of a task unobservable. */
  @ParameterizedTest
  @CsvSource({
    "cp ../input copy, grep good copy, false",
    "cp ../input copy, grep good copy, true",
    "cp ../input copy, (: </dev/tcp/127.0.0.1/PORT) && grep good copy, false",
    "cp ../input copy, grep good copy && echo good >copy, false",
    "rm copy, cat copy, false",
    "rm -r directory, cat directory/file, false",
    "rm -r directory, echo started >>directory/log, false",
    "rm -r directory, mkdir directory/logs, false",
    "mkdir directory/log, echo started >directory/log, false",
    "echo leak >errors.log, test ! -s errors.log, false",
    "touch directory/core, ! ls directory | grep core, false",
    "touch core, ! ls | grep core, false",
    "mkdir reports, test ! -d reports, false",
    "mkdir reports, mkdir reports, false",
    "touch ../core, ! ls .. | grep core, false"
  })
  void testWithoutDependsSeesTheChangesOfAnEarlierTest(
      String writer, String reader, boolean isDiscovered) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      project.writeFile("input", "broken");
      project.writeFile("empty.cmake", "");
      configureCmake(
          "Ninja",
          "add_test(writer bash -c \"%s\")\nadd_test(reader bash -c \"%s\")\n%s"
              .formatted(
                  writer,
                  reader.replace("PORT", Integer.toString(server.getLocalPort())),
                  isDiscovered ? INCLUDE_EMPTY_FILE : ""));
      project.writeFile("build/copy", "good");
      project.writeFile("build/directory/file", "");

      assertThat(listFailedTests()).containsExactly("ctest/reader");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "third PROPERTIES COST 0.5, false, third first second",
    "third PROPERTIES COST 0.5, true, third first second",
    "first PROPERTIES COST -1, true, second third first",
    "first PROPERTIES DEPENDS \"third;second\", false, second third first"
  })
  void testsFollowTheOrderOfCtestRatherThanThatOfTheirDefinition(
      String properties, boolean isDiscovered, String expectedOrder) throws IOException {
    project.writeFile("empty.cmake", "");
    configureCmake(
        "Ninja",
        """
        foreach(name first second third)
          add_test(${name} sh -c "echo ${name} >>order")
        endforeach()
        set_tests_properties(%s)
        %s
        """
            .formatted(properties, isDiscovered ? INCLUDE_EMPTY_FILE : ""));

    project.buildTargets("--test");

    assertThat(project.resolveOutput("order")).hasContent(expectedOrder.replace(' ', '\n'));
  }

  @Test
  void executableInADefinitionIsLeftToATestThatExpectsItNotToCompile() throws IOException {
    project.writeFile("broken.c", "#error");
    configureCmake(
        "Ninja",
        """
        add_executable(broken EXCLUDE_FROM_ALL broken.c)
        add_test(NAME rejected COMMAND true -DEXE=$<TARGET_FILE:broken>)
        """);

    assertThat(project.buildTargets("--test")).containsExactly("ctest/rejected");
  }

  @ParameterizedTest
  @CsvSource({
    "touch file && chmod +x file, test -x file",
    "ln -s target file, test -L file && grep second target"
  })
  void overwritingKeepsTheModeOrLinkOfAnEarlierTest(String writer, String check)
      throws IOException {
    configureCmake(
        "Ninja",
        "add_test(first sh -c \"%s\")\nadd_test(second sh -c \"echo second >file\")"
            .formatted(writer));

    project.buildTargets("--test");

    assertThat(project.runScript("cd build && " + check + " && echo kept")).contains("kept");
  }

  @Test
  void writersOfOneFileKeepTheirOrderIfTheFirstFinishesLast() throws IOException {
    TaskProbe probe = cluster.createProbe();
    Path script = project.writeFile("wait.sh", probe.createCommand("write_heartbeats_until end"));
    configureCmake(
        "Ninja",
        """
        add_test(first sh -c "sh %s && echo first >>order")
        add_test(second sh -c "echo second >>order")
        """
            .formatted(script));
    JsonNode submitted = project.runNinja("--test", "--detach").expectSuccess().parseJson();
    TestRun run = new TestRun(cluster, submitted.path("run").asText());
    run.waitForTaskState("ctest/second", "succeeded");

    probe.openGate("end");
    project.runNinja("--attach", run.id()).expectSuccess();

    assertThat(project.resolveOutput("order")).hasContent("first\nsecond");
  }

  @Test
  void repeatedTestDoesNotSeeAFileThatASlowEarlierTestRemoves() throws IOException {
    TaskProbe probe = cluster.createProbe();
    Path script = project.writeFile("wait.sh", probe.createCommand("write_heartbeats_until end"));
    configureCmake(
        "Ninja",
        """
        add_test(acquire touch lock)
        add_test(release sh -c "sh %s && rm -f lock")
        add_test(check test ! -e lock)
        """
            .formatted(script));
    JsonNode submitted = project.runNinja("--test", "--detach").expectSuccess().parseJson();
    TestRun run = new TestRun(cluster, submitted.path("run").asText());
    run.waitForTaskState("ctest/acquire", "succeeded");
    run.waitForTaskState("ctest/check", "succeeded");

    probe.openGate("end");
    project.runNinja("--attach", run.id()).expectSuccess();

    assertThat(project.resolveOutput("lock")).doesNotExist();
  }

  @Test
  void resultThatGainsADependencyAfterItsDownloadIsWrittenAfterIt() throws IOException {
    TaskProbe probe = cluster.createProbe();
    Path script = project.writeFile("wait.sh", probe.createCommand("write_heartbeats_until end"));
    configureCmake(
        "Ninja",
        """
        add_test(slow sh %s)
        add_test(first sh -c "echo first >shared")
        add_test(second sh -c "echo second >shared")
        set_tests_properties(first PROPERTIES DEPENDS slow)
        """
            .formatted(script));
    var build = CompletableFuture.supplyAsync(() -> project.runNinja("--test"));
    Path stagingDirectory = project.resolveOutput(".freezeframe-ninja/staging");
    Polling.waitUntil(
        "the client has downloaded the output of ctest/second",
        () ->
            Files.isDirectory(stagingDirectory)
                && LocalFiles.listChildren(stagingDirectory).stream()
                    .anyMatch(file -> file.toFile().length() == "second\n".length()));

    probe.openGate("end");
    build.join().expectSuccess();

    assertThat(project.resolveOutput("shared")).hasContent("second");
  }

  @Test
  void testsThatShareAFileAreOrderedAroundAFailedOne() throws IOException {
    configureCmake(
        "Ninja",
        """
        add_test(first sh -c "echo first >>order")
        add_test(failing false)
        add_test(second sh -c "echo second >>order")
        add_test(third sh -c "echo third >>order")
        """);

    assertThat(listFailedTests()).containsExactly("ctest/failing");
    assertThat(project.resolveOutput("order")).hasContent("first\nsecond\nthird");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testWithoutDependsDoesNotFailWithTheFileOfAnEarlierRun(boolean isDiscovered)
      throws IOException {
    project.writeFile("input", "good");
    project.writeFile("empty.cmake", "");
    configureCmake(
        "Ninja",
        "add_test(copy cp ../input copy)\nadd_test(verify grep good copy)\n"
            + (isDiscovered ? INCLUDE_EMPTY_FILE : ""));
    project.writeFile("build/copy", "broken");

    assertThat(project.runNinja("--test").exitCode()).isZero();
  }

  @Test
  @KnownIssue("test-misses-file-of-failed-test")
  void testSeesTheFileOfAnEarlierFailedTest() throws IOException {
    configureCmake(
        "Ninja",
        """
        add_test(writer sh -c "touch data && false")
        add_test(reader cat data)
        """);

    assertThat(listFailedTests()).containsExactly("ctest/writer");
  }

  @Test
  void failedTestRunsAgainAfterEachSlowEarlierWriterOfItsFiles() throws IOException {
    TaskProbe probe = cluster.createProbe();
    Path script = project.writeFile("wait.sh", probe.createCommand("write_heartbeats_until end"));
    configureCmake(
        "Ninja",
        """
        add_test(first sh -c "sh %s && touch first")
        add_test(second touch second)
        add_test(reader sh -c "cat first && cat second && touch third")
        add_test(last cat third)
        """
            .formatted(script));
    JsonNode submitted = project.runNinja("--test", "--detach").expectSuccess().parseJson();
    TestRun run = new TestRun(cluster, submitted.path("run").asText());
    run.waitForTaskState("ctest/reader", "failed");
    run.waitForTaskState("ctest/last", "failed");

    probe.openGate("end");

    project.runNinja("--attach", run.id()).expectSuccess();
    assertThat(project.resolveOutput("third")).exists();
  }

  @Test
  void failedTestIsNotRepeatedForAFileThatItHasNotRead() throws IOException {
    Path marker = cluster.createDirectory("markers").resolve("has-run");
    configureCmake(
        "Ninja",
        "add_test(writer touch unrelated)\nadd_test(flaky sh -c \"! mkdir %s\")".formatted(marker));

    JsonNode status = project.runNinja("--test").expectExitCode(1).parseJson();

    assertThat(status.path("failures").findValuesAsText("task")).containsExactly("ctest/flaky");
  }

  @Test
  void failureEndsTheRunWhileALaterTestIsRunning() throws IOException {
    Path script =
        project.writeFile(
            "wait.sh", cluster.createProbe().createCommand("write_heartbeats_until never"));
    configureCmake("Ninja", "add_test(failing false)\nadd_test(endless sh %s)".formatted(script));

    project.runNinja("--test").expectExitCode(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testWithAFixtureSeesTheFileOfATestThatFollowsTheSetup(boolean isDiscovered)
      throws IOException {
    project.writeFile("empty.cmake", "");
    configureCmake(
        "Ninja",
        """
        add_test(setup true)
        add_test(writer touch errors.log)
        add_test(reader test ! -e errors.log)
        set_tests_properties(setup PROPERTIES FIXTURES_SETUP database)
        set_tests_properties(reader PROPERTIES FIXTURES_REQUIRED database)
        """
            + (isDiscovered ? INCLUDE_EMPTY_FILE : ""));

    assertThat(project.runNinja("--test").exitCode()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"., false", "., true", "^[a-g]$, false"})
  void testsAroundAndBetweenThoseOfAFixtureKeepTheOrderOfCtest(String pattern, boolean isDiscovered)
      throws IOException {
    project.writeFile("empty.cmake", "");
    configureCmake(
        "Ninja",
        """
        foreach(name a b c setup d e cleanup f g)
          add_test(${name} sh -c "echo ${name} >>order")
        endforeach()
        set_tests_properties(setup PROPERTIES FIXTURES_SETUP database)
        set_tests_properties(b e PROPERTIES FIXTURES_REQUIRED database)
        set_tests_properties(cleanup PROPERTIES FIXTURES_CLEANUP database)
        """
            + (isDiscovered ? INCLUDE_EMPTY_FILE : ""));
    String expectedOrder =
        project.runScript(
            "cd build && ctest -R '%s' >/dev/null && cat order && rm order".formatted(pattern));

    project.buildTargets("--test-regex", pattern);

    assertThat(project.resolveOutput("order")).hasContent(expectedOrder);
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
