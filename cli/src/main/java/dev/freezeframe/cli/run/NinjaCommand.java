package dev.freezeframe.cli.run;

import dev.freezeframe.action.OutputGlobs;
import dev.freezeframe.api.breakpoint.BreakpointInfo;
import dev.freezeframe.api.breakpoint.BreakpointRequest;
import dev.freezeframe.api.command.CommandRequest;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.cli.cluster.ClusterAccess;
import dev.freezeframe.cli.cluster.PendingAccess;
import dev.freezeframe.cli.command.CliCommand;
import dev.freezeframe.cli.command.CommandContext;
import dev.freezeframe.cli.command.CommandException;
import dev.freezeframe.cli.command.ExitCode;
import dev.freezeframe.cli.command.SubmissionOptions;
import dev.freezeframe.cli.output.Output;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.text.StatusText;
import dev.freezeframe.client.toolchain.ToolchainPlanner;
import dev.freezeframe.files.FileTrees;
import dev.freezeframe.ninja.BuildOptions;
import dev.freezeframe.ninja.manifest.NinjaPaths;
import dev.freezeframe.ninja.run.BuildLoader;
import dev.freezeframe.ninja.run.ClientEnvironment;
import dev.freezeframe.ninja.run.NinjaBuild;
import dev.freezeframe.ninja.run.PlannedRun;
import dev.freezeframe.ninja.run.RunFollower;
import dev.freezeframe.ninja.run.RunOutcome;
import dev.freezeframe.ninja.run.RunReviser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code freezeframe ninja}. */
@Command(
    description = "Run a Ninja build on the cluster and leave its outputs where ninja would.",
    footer = "%nWith no cluster configured, a local one is started and stopped.")
public final class NinjaCommand extends CliCommand {
  /** Each further run has the edges that the dyndep files of the one before have named. */
  private static final int MAX_RUN_COUNT = 100;

  /** A file can take three runs, and a run with one version of it can read further files. */
  private static final int MAX_MIXED_RUN_COUNT = 6;

  @Parameters(
      paramLabel = "TARGET",
      description = "What to build. Default: the manifest's default targets.")
  List<String> targets = new ArrayList<>();

  @Option(
      names = "-C",
      paramLabel = "DIRECTORY",
      description = "The build directory. Default: the current one.")
  Path buildDirectory = Path.of("");

  @Option(names = "-f", paramLabel = "FILE", description = "The manifest. Default: build.ninja.")
  String manifestName = "build.ninja";

  @Option(
      names = "-k",
      paramLabel = "N",
      arity = "0..1",
      fallbackValue = "0",
      description = "Unless N is 1, finish the independent tasks after a failure.")
  int maxFailureCount = 1;

  @Option(
      names = "-j",
      paramLabel = "N",
      description = "Run N tasks at a time. Default: 0, no limit.")
  int maxJobCount;

  @Option(names = "-n", description = "List the edges that may have to run, and run none.")
  boolean dryRun;

  @Option(
      names = {"-v", "--verbose"},
      description = "Print the command of each edge that is not up to date.")
  boolean verbose;

  @Option(
      names = "-d",
      paramLabel = "MODE",
      description = "explain: print why each edge is not up to date.")
  @Nullable String debugMode;

  @Option(
      names = "--rebuild",
      description = "Also run the edges that are up to date. Implies --no-cache.")
  boolean rebuild;

  @Option(
      names = "--all-edges",
      description = "Give every up-to-date edge a task, so that a restart can reach it.")
  boolean includesAllEdges;

  @Option(
      names = {"--test", "--ctest"},
      description = "Run each CTest or Meson test as a task, after all targets.")
  boolean runsTests;

  @Option(
      names = {"--test-regex", "--ctest-regex"},
      paramLabel = "REGEX",
      description = "Like --test, for the tests whose names match.")
  @Nullable String testPattern;

