package dev.freezeframe.faults.load;

import static java.util.stream.Collectors.toSet;

import dev.freezeframe.api.run.RunSummary;
import dev.freezeframe.benchmarks.run.ParallelCalls;
import dev.freezeframe.faults.history.ClockAnchor;
import dev.freezeframe.faults.history.Event.Artifact;
import dev.freezeframe.faults.history.Event.UndeclaredOutputs;
import dev.freezeframe.faults.history.RunKind;
import dev.freezeframe.faults.history.TaskSpec;
import dev.freezeframe.fixture.CommandResult;
import dev.freezeframe.fixture.CommandRunner;
import dev.freezeframe.fixture.TemporaryDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * Builds a generated project with {@code freezeframe ninja}. The command runs while the build is
 * debugged, so it downloads results that restarts then supersede.
 */
public final class NinjaClient implements AutoCloseable {
  /** A repeated command was refused, because its files differ from those of the first one. */
  static final class IdempotencyConflictException extends RuntimeException {
    private static final long serialVersionUID = 1;

    IdempotencyConflictException(String message) {
      super(message);
    }
  }

  private static final Duration BUILD_TIMEOUT = Duration.ofMinutes(10);

  private final Driver driver;
  private final TemporaryDirectory project = TemporaryDirectory.create();
  private final Path buildDirectory;
  private final CommandRunner launcher;

  /** Has the epoch in which the command saw the run succeed. */
  private final FutureTask<Long> build;

  public NinjaClient(Driver driver) throws IOException {
    this.driver = driver;
    buildDirectory = Files.createDirectory(project.path().resolve("build")).toRealPath();
    launcher = driver.createLauncher().withTimeout(BUILD_TIMEOUT);
    build =
        new FutureTask<>(
            () ->
                runNinja(
                        launcher,
                        buildDirectory,
                        "--paused",
                        "--idempotency-key=" + UUID.randomUUID(),
                        "--source-directory=" + project.path())
                    .parseJson()
                    .required("epoch")
                    .asLong());
  }

  /** Starts the command, and returns its run, which is paused. */
  public RecordedRun startBuild(List<TaskSpec> tasks, boolean usesDyndep, Random random)
      throws IOException {
    driver.copyTaskProgram(project.path());
    for (String header : Workloads.HEADERS) {
      Driver.writeSource(
          buildDirectory.resolve(FileLayout.NINJA.getPath(header)).normalize(), header, 0);
    }
    Files.writeString(
        buildDirectory.resolve("build.ninja"),
        new NinjaManifest(driver, tasks, usesDyndep).formatManifest(random));
    long startMs = ClockAnchor.readMonotonicMs();
    return driver.recordSubmission(startCommand(), startMs, tasks, RunKind.NINJA, driver.getTick());
  }

  Path getBuildDirectory() {
    return buildDirectory;
  }

  /** Returns the ID of the run, which is paused. */
  String startCommand() {
    Thread.ofPlatform().daemon().start(build);
    return Driver.waitForValue("the run of " + buildDirectory, this::findRun);
  }

  /** Returns whether the command has succeeded, and throws if it has failed. */
  boolean hasCommandSucceeded() throws InterruptedException {
    if (!build.isDone()) {
      return false;
    }
    if (build.state() == Future.State.FAILED
        && build.exceptionNow() instanceof IdempotencyConflictException conflict) {
      throw conflict;
    }
    ParallelCalls.getResult(build);
    return true;
  }

  void buildAgain() {
    runNinja(launcher, buildDirectory, "--source-directory=" + project.path());
  }

  private Optional<String> findRun() throws InterruptedException {
    if (build.isDone()) {
      throw new IllegalStateException(
          "the paused build ended in epoch " + ParallelCalls.getResult(build));
    }
    return Driver.retryRequest(driver.getClient()::listRuns).runs().stream()
        .filter(run -> run.name().equals(buildDirectory.toString()))
        .map(RunSummary::run)
        .findFirst();
  }

  /** Records what the command wrote for the finished {@code run}, and deletes the run. */
  public void completeBuild(RecordedRun run) throws IOException, InterruptedException {
    Path copyDirectory = buildDirectory.resolve(FileLayout.NINJA.copyPrefix);
    if (ParallelCalls.getResult(build) != run.readStatus().epoch()) {
      // The command exited before the last restart, so the copies that it wrote were current.
      new TemporaryDirectory(copyDirectory).close();
      runNinja(launcher, buildDirectory, "--attach=" + run.getId());
    }

    Set<String> taskNames = run.getTasks().stream().map(TaskSpec::name).collect(toSet());
    run.recordCompletion(() -> ArtifactReader.readArtifacts(buildDirectory, taskNames::contains));
    Path withheldDirectory =
        buildDirectory.resolve(".freezeframe-ninja/withheld").resolve(FileLayout.NINJA.copyPrefix);
    driver
        .getLog()
        .appendEvent(
            new UndeclaredOutputs(
                run.getId(), readCopies(copyDirectory), readCopies(withheldDirectory)));
    run.requestDeletion();
  }

  private static List<Artifact> readCopies(Path directory) throws IOException {
    return Files.exists(directory) ? ArtifactReader.readArtifacts(directory, _ -> true) : List.of();
  }

  /** Repeats the command while the cluster is unreachable. */
  static CommandResult runNinja(CommandRunner launcher, Path buildDirectory, String... options) {
    Object[] arguments =
        Stream.concat(
                Stream.of("ninja", "--json", "-C", buildDirectory.toString()), Stream.of(options))
            .toArray();
    return Driver.waitForValue(
        "the outputs in " + buildDirectory,
        () -> {
          CommandResult result = launcher.run(arguments);
          if (result.exitCode() == Driver.UNREACHABLE_EXIT_CODE) {
            Driver.printProgress(
                "retrying ninja: " + result.stderr().lines().reduce("", (_, last) -> last));
            return Optional.empty();
          }
          if (result.stderr().contains("error: idempotency key")) {
            throw new IdempotencyConflictException(result.stderr());
          }
          return Optional.of(result.expectSuccess());
        });
  }

  @Override
  public void close() {
    build.cancel(true);
    project.close();
  }
}
