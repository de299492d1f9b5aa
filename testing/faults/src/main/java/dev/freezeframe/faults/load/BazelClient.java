package dev.freezeframe.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.freezeframe.api.Json;
import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.benchmarks.run.ParallelCalls;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.RunKind;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds workloads without channels and sources, one at a time, in one Bazel workspace. */
public final class BazelClient implements AutoCloseable {
  static final String MNEMONIC = "Task";

  private static final Duration BUILD_TIMEOUT = Duration.ofMinutes(10);
  private static final String RULES =
      """
      def _run_task(context):
          output = context.actions.declare_file(context.label.name)
          context.actions.run(
              executable = "/bin/sh",
              arguments = ["-c", "exec ./task"],
              inputs = context.files.srcs,
              outputs = [output],
              env = context.attr.env,
              mnemonic = "%s",
          )
          return DefaultInfo(files = depset([output]))

      run_task = rule(_run_task, attrs = {"env": attr.string_dict(), "srcs": attr.label_list(allow_files = True)})
      """
          .formatted(MNEMONIC);

  private final Driver driver;
  private final String program;
  private final TemporaryDirectory directory = TemporaryDirectory.create();
  private final Path workspace;

  /** {@code program} is Bazel's executable. */
  public BazelClient(Driver driver, String program) throws IOException {
    this.driver = driver;
    this.program = program;
    workspace = Files.createDirectory(directory.path().resolve("workspace"));
    driver.copyTaskProgram(workspace);
    Files.writeString(workspace.resolve("WORKSPACE"), "");
    Files.writeString(workspace.resolve("rules.bzl"), RULES);
    Files.writeString(
        workspace.resolve(".bazelrc"),
        "common --noenable_bzlmod --experimental_repository_disable_download\n");
  }

  /** Debugs a paused run until it has finished. */
  public interface Debugger {
    void debugRun(RecordedRun run) throws IOException, InterruptedException;
  }

  /** Builds {@code tasks}, and records the outputs that Bazel has downloaded. */
  public void runBuild(List<TaskSpec> tasks, Debugger debugger)
      throws IOException, InterruptedException {
    String target = "build-" + UUID.randomUUID();
    Files.writeString(workspace.resolve("BUILD"), formatBuildFile(tasks, target));
    long startMs = ClockAnchor.readMonotonicMs();
    FutureTask<CommandResult> build =
        new FutureTask<>(() -> runBazel(List.of("--paused"), "build", ":" + target));
    Thread.ofPlatform().daemon().start(build);
    try {
      Optional<String> id = waitForRun(target, build);
      if (id.isEmpty()) {
        ParallelCalls.getResult(build).expectExitCode(Driver.UNREACHABLE_EXIT_CODE);
        return;
      }
      RecordedRun run =
          driver.recordSubmission(id.get(), startMs, tasks, RunKind.BAZEL, driver.getTick());
      debugger.debugRun(run);
      ParallelCalls.getResult(build).expectSuccess();
      Set<String> taskNames = tasks.stream().map(TaskSpec::name).collect(Collectors.toSet());
      run.recordCompletion(
          () ->
              ArtifactReader.readArtifacts(
                  workspace.resolve(FileLayout.BAZEL.outputPrefix), taskNames::contains));
      run.requestDeletion();
    } finally {
      build.cancel(true);
    }
  }

  /** Returns nothing if the command has ended first. */
  private Optional<String> waitForRun(String target, FutureTask<CommandResult> build) {
    Driver.waitUntil("the run of " + target, () -> build.isDone() || findRun(target).isPresent());
    return build.isDone() ? Optional.empty() : findRun(target);
  }

  private Optional<String> findRun(String target) {
    return Driver.retryRequest(driver.getClient()::listRuns).runs().stream()
        .filter(run -> run.name().endsWith(target))
        .map(RunSummary::run)
        .findFirst();
  }

  private String formatBuildFile(List<TaskSpec> tasks, String target) {
    StringBuilder text = new StringBuilder("load(':rules.bzl', 'run_task')\n");
    for (TaskSpec task : tasks) {
      // The further variable keeps each build's actions out of every cache.
      Map<String, String> environment = new HashMap<>(Map.of("BUILD_TARGET", target));
      driver
          .createEnvironment(task, FileLayout.BAZEL, driver.getTick())
          .forEach((name, value) -> environment.put(name, value.toString()));
      text.append(
          "run_task(name = '%s', srcs = %s, env = %s)\n"
              .formatted(
                  task.name(),
                  formatValue(Stream.concat(Stream.of("task"), task.producers().stream()).toList()),
                  formatValue(environment)));
    }
    return text
        + "filegroup(name = '%s', srcs = %s)\n"
            .formatted(target, formatValue(tasks.stream().map(TaskSpec::name).toList()));
  }

  /** JSON's lists and maps of strings are valid Starlark. */
  private static String formatValue(Object value) {
    return new String(Json.toBytes(value), UTF_8);
  }

  private CommandResult runBazel(List<String> options, String... bazelArguments) {
    List<String> startupOptions =
        List.of(
            "--nohome_rc",
            "--nosystem_rc",
            "--output_base=" + directory.path().resolve("output-base"),
            "--max_idle_secs=300",
            "--host_jvm_args=-XX:TieredStopAtLevel=1");
    return driver
        .createLauncher()
        .withTimeout(BUILD_TIMEOUT)
        .withWrapper("env", "--chdir", workspace)
        .run(
            Stream.of(
                    List.of("bazel", "--bazel", program),
                    options,
                    startupOptions,
                    List.of(bazelArguments))
                .flatMap(List::stream)
                .toArray());
  }

  /** Also ends Bazel's server. */
  @Override
  public void close() {
    runBazel(List.of(), "clean", "--expunge").expectSuccess();
    directory.close();
  }
}
