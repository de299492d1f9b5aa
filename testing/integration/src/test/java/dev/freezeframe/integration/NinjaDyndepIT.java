package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dependencies that commands discover during the build. */
@EnabledIf("dev.freezeframe.integration.NinjaProject#areNamespacesPermitted")
class NinjaDyndepIT {
  /** An edge copies its source, and appends the module that the source names, if any. */
  private static final String MODULE_EDGES =
      """
      rule compile
        command = (cat $in; for m in $$(cat $in); do cat $$m.mod; done) | tee $out.mod > $out
        dyndep = modules.dd
      build modules.dd: sh ../a ../b
        c = (echo ninja_dyndep_version = 1; for f in a b; do $
            echo "build $$f | $$f.mod: dyndep | $$(sed s/$$/.mod/ ../$$f)"; done) > modules.dd
      build a: compile ../a || modules.dd
      build b: compile ../b || modules.dd
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 3, "--slots", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @Test
  void dependencyBetweenTwoEdgesCanBeReversed() throws IOException {
    project.writeManifest(MODULE_EDGES);
    project.writeFile("a", "b\n");
    project.writeFile("b", "");
    assertThat(project.buildTargets("a")).containsExactlyInAnyOrder("modules.dd", "a", "b");
    assertThat(project.buildTargets()).isEmpty();

    project.writeFile("a", "");
    project.writeFile("b", "a\n");
    project.buildTargets();
    assertThat(project.resolveOutput("b")).hasContent("a");

    Files.delete(project.resolveOutput("a.mod"));
    assertThat(project.buildTargets("b")).containsExactly("a");
  }

  @Test
  void restartCanReverseADependencyBetweenEdgesThatWereUpToDate() throws IOException {
    project.writeManifest(MODULE_EDGES + "build app: sh a b ../main\n  c = cat b > app\n");
    project.writeFile("a", "b\n");
    project.writeFile("b", "");
    project.writeFile("main", "1");
    project.buildTargets();
    project.writeFile("main", "2");
    TestRun run =
        new TestRun(cluster, project.runNinja().expectSuccess().parseJson().path("run").asText());

    run.runJson(
        "restart",
        "app",
        "--source",
        project.directory().resolve("a") + "=" + project.writeFile("new-a", ""),
        "--source",
        project.directory().resolve("b") + "=" + project.writeFile("new-b", "a\n"));
    project.runNinja("--attach", run.id()).expectSuccess();

    assertThat(project.resolveOutput("app")).hasContent("a");
  }

  @Test
  void directoryOfAnImplicitOutputIsCreated() throws IOException {
    project.writeFile("build/a.dd", "ninja_dyndep_version = 1\nbuild a | modules/a.mod: dyndep\n");
    project.writeManifest("build a: sh || a.dd\n  c = touch modules/a.mod a\n  dyndep = a.dd\n");

    project.buildTargets();

    assertThat(project.resolveOutput("modules/a.mod")).exists();
    assertThat(project.buildTargets()).isEmpty();
    project.runScript("rm -r build/modules");
    assertThat(project.buildTargets()).containsExactly("a");
    assertThat(project.resolveOutput("modules/a.mod")).exists();
  }

  @Test
  void buildsAnEdgeThatOnlyADyndepFileNames() throws IOException {
    project.writeManifest(
        MODULE_EDGES + "build extra.mod: sh ../extra\n  c = cp ../extra extra.mod\n");
    project.writeFile("a", "extra\n");
    project.writeFile("b", "");
    project.writeFile("extra", "first\n");
    project.buildTargets("a");
    assertThat(project.resolveOutput("a")).hasContent("extra\nfirst");

    project.writeFile("extra", "second\n");
    assertThat(project.buildTargets("a")).containsExactlyInAnyOrder("extra.mod", "a");
    assertThat(project.resolveOutput("a")).hasContent("extra\nsecond");
  }

  @Test
  void fortranModulesBuildIncrementally() throws IOException {
    NinjaProject.assumeInstalled("cmake", "ninja", "gfortran");
    String module = "module constants\ninteger, parameter :: answer = %d\nend module\n";
    project.writeFile("src/constants.f90", module.formatted(1));
    project.writeFile("src/derived.f90", "module derived\nuse constants\nend module\n");
    project.writeFile("src/main.f90", "use derived\nprint '(i0)', answer\nend\n");
    project.writeFile(
        "src/CMakeLists.txt",
        """
        cmake_minimum_required(VERSION 3.16)
        project(modules Fortran)
        add_library(modules derived.f90 constants.f90)
        add_executable(app main.f90)
        target_link_libraries(app modules)
        """);
    project.runScript("cmake -G Ninja -S src -B build");
    project.buildTargets();
    assertThat(project.runProgram("app")).isEqualTo("1\n");

    project.writeFile("src/constants.f90", module.formatted(2));
    project.buildTargets();
    assertThat(project.runProgram("app")).isEqualTo("2\n");
    assertThat(project.buildTargets()).isEmpty();
  }

  @Test
  void attachFailsIfADyndepFileNamesAnEdgeOutsideTheRun() throws IOException {
    writeTableProject("table");
    project.buildTargets("table");
    project.writeFile("input", "new");
    String run =
        project.runNinja("--detach", "result").expectSuccess().parseJson().path("run").asText();

    CommandResult result = project.runNinja("--attach", run);

    assertThat(result.exitCode()).isNotZero();
    assertThat(result.stdout() + result.stderr()).contains("is incomplete");
    project.buildTargets("result");
    assertThat(project.resolveOutput("result")).hasContent("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tables", "other-tables"})
  void dyndepFileCanNameAPhonyEdge(String alias) throws IOException {
    writeTableProject(alias);
    project.buildTargets("tables");
    project.buildTargets();
    project.writeFile("input", "new");

    assertThat(project.buildTargets()).containsExactlyInAnyOrder("table", "result.dd", "result");
    assertThat(project.resolveOutput("result")).hasContent("new");
  }

  @Test
  void missingDyndepInputFailsTheBuild() throws IOException {
    writeTableProject("../part");
    project.buildTargets("table");
    CommandResult first = project.runNinja();
    assertThat(first.exitCode()).isNotZero();
    assertThat(first.stdout() + first.stderr()).contains("does not exist");

    Path part = project.writeFile("part", "");
    project.buildTargets();
    Files.delete(part);

    assertThat(project.runNinja().exitCode()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.dd", "b.dd"})
  void twoEdgesWithOneImplicitOutputFailEveryBuild(String secondFile) throws IOException {
    String version = "ninja_dyndep_version = 1\n";
    String statement = "build %s | shared.mod: dyndep\n";
    String first = secondFile.equals("a.dd") ? statement.formatted("a") : "";
    project.writeFile("a.dd.in", version + statement.formatted("a"));
    project.writeFile("b.dd.in", version);
    project.writeFile(secondFile + ".in", version + first + statement.formatted("b"));
    project.writeManifest(
        """
        build a.dd: sh ../a.dd.in
          c = cp ../a.dd.in a.dd
        build b.dd: sh ../b.dd.in
          c = cp ../b.dd.in b.dd
        build a: sh || a.dd
          c = touch a shared.mod
          dyndep = a.dd
        build b: sh || %1$s
          c = touch b shared.mod
          dyndep = %1$s
        """
            .formatted(secondFile));

    for (int buildIndex = 0; buildIndex < 2; buildIndex++) {
      CommandResult result = project.runNinja();
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.stdout() + result.stderr()).contains("more than one edge produces");
    }
  }

  private void writeTableProject(String dyndepInput) throws IOException {
    Files.createDirectory(project.directory().resolve(".git"));
    project.writeFile("input", "old");
    project.writeManifest(
        """
        build table: sh ../input
          c = cp ../input table
        build tables other-tables: phony table
        build result.dd: sh ../input
          c = (echo ninja_dyndep_version = 1; echo 'build result: dyndep | %s') > result.dd
        build result: sh || result.dd
          c = cp table result
          dyndep = result.dd
        """
            .formatted(dyndepInput));
  }
}
