package dev.freezeframe.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.client.storage.DownloadClient;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.Polling;
import dev.freezeframe.fixture.TestCluster;
import dev.freezeframe.fixture.TestRun;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.protocol.BuildResultRequest;
import dev.freezeframe.protocol.EdgeResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A source directory with a build directory named {@code build} in it. */
record NinjaProject(TestCluster cluster, Path directory) {
  private static final String RULES =
      """
      rule sh
        command = $c
      rule cc
        command = cc -MD -MF $out.d -I. -c $in -o $out
        depfile = $out.d
        deps = gcc
      rule link
        command = cc $in -o $out
      """;

  NinjaProject(TestCluster cluster) {
    this(cluster, cluster.createDirectory("project"));
  }

  /** Ninja builds need overlay mounts in a namespace, which many containers forbid. */
  static boolean areNamespacesPermitted() {
    return CommandRunner.forProgram("unshare").run("--map-root-user", "--mount", "true").exitCode()
        == 0;
  }

  static void assumeInstalled(String... programs) {
    for (String program : programs) {
      assumeTrue(
          CommandRunner.forProgram("sh").run("-c", "command -v " + program).exitCode() == 0,
          program + " is not installed");
    }
  }

  /** Returns the options of a command that has only {@code targets}. */
  static BuildOptions createBuildOptions(List<String> targets) {
    return new BuildOptions(
        targets,
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        Map.of(),
        List.of(),
        Optional.empty(),
        false,
        Optional.empty(),
        0,
        Set.of(),
        Set.of());
  }

  Path getBuildDirectory() {
    return directory.resolve("build");
  }

  Path resolveOutput(String path) {
    return getBuildDirectory().resolve(path);
  }

  /** Returns where a task with a debugging change has left a file that was not published. */
  Path resolveWithheldOutput(String path) {
    return resolveOutput(".freezeframe-ninja/withheld").resolve(path);
  }

  Path writeFile(String path, String content) throws IOException {
    Path file = directory.resolve(path);
    Files.createDirectories(file.resolveSibling(""));
    return Files.writeString(file, content);
  }

  /**
   * The edges may use the rules {@code sh}, with the command in {@code c}, {@code cc} and {@code
   * link}.
   */
  void writeManifest(String edges) throws IOException {
    writeFile("build/build.ninja", RULES + edges);
  }

  CommandResult runNinja(Object... arguments) {
    return cluster.runCommand(
        "ninja",
        Stream.concat(Stream.of("-C", getBuildDirectory().toString()), Stream.of(arguments))
            .toArray());
  }

  /** Builds, and returns the IDs of the tasks that have executed a command. */
  Set<String> buildTargets(Object... arguments) {
    JsonNode status = runNinja(arguments).expectSuccess().parseJson();
    if (!status.has("run")) {
      return Set.of();
    }
    try {
      return new DownloadClient(cluster.getClient().getConnection())
              .downloadBuildResults(
                  status.path("run").asText(),
                  BuildResultRequest.getDefaultInstance(),
                  (entry, content) -> content.readContent(entry.getFile()))
              .getResultsList()
              .stream()
              .filter(result -> !result.getSkipped() && !result.getEdge().getPhony())
              .map(EdgeResult::getTaskName)
              .collect(Collectors.toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Builds, and expects a local edge and the sources that {@code ninja} leaves in a copy. */
  void expectSourcesOfNinja(Object... arguments) {
    assumeInstalled("ninja");
    NinjaProject reference = new NinjaProject(cluster);
    runScript("cp -a . %1$s && ninja -C %1$s/build".formatted(reference.directory()));

    assertThat(runNinja(arguments).expectSuccess().stderr())
        .contains("to ninja on this machine, because it");

    runScript("diff -r -x build -x .git . %s >&2".formatted(reference.directory()));
  }

  TestRun submitPaused() {
    return new TestRun(
        cluster, runNinja("--detach", "--paused").expectSuccess().parseJson().path("run").asText());
  }

  /** Returns a run that is frozen before {@code task} starts. */
  TestRun runUntilTask(String task) {
    TestRun run = submitPaused();
    run.runJson("break", task, "--once");
    run.resumeThroughApi();
    run.waitUntilFrozen();
    return run;
  }

  TestRun waitForFrozenRun() {
    String name = getBuildDirectory().toString();
    return await()
        .atMost(Polling.TIMEOUT)
        .until(
            () ->
                cluster.getClient().listRuns().runs().stream()
                    .filter(run -> run.name().equals(name) && run.state() == RunState.FROZEN)
                    .map(run -> new TestRun(cluster, run.run()))
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  void resumeAndAttach(TestRun run) {
    run.resumeThroughApi();
    runNinja("--attach", run.id()).expectSuccess();
  }

  /** Returns the output of a shell script that runs in the project's directory. */
  String runScript(String script) {
    return CommandRunner.forProgram("env")
        .run("--chdir", directory, "sh", "-c", script)
        .expectSuccess()
        .stdout();
  }

  String runProgram(String path) {
    return CommandRunner.forProgram(resolveOutput(path)).run().expectSuccess().stdout();
  }
}
