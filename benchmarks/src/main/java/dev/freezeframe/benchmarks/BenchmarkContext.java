package dev.freezeframe.benchmarks;

import static java.util.Objects.requireNonNull;

import dev.freezeframe.api.profile.MachineProfile;
import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.report.RunFigures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.Progress;
import dev.freezeframe.benchmarks.run.RunVerifier;
import dev.freezeframe.benchmarks.run.VerifiedRun;
import dev.freezeframe.benchmarks.workload.TaskProgram;
import dev.freezeframe.benchmarks.workload.Workload;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.InspectionClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Submits and verifies the runs of one benchmark, and leaves none of them running. Thread-safe. */
final class BenchmarkContext implements AutoCloseable {
  private final CommonOptions options;
  private final FreezeframeClient client;
  private final Path directory;
  private final List<BenchmarkRun> runs = new CopyOnWriteArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(this::cancelRuns);

  private BenchmarkContext(CommonOptions options, FreezeframeClient client, Path directory) {
    this.options = options;
    this.client = client;
    this.directory = directory;
  }

  static BenchmarkContext open(CommonOptions options) throws IOException, InterruptedException {
    FreezeframeClient client =
        FreezeframeClient.connect(
            ClientConfig.load(options.getConfigFile()), Duration.ofMinutes(1));
    Path directory = Files.createTempDirectory("freezeframe-benchmark-");
    TaskProgram.compileProgram(directory);
    BenchmarkContext context = new BenchmarkContext(options, client, directory);
    Runtime.getRuntime().addShutdownHook(context.shutdownHook);
    return context;
  }

  FreezeframeClient getClient() {
    return client;
  }

  void addViolation(String violation) {
    violations.add(violation);
  }

  ClusterSize getClusterSize() {
    return ClusterSize.of(client.listNodes().nodes());
  }

  LocalReplicas getLocalReplicas() {
    return new LocalReplicas(
        client, requireNonNull(options.getConfigFile().toAbsolutePath().getParent()));
  }

  BenchmarkRun submitWorkload(Workload workload) throws IOException, InterruptedException {
    workload.setProgram(options.taskProgram);
    BenchmarkRun run =
        new BenchmarkRun(client, workload, workload.writeFile(directory), options.getTimeouts());
    runs.add(run);
    return run;
  }

  VerifiedRun verifyRun(BenchmarkRun run) throws IOException, InterruptedException {
    VerifiedRun verified = RunVerifier.verifyRun(run, options.getClockTolerance());
    violations.addAll(
        verified.violations().stream().map(violation -> run.getId() + ": " + violation).toList());
    return verified;
  }

  /** Finishes and verifies the benchmark's main run, and adds its load to {@code figures}. */
  VerifiedRun completeMainRun(BenchmarkRun run, Figures figures)
      throws IOException, InterruptedException {
    run.finishRun();
    Progress.printLine(run.getId() + ": verifying");
    VerifiedRun verified = verifyRun(run);
    RunFigures.putLoad(figures.getSection("load"), run, verified);
    return verified;
  }

  MachineProfile readMachineProfile(BenchmarkRun run) {
    return new InspectionClient(client.getConnection()).getMachineProfile(run.getId());
  }

  List<String> getViolations() {
    return List.copyOf(violations);
  }

  void deleteRun(BenchmarkRun run) {
    runs.remove(run);
    run.deleteRun();
  }

  void deleteRuns() {
    while (!runs.isEmpty()) {
      deleteRun(runs.getLast());
    }
  }

  @Override
  public void close() throws IOException {
    try (client;
        Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
      Files.delete(directory);
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      cancelRuns();
    }
  }

  private void cancelRuns() {
    runs.forEach(BenchmarkRun::cancelIfUnfinished);
  }
}
