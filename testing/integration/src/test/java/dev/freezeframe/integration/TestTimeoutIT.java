package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code break --at timeout} holds a hung test before its runner kills it. */
class TestTimeoutIT {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--coordinators", 1, "--workers", 2);

  private final NinjaProject project = new NinjaProject(cluster);

  @Test
  void ofCtest() throws Exception {
    NinjaProject.assumeInstalled("cmake", "ninja");
    project.writeFile(
        "source/CMakeLists.txt",
        """
        cmake_minimum_required(VERSION 3.16)
        project(example NONE)
        enable_testing()
        add_test(NAME hung COMMAND sleep 600)
        set_tests_properties(hung PROPERTIES TIMEOUT 5)
        """);
    project.runScript("cmake -G Ninja -S source -B build");

    expectHitBeforeKill("ctest/hung", "Timeout");
  }

  @Test
  void ofMeson() throws Exception {
    NinjaProject.assumeInstalled("meson", "ninja");
    project.writeFile(
        "source/meson.build",
        "project('example')\ntest('hung', find_program('sleep'), args: '600', timeout: 5)\n");
    project.runScript("meson setup build source");

    expectHitBeforeKill("meson test/hung", "TIMEOUT");
  }

  private void expectHitBeforeKill(String task, String killMessage) {
    var run =
        new TestRun(
            cluster,
            project
                .runNinja("--test", "--detach", "--paused")
                .expectSuccess()
                .parseJson()
                .path("run")
                .asText());
    run.runJson("break", "*", "--at", "timeout");
    run.resumeThroughApi();

    assertThat(run.waitUntilFrozen().at("/breakpoint_hits/0/task").asText()).isEqualTo(task);

    assertThat(run.runJson("inspect", task).path("processes")).isNotEmpty();
    assertThat(cluster.getCli().run("logs", run.id(), task).stdout()).doesNotContain(killMessage);
    run.resumeThroughApi();
    run.waitUntilFailed();
    assertThat(cluster.getCli().run("logs", run.id(), task).stdout()).contains(killMessage);
  }
}