  @Option(
      names = "--junit-xml",
      paramLabel = "FILE",
      description = "Write the results of the tests to this file.")
  @Nullable Path junitFile;

  @Option(
      names = "--download",
      paramLabel = "GLOB",
      description = "Write only the declared outputs that match. No edge becomes up to date.")
  List<String> downloadGlobs = new ArrayList<>();

  @Option(names = "--no-download", description = "Like --download, but write no output.")
  boolean downloadsNothing;

  @Option(
      names = "--label",
      paramLabel = "NAME=VALUE",
      description = "Use only workers that have this label.")
  Map<String, String> labels = new LinkedHashMap<>();

  @Option(
      names = "--env",
      paramLabel = "NAME[=VALUE]",
      mapFallbackValue = ClientEnvironment.INHERITED_VALUE,
      description = "Set an environment variable of every task. Default value: the current one.")
  Map<String, String> environment = new LinkedHashMap<>();

  @Option(
      names = "--host-path",
      paramLabel = "PATH",
      description = "Let tasks see this absolute path in their worker's /tmp or /dev/shm.")
  List<String> hostPaths = new ArrayList<>();

  @Option(
      names = "--fixed-path",
      paramLabel = "PATH",
      description = "Compile as if the project were at this path, so that checkouts share results.")
  @Nullable String fixedPath;

