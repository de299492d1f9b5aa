package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a CI job takes from a Ninja build: a report of its tests, and some of its outputs. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaReportsIT {
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster("--coordinators", 1, "--workers", 2, "--slots", 2);

  @Test
  void junitXmlHasSkippedFlakyAndFailedTests() throws Exception {
    NinjaProject.assumeInstalled("cmake", "ninja");
    NinjaProject project = new NinjaProject(cluster);
    project.writeFile(
        "CMakeLists.txt",
        """
        cmake_minimum_required(VERSION 3.20)
        project(report NONE)
        set(CMAKE_CTEST_ARGUMENTS --repeat until-pass:2)
        enable_testing()
        add_test(NAME good COMMAND true)
        add_test(NAME skipped COMMAND sh -c "exit 77")
        set_tests_properties(skipped PROPERTIES SKIP_RETURN_CODE 77)
        add_test(NAME flaky COMMAND sh -c "test -e /tmp/seen || { touch /tmp/seen; exit 1; }")
        add_test(NAME bad COMMAND sh -c "printf '<1 & \\\\\\\\1>'; exit 1")
        add_test(NAME later COMMAND true)
        set_tests_properties(later PROPERTIES DEPENDS bad)
        """);
    project.runScript("cmake -G Ninja -B build");
    Path report = cluster.createDirectory("reports").resolve("junit.xml");

    CommandResult result = project.runNinja("--test", "-k", "0", "--junit-xml", report);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stderr()).contains("Tests: 1 passed, 1 flaky, 2 skipped, 1 failed");
    assertThat(evaluatePath(report, "count(//testcase[@name='good' and not(*)])")).isEqualTo("1");
    assertThat(evaluatePath(report, "//testcase[flakyFailure]/@name")).isEqualTo("flaky");
    assertThat(evaluatePath(report, "//testcase[skipped/@message='Skipped']/@name"))
        .isEqualTo("skipped");
    assertThat(evaluatePath(report, "//testcase[@name='bad']/failure")).contains("<1 & ");
  }

  @Test
  void downloadWritesOnlyTheNamedOutputsAndLeavesTheirEdgesOutdated() throws IOException {
    NinjaProject.assumeInstalled("ninja");
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest(
        """
        build object: sh ../source
          c = cp ../source object && touch undeclared
        build bin/app: sh object
          c = cat object object > bin/app
        """);
    project.writeFile("source", "1");
    project.buildTargets();
    project.writeFile("source", "2");

    String run =
        project.runNinja("--download", "bin").expectSuccess().parseJson().path("run").asText();

    assertThat(project.resolveOutput("bin/app")).hasContent("22");
    assertThat(project.resolveOutput("object")).hasContent("1");
    project.runNinja("--attach", run, "--download", "obj*").expectSuccess();
    assertThat(project.resolveOutput("object")).hasContent("2");
    assertThat(project.resolveOutput("bin/app")).hasContent("22");
    assertThat(project.runScript("ninja -C build -n")).contains("[2/2]");
    project.writeFile("source", "1");
    project.buildTargets();
    assertThat(project.resolveOutput("bin/app")).hasContent("11");
  }

  @Test
  void attachCompletesABuildWithoutDownloads() throws IOException {
    NinjaProject project = new NinjaProject(cluster);
    project.writeManifest("build app: sh\n  c = echo built > app\n");
    assertThat(project.runNinja("--download", "ap").stderr()).contains("matches no declared");

    String run = project.runNinja("--no-download").expectSuccess().parseJson().path("run").asText();

    assertThat(project.resolveOutput("app")).doesNotExist();
    project.runNinja("--attach", run).expectSuccess();
    assertThat(project.resolveOutput("app")).hasContent("built");
    assertThat(project.buildTargets()).isEmpty();
  }

  private static String evaluatePath(Path file, String expression) throws Exception {
    return XPathFactory.newDefaultInstance()
        .newXPath()
        .evaluate(
            expression,
            DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder().parse(file.toFile()));
  }
}
