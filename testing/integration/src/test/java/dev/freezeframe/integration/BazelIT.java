package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code freezeframe bazel} with a real Bazel, and rules that need no download. */
class BazelIT {
  private static final String BAZEL_PROGRAM = System.getProperty("freezeframe.bazel", "bazel");

  private static final String RULES =
      """
      def _run_command(context):
          output = context.actions.declare_file(context.label.name)
          context.actions.run(
              executable = "cc",
              arguments = context.attr.flags + [file.path for file in context.files.srcs] + ["-o", output.path],
              inputs = context.files.srcs,
              outputs = [output],
              env = {"PATH": "/usr/bin:/bin"},
              mnemonic = "Compile" if "-c" in context.attr.flags else "Link",
          )
          return DefaultInfo(files = depset([output]))

      cc = rule(_run_command, attrs = {"flags": attr.string_list(), "srcs": attr.label_list(allow_files = True)})
      """;

  private static final String BUILD_FILE =
      """
      load(":rules.bzl", "cc")
      cc(name = "main.o", srcs = ["main.c"], flags = ["-c"])
      cc(name = "greet.o", srcs = ["greet.c"], flags = ["-c"])
      cc(name = "app", srcs = [%s], exec_properties = {"pool": "link"})
      """;

  @RegisterExtension
  static final TestCluster cluster = new TestCluster("--workers", 2, "--label", "pool=link");

  private final Path workspace = cluster.createDirectory("workspace");
  private final Path outputBase = cluster.createDirectory("output-base");
  private final CommandRunner cli = cluster.getCli().withWrapper("env", "--chdir", workspace);

  @BeforeAll
  static void findBazel() {
    assumeTrue(
        CommandRunner.forProgram("sh", "-c", "command -v \"$0\"", BAZEL_PROGRAM).run().exitCode()
            == 0,
        "Bazel is not installed");
  }

  @AfterEach
  void stopBazel() {
    // Bazel leaves directories that only root could delete.
    runBazel(List.of(), "clean", "--expunge").expectSuccess();
  }

  @Test
  void linkIsFixedDuringAFailoverAndTheFixReachesNoLaterBuild() throws Exception {
    createWorkspace();
    CompletableFuture<CommandResult> debugBuild =
        CompletableFuture.supplyAsync(
            () ->
                runBazel(
                    List.of("--debug", "--on-failure", "freeze"), "build", ":app", ":greet.o"));
    Polling.waitUntil(
        "the run", () -> debugBuild.isDone() || !cluster.getClient().listRuns().runs().isEmpty());
    assertThat(debugBuild).as(() -> debugBuild.join().toString()).isNotDone();
    TestRun run = new TestRun(cluster, "r-1");
    // Bazel's first start extracts it, which takes long on a loaded machine.
    RunStatus frozen =
        cluster.getClient().waitForRun(run.id(), WaitCondition.FROZEN, cli.timeout());
    assertThat(frozen.breakpointHits())
        .extracting(RunStatus.Hit::task)
        .containsExactly("//:app/Link/app");

    cluster.killNode(cluster.findLeader().id());
    cli.run(
            "restart",
            run.id(),
            "//:app/Link/app",
            "--input",
            "greet.c",
            "--command",
            "bin=$(dirname $(find . -name main.o)); cc $bin/main.o greet.c -o $bin/app")
        .expectSuccess();
    run.resume();

    debugBuild.join().expectSuccess();
    assertThat(runApp()).isEqualTo("hello\n");
    assertThat(run.getState()).isEqualTo("succeeded");

    assertThat(runBazel(List.of(), "build", ":app").expectExitCode(1).stderr())
        .contains("undefined reference to", "Run r-2", "failed");
    assertThat(
            new TestRun(cluster, "r-2")
                .runJson("explain", "//:main.o/Compile/main.o")
                .path("decision")
                .asText())
        .isEqualTo("cached");

    Files.writeString(workspace.resolve("BUILD"), BUILD_FILE.formatted("':main.o', ':greet.o'"));
    runBazel(List.of(), "build", "--remote_cache_compression", ":app").expectSuccess();
    runBazel(List.of(), "clean").expectSuccess();
    assertThat(runBazel(List.of(), "build", "--disk_cache=", ":app").expectSuccess().stderr())
        .contains("3 remote cache hit");
    assertThat(runApp()).isEqualTo("hello\n");
  }

  private void createWorkspace() throws IOException {
    Files.writeString(workspace.resolve("WORKSPACE"), "");
    Files.writeString(
        workspace.resolve(".bazelrc"),
        "common --noenable_bzlmod --experimental_repository_disable_download\nbuild --disk_cache="
            + cluster.createDirectory("disk-cache"));
    Files.writeString(workspace.resolve("rules.bzl"), RULES);
    Files.writeString(workspace.resolve("BUILD"), BUILD_FILE.formatted("':main.o'"));
    Files.writeString(
        workspace.resolve("main.c"), "void greet(void);\nint main(void) { greet(); }\n");
    Files.writeString(
        workspace.resolve("greet.c"),
        "#include <stdio.h>\nvoid greet(void) { puts(\"hello\"); }\n");
  }

  private CommandResult runBazel(List<String> options, String... bazelArguments) {
    List<String> arguments = new ArrayList<>(List.of("bazel", "--bazel", BAZEL_PROGRAM));
    arguments.addAll(options);
    arguments.addAll(
        List.of(
            "--nohome_rc",
            "--nosystem_rc",
            "--output_base=" + outputBase,
            "--max_idle_secs=300",
            "--local_startup_timeout_secs=200",
            "--connect_timeout_secs=100",
            "--host_jvm_args=-XX:TieredStopAtLevel=1"));
    arguments.addAll(List.of(bazelArguments));
    return cli.run(arguments.toArray());
  }

  private String runApp() {
    return CommandRunner.forProgram(workspace.resolve("bazel-bin/app"))
        .run()
        .expectSuccess()
        .stdout();
  }
}