  @Option(
      names = "--source-directory",
      paramLabel = "DIRECTORY",
      description = "Upload this directory instead of the detected ones.")
  List<Path> sourceDirectories = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "PATH",
      description = "Do not upload this file or directory.")
  List<Path> excludedPaths = new ArrayList<>();

  @Option(
      names = "--include",
      paramLabel = "PATH",
      description = "Upload this file or directory even if it looks like a secret.")
  List<Path> includedPaths = new ArrayList<>();

  @Option(names = "--detach", description = "Return once the run has been submitted.")
  boolean detach;

  @Option(
      names = "--attach",
      paramLabel = "RUN",
      description = "Submit nothing; wait for this run and write its outputs.")
  @Nullable String attachedRun;

  @Mixin SubmissionOptions submissionOptions = new SubmissionOptions();

  /** See {@link BuildOptions#pinnedNames}. */
  private final Set<String> pinnedNames = new HashSet<>();

  @Override
  protected ExitCode executeCommand(CommandContext context)
      throws IOException, InterruptedException {
    Output output = context.output();
    checkResultOptions();
    if (attachedRun != null) {
      if (detach || dryRun || !targets.isEmpty()) {
        throw CommandException.forInvalidInput(
            "--attach takes neither targets nor --detach nor -n");
      }
      try (BuildLoader loader =
              new BuildLoader(buildDirectory, manifestName, output::printProgress);
          FreezeframeClient client = context.connectClient()) {
        return reportOutcome(
            loader.collectSubmittedRun(
                client, attachedRun, findSelection(), createFollower(client, attachedRun, output)),
            output);
      }
    }
    return buildTargets(context, output);
  }

  private void checkResultOptions() throws IOException {
    if (downloadsNothing && !downloadGlobs.isEmpty()) {
      throw CommandException.forInvalidInput("--no-download excludes --download");
    }
    if (detach && (junitFile != null || findSelection().isPresent())) {
      throw CommandException.forInvalidInput(
          "--detach takes neither --junit-xml nor --download nor --no-download; pass them with --attach");
    }
    if (junitFile != null && !dryRun) {
      if (attachedRun == null && !runsTests && testPattern == null) {
        throw CommandException.forInvalidInput(
            "--junit-xml needs --test, --test-regex or --attach");
      }
      // A command that fails early must not leave the report of an earlier one.
      if (Files.isRegularFile(junitFile, LinkOption.NOFOLLOW_LINKS)) {
        Files.delete(junitFile);
      }
    }
  }

  private ExitCode buildTargets(CommandContext context, Output output)
      throws IOException, InterruptedException {
    // A temporary local cluster ends with its command.
    boolean mayReuseRun = !dryRun && context.configFile().isPresent();
    int runCount = 0;
    int rescanCount = 0;
    int mixedRunCount = 0;
    List<BreakpointInfo> breakpoints = List.of();
    while (true) {
      try (PendingAccess access = PendingAccess.startConnecting(context);
          BuildLoader loader =
              new BuildLoader(buildDirectory, manifestName, output::printProgress)) {
        Optional<NinjaBuild> loaded = loader.loadForNewRun(createBuildOptions());
        if (loaded.isEmpty()) {
          return reportUpToDate(loader, output);
        }
        NinjaBuild build = loaded.get();
        findSelection().ifPresent(build::checkSelection);
        Optional<RunStatus> interrupted =
            mayReuseRun && build.hasInterruptedCommand()
                ? build.findInterruptedRun(access.getConfigured().getClient())
                : Optional.empty();
        // The outputs of a finished run would all be downloaded.
        interrupted =
            interrupted.filter(status -> findSelection().isEmpty() || !status.state().isFinished());
        mayReuseRun = false;
        if (interrupted.isPresent() && interrupted.get().state().isFinished()) {
          build.collectInterruptedRun(access.getConfigured().getClient(), interrupted.get());
          continue;
        }
        Optional<PlannedRun> run =
            build.planRun(
                () ->
                    context
                        .configFile()
                        .filter(_ -> !dryRun)
                        .map(_ -> access.getConfigured().getClient()));
        if (run.isEmpty()) {
          loader.buildDeferredEdges(Optional.empty());
          return reportUpToDate(loader, output);
        }
        if (dryRun) {
          loader.buildDeferredEdges(Optional.empty());
          return reportDryRun(run.get(), output);
        }
        if (detach) {
          return submitDetached(build, run.get(), access, output);
        }
        RunReviser reviser =
            new RunReviser(
                loader,
                createBuildOptions(BuildOptions.Mode.REVISION),
                createSubmitOptions(1, false).noCache(),
                build,
                run.get(),
                output::printProgress);
        RunOutcome outcome =
            executeRun(
                reviser, build, run.get(), interrupted, access, runCount + 1, breakpoints, output);
        runCount++;
        RunStatus status = outcome.status();
        breakpoints = status.breakpoints();

        boolean hasNewEdges = reviser.needsAnotherRun();
        boolean isMixed = !outcome.mixedNames().isEmpty();
        if (isMixed) {
          output.printProgress(
              "The tasks of run %s have used several versions of %s, so those edges are not up to date"
                  .formatted(status.run(), ToolchainPlanner.formatNames(outcome.mixedNames())));
        }
        boolean isIncomplete =
            hasNewEdges
                || outcome.isDiscarded()
                || outcome.isUnconfirmed()
                || (isMixed && status.state() == RunState.SUCCEEDED);
        if (status.state() == RunState.CANCELLED || !isIncomplete) {
          if (status.state() == RunState.SUCCEEDED) {
            loader.buildDeferredEdges(Optional.of(status));
          }
          return reportOutcome(outcome, output);
        }
        if (!status.overrides().isEmpty()) {
          throw new IOException(
              "the build needs another run, which would drop the changes of the restarts of %s. Apply them to the local files and build again"
                  .formatted(status.run()));
        }
        if (isMixed && ++mixedRunCount >= MAX_MIXED_RUN_COUNT) {
          throw new IOException(
              "the tasks still use several versions of %s after %d runs. Select uniform workers with --label"
                  .formatted(ToolchainPlanner.formatNames(outcome.mixedNames()), mixedRunCount));
        }
        pinnedNames.addAll(outcome.mixedNames());
        if (runCount >= MAX_RUN_COUNT) {
          throw new IOException(
              "the build is incomplete, because it still finds further edges after %d runs"
                  .formatted(MAX_RUN_COUNT));
        }
        if (hasNewEdges) {
          output.printProgress("A dyndep file names further edges, so the build continues");
        } else if (!isMixed && !outcome.isDiscarded()) {
          output.printProgress(
              "Run %s may have read outdated host files, so the build continues"
                  .formatted(status.run()));
        }
      } catch (PlannedRun.OutdatedScanException e) {
        if (++rescanCount > PlannedRun.MAX_RESCAN_COUNT) {
          throw e;
        }
        output.printProgress(e.getMessage() + ", so the files are scanned again");
      }
    }
  }

  private static ExitCode reportUpToDate(BuildLoader loader, Output output) {
    output.printResult(
        new TreeMap<>(Map.of("state", "succeeded", "up_to_date", true, "task_counts", Map.of())),
        () -> List.of(loader.hasLocalEdges() ? "No work for the cluster." : "No work to do."));
    return ExitCode.SUCCESS;
  }

  private ExitCode reportDryRun(PlannedRun run, Output output) {
    List<PlannedRun.OutdatedEdge> edges = run.listOutdatedEdges();
    output.printResult(
        Map.of(
            "edges",
            edges.stream()
                .map(
                    edge ->
                        new TreeMap<>(
                            Map.of(
                                "task",
                                edge.task(),
                                "command",
                                edge.command(),
                                "reason",
                                edge.reason())))
                .toList()),
        () -> edges.stream().map(edge -> verbose ? edge.command() : edge.task()).toList());
    return ExitCode.SUCCESS;
  }

  private ExitCode submitDetached(
      NinjaBuild build, PlannedRun run, PendingAccess access, Output output)
      throws IOException, InterruptedException {
    try (ClusterAccess cluster = access.getConfigured()) {
      RunStatus status =
          build.submitDetachedRun(
              cluster.getClient(), run, createSubmitOptions(1, /* inheritsBreakpoints= */ false));
      output.printResult(status, () -> StatusText.formatStatus(status));
      output.printProgress(
          "To write its outputs: freezeframe ninja -C %s --attach %s"
              .formatted(
                  NinjaPaths.quoteForShell(build.getBuildDirectory().toString()), status.run()));
      return ExitCode.SUCCESS;
    }
  }

  private RunOutcome executeRun(
      RunReviser reviser,
      NinjaBuild build,
      PlannedRun run,
      Optional<RunStatus> interrupted,
      PendingAccess access,
      int runCount,
      List<BreakpointInfo> breakpoints,
      Output output)
      throws IOException, InterruptedException {
    SubmitOptions options = createSubmitOptions(runCount, !breakpoints.isEmpty());
    try (ClusterAccess cluster = access.getConfiguredOrStart()) {
      if (interrupted.isPresent()) {
        String runId = interrupted.get().run();
        if (build.adoptInterruptedRun(interrupted.get(), run, options)) {
          output.printProgress("Continuing with run " + runId + ", whose command was interrupted");
          return followBuild(reviser, cluster.getClient(), runId, output);
        }
        output.printProgress(
            "Run %s of an interrupted command has other files or options. To end it: freezeframe cancel %s"
                .formatted(runId, runId));
      }
      RunStatus status = build.submitRun(cluster.getClient(), run, options);
      if (!breakpoints.isEmpty()) {
        status = resumeWithBreakpoints(cluster.getClient(), status.run(), breakpoints);
      }
      output.printProgress(StatusText.formatSubmission(status));
      return followBuild(reviser, cluster.getClient(), status.run(), output);
    }
  }

  private static RunStatus resumeWithBreakpoints(
      FreezeframeClient client, String run, List<BreakpointInfo> breakpoints) {
    for (BreakpointInfo breakpoint : breakpoints) {
      client.setBreakpoint(
          run,
          BreakpointRequest.of(
              breakpoint.glob(), breakpoint.at(), breakpoint.condition(), breakpoint.once()));
    }
    return client.resumeRun(run, CommandRequest.newBuilder().build());
  }

  private RunOutcome followBuild(
      RunReviser reviser, FreezeframeClient client, String run, Output output)
      throws IOException, InterruptedException {
    return reviser.collectOutputs(
        client, run, findSelection(), createFollower(client, run, output));
  }

  private static RunFollower createFollower(FreezeframeClient client, String run, Output output) {
    return listener -> ProgressPrinter.followRun(client, run, output, listener);
  }

  private Optional<OutputGlobs> findSelection() {
    return Optional.of(
            new OutputGlobs(downloadGlobs.stream().map(FileTrees::canonicalizePath).toList()))
        .filter(_ -> downloadsNothing || !downloadGlobs.isEmpty());
  }

  private ExitCode reportOutcome(RunOutcome outcome, Output output) throws IOException {
    RunStatus status = outcome.status();
    if (junitFile != null) {
      outcome.tests().writeJunitXml(junitFile);
    }
    output.printProgress(outcome.tests().formatSummary());
    output.printResult(status, () -> StatusText.formatStatus(status));
    return ExitCode.forState(status.state(), RunState.SUCCEEDED);
  }

  private Set<BuildOptions.Mode> selectModes() {
    Set<BuildOptions.Mode> modes = EnumSet.noneOf(BuildOptions.Mode.class);
    if (debugMode != null) {
      if (!debugMode.equals("explain")) {
        throw CommandException.forInvalidInput(
            "-d supports only \"explain\", not \"" + debugMode + "\"");
      }
      modes.add(BuildOptions.Mode.EXPLAIN);
    }
    if (dryRun) {
      modes.add(BuildOptions.Mode.DRY_RUN);
    }
    if (detach) {
      modes.add(BuildOptions.Mode.DETACHED);
    }
    SubmitOptions submission = submissionOptions.toSubmitOptions();
    if (includesAllEdges
        || detach
        || submission.paused()
        || submission.onFailure() == OnFailure.FREEZE
        || submission.onFailure() == OnFailure.HOLD) {
      modes.add(BuildOptions.Mode.ALL_EDGES);
    }
    if (verbose) {
      modes.add(BuildOptions.Mode.VERBOSE);
    }
    return modes;
  }

  private BuildOptions createBuildOptions(BuildOptions.Mode... furtherModes) {
    Set<BuildOptions.Mode> modes = selectModes();
    modes.addAll(List.of(furtherModes));
    if (fixedPath != null && !fixedPath.matches("[\\w./+-]+")) {
      throw CommandException.forInvalidInput(
          "--fixed-path takes only letters, digits and _./+-, but is \"" + fixedPath + "\"");
    }
    if (maxJobCount < 0) {
      throw CommandException.forInvalidInput("-j must be at least 0, but is " + maxJobCount);
    }
    return new BuildOptions(
        targets,
        sourceDirectories,
        excludedPaths,
        includedPaths,
        new ClientEnvironment(System.getenv()).createTaskEnvironment(environment),
        labels,
        hostPaths,
        Optional.ofNullable(fixedPath),
        rebuild,
        Optional.ofNullable(testPattern).or(() -> runsTests ? Optional.of(".") : Optional.empty()),
        maxJobCount,
        Set.copyOf(pinnedNames),
        modes);
  }

  /**
   * Each run of one command needs an idempotency key of its own, and only the first stays paused.
   */
  private SubmitOptions createSubmitOptions(int runCount, boolean inheritsBreakpoints) {
    SubmitOptions options = submissionOptions.toSubmitOptions();
    String key = options.idempotencyKey();
    return new SubmitOptions(
        runCount == 1 ? options.paused() : inheritsBreakpoints,
        maxFailureCount != 1 && options.onFailure() == OnFailure.STOP
            ? OnFailure.CONTINUE
            : options.onFailure(),
        key == null || runCount == 1 ? key : key + "." + runCount,
        options.noCache() || rebuild,
        options.coOwners(),
        options.priority());
  }
}
