package dev.freezeframe.benchmarks;

import com.google.protobuf.ByteString;
import dev.freezeframe.api.cluster.UserRole;
import dev.freezeframe.api.run.OnFailure;
import dev.freezeframe.api.run.RunState;
import dev.freezeframe.api.run.RunStatus;
import dev.freezeframe.api.run.SubmitOptions;
import dev.freezeframe.api.run.WaitCondition;
import dev.freezeframe.api.task.TaskQuery;
import dev.freezeframe.api.task.TaskStatus;
import dev.freezeframe.benchmarks.report.Figures;
import dev.freezeframe.benchmarks.run.BenchmarkRun;
import dev.freezeframe.benchmarks.run.ParallelCalls;
import dev.freezeframe.benchmarks.run.Stopwatch;
import dev.freezeframe.benchmarks.workload.FarmPlans;
import dev.freezeframe.benchmarks.workload.LiveWorkloadGenerator;
import dev.freezeframe.benchmarks.workload.Workload;
import dev.freezeframe.client.ClientConfig;
import dev.freezeframe.client.FreezeframeClient;
import dev.freezeframe.client.TokenClient;
import dev.freezeframe.protocol.WorkflowPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Many users build at once beside one large run, with tasks that take no time, so the leader works
 * at its capacity. A small run is paused and resumed throughout.
 */
@Command(name = "farm", description = "Many runs of uneven users and sizes.")
final class FarmBenchmark extends Benchmark {
  private static final int PROBE_TASK_COUNT = 10;
  private static final int WARM_UP_TASK_COUNT = 30_000;
  private static final double MEDIAN_TASK_COUNT = 1_500;
  private static final int MAX_TASK_COUNT = 30_000;
  private static final int SHORT_BUILD_TASK_COUNT = 21;
  private static final int SHORT_BUILD_COUNT = 20;
  private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A compressed plan, and the client of its user. */
  private record Build(FreezeframeClient client, ByteString plan, int taskCount) {
    Build(FreezeframeClient client, WorkflowPlan plan) {
      this(client, ByteString.copyFrom(FreezeframeClient.compressPlan(plan)), plan.getTasksCount());
    }
  }

  private record BuildTimes(double submitMs, double totalMs) {}

  @Option(names = "--runs", description = "The number of runs beside the large one.")
  private int runCount = 200;

  @Option(names = "--users", description = "The number of their users, whose shares are uneven.")
  private int userCount = 20;

  @Option(names = "--large-tasks", description = "The number of tasks of the large run.")
  private int largeTaskCount = 100_000;

  @Option(
      names = "--failover",
      description = "Kills the leader of a local cluster once a third of the runs have finished.")
  private boolean killsLeader;

  @Option(
      names = "--restart-replicas",
      description = "Kills and starts all replicas of a local cluster after the runs.")
  private boolean restartsReplicas;

  @Option(names = "--real-workers", description = "The workers execute the tasks' commands.")
  private boolean hasRealWorkers;

  private final List<FreezeframeClient> clients = new ArrayList<>();
  private final List<String> submittedRuns = new CopyOnWriteArrayList<>();
  private final AtomicInteger finishedCount = new AtomicInteger();

  @Override
  void measureFigures(BenchmarkContext context, Figures figures)
      throws IOException, InterruptedException {
    figures.getSection("load").putText("worker_kind", hasRealWorkers ? "real" : "simulated");
    try {
      createUsers(context);
      Workload probeWorkload =
          LiveWorkloadGenerator.createIdle(PROBE_TASK_COUNT, options.getHeartbeatInterval())
              .generateWorkload("probe", options.seed);
      BenchmarkRun probeRun =
          context.submitWorkload(hasRealWorkers ? probeWorkload : probeWorkload.omitProgram());
      probeRun.waitForLiveTasks();
      try (var probe = new PauseProbe(probeRun, figures.getSection("other_run_freeze_ms"))) {
        List<Build> builds = generateBuilds();
        probe.beginPhase("warm_up");
        executeBuild(
            new Build(
                clients.getFirst(),
                FarmPlans.createBuild("warm-up", options.scaleCount(WARM_UP_TASK_COUNT))));
        probe.beginPhase("peak");
        measurePeak(context, builds, probe, figures);
      }
      measureShortBuilds(context, figures);
      if (restartsReplicas) {
        measureRestart(context, probeRun, figures);
      }
      for (String run : submittedRuns) {
        checkAttempts(context, run);
      }
      probeRun.cancelIfUnfinished();
    } finally {
      clients.forEach(FreezeframeClient::close);
      submittedRuns.forEach(run -> removeRun(context.getClient(), run));
    }
  }

  private void createUsers(BenchmarkContext context) throws IOException {
    ClientConfig admin = ClientConfig.load(options.getConfigFile());
    var tokens = new TokenClient(context.getClient().getConnection());
    for (int user = 0; user <= userCount; user++) {
      String token = tokens.createToken("farm-" + user, UserRole.ENGINEER, /* replace= */ true);
      clients.add(
          FreezeframeClient.connect(
              new ClientConfig(admin.endpoints(), token, admin.caCertificate()), CLIENT_TIMEOUT));
    }
  }

  /** The first user has the large run. Of the others, user {@code n} has a share of about 1/n. */
  private List<Build> generateBuilds() {
    RandomGenerator random = new SplittableRandom(options.seed);
    List<Build> builds = new ArrayList<>();
    builds.add(new Build(clients.getFirst(), FarmPlans.createBuild("large", largeTaskCount)));
    while (builds.size() <= runCount) {
      int user = (int) Math.pow(userCount + 1, random.nextDouble());
      int taskCount =
          (int) Math.min(MEDIAN_TASK_COUNT * Math.exp(random.nextGaussian()), MAX_TASK_COUNT);
      builds.add(
          new Build(clients.get(user), FarmPlans.createBuild("build-" + builds.size(), taskCount)));
    }
    return builds;
  }

  private void measurePeak(
      BenchmarkContext context, List<Build> builds, PauseProbe probe, Figures figures)
      throws IOException, InterruptedException {
    int taskCount = builds.stream().mapToInt(Build::taskCount).sum();
    figures.getSection("load").putCount("runs", builds.size());
    figures.getSection("load").putCount("tasks", taskCount);
    finishedCount.set(0);
    Stopwatch stopwatch = Stopwatch.start();
    var execution =
        new FutureTask<>(() -> ParallelCalls.mapAll(builds, builds.size(), this::executeBuild));
    Thread.startVirtualThread(execution);
    if (killsLeader) {
      while (finishedCount.get() < builds.size() / 3 && !execution.isDone()) {
        Thread.sleep(POLL_INTERVAL);
      }
      ProcessHandle leader = context.getLocalReplicas().findLeaderProcess();
      probe.beginPhase("failover");
      leader.destroyForcibly();
      context.getLocalReplicas().restartReplica(leader);
      probe.beginPhase("peak");
    }
    List<BuildTimes> times = ParallelCalls.getResult(execution);
    figures.putValue("completions_per_s", taskCount * 1e3 / stopwatch.getElapsedMs());
    figures.putValue("large_run_ms", times.getFirst().totalMs());
    figures.putDistribution("submit_ms", times.subList(1, times.size()), BuildTimes::submitMs);
    figures.putDistribution("run_ms", times.subList(1, times.size()), BuildTimes::totalMs);
  }

  private void measureShortBuilds(BenchmarkContext context, Figures figures)
      throws InterruptedException {
    figures.putDistribution("short_build_idle_ms", executeShortBuilds(), BuildTimes::totalMs);
    int slotCount = context.getClusterSize().slotCount();
    String saturatingRun =
        submitBuild(
            new Build(
                clients.getFirst(), FarmPlans.createEndlessTasks("saturating", 2 * slotCount)));
    while (context.getClient().getStatus(saturatingRun).countTasks(TaskStatus.RUNNING)
        < slotCount - PROBE_TASK_COUNT) {
      Thread.sleep(POLL_INTERVAL);
    }
    figures.putDistribution("short_build_saturated_ms", executeShortBuilds(), BuildTimes::totalMs);
  }

  private List<BuildTimes> executeShortBuilds() {
    Build build =
        new Build(clients.getLast(), FarmPlans.createBuild("short", SHORT_BUILD_TASK_COUNT));
    List<BuildTimes> times = new ArrayList<>();
    while (times.size() < SHORT_BUILD_COUNT) {
      times.add(executeBuild(build));
    }
    return times;
  }

  /** The time lasts from the kill until the small run has been frozen, with every slot in use. */
  private void measureRestart(BenchmarkContext context, BenchmarkRun probeRun, Figures figures)
      throws IOException, InterruptedException {
    LocalReplicas replicas = context.getLocalReplicas();
    List<ProcessHandle> processes = replicas.listReplicaProcesses();
    Stopwatch stopwatch = Stopwatch.start();
    processes.forEach(ProcessHandle::destroyForcibly);
    var start =
        new FutureTask<>(
            () -> {
              replicas.restartReplicas(processes);
              return true;
            });
    Thread.startVirtualThread(start);
    while (probeRun.pauseRun().isMiss()) {
      Thread.sleep(POLL_INTERVAL);
    }
    figures.putValue("restart_all_replicas_ms", stopwatch.getElapsedMs());
    ParallelCalls.getResult(start);
    probeRun.resumeRun();
  }

  private String submitBuild(Build build) {
    var submitOptions = new SubmitOptions(false, OnFailure.STOP, UUID.randomUUID().toString());
    String run =
        build.client().submitCompressedPlan(build.plan().toByteArray(), null, submitOptions).run();
    submittedRuns.add(run);
    return run;
  }

  private BuildTimes executeBuild(Build build) {
    Stopwatch stopwatch = Stopwatch.start();
    String run = submitBuild(build);
    double submitMs = stopwatch.getElapsedMs();
    RunStatus status =
        build
            .client()
            .waitForRun(run, WaitCondition.FINISHED, options.getTimeouts().phaseTimeout());
    if (status.state() != RunState.SUCCEEDED) {
      throw new IllegalStateException(
          "%s is %s with %s, expected succeeded"
              .formatted(run, status.state(), status.taskCounts()));
    }
    finishedCount.incrementAndGet();
    return new BuildTimes(submitMs, stopwatch.getElapsedMs());
  }

  /** Neither a failover nor a restart of all replicas may rerun a task. */
  private static void checkAttempts(BenchmarkContext context, String run) {
    context.getClient().listTasks(run, TaskQuery.ALL).tasks().stream()
        .filter(task -> task.attempt() > 1)
        .forEach(
            task ->
                context.addViolation(run + ": " + task.task() + " has attempt " + task.attempt()));
  }

  private void removeRun(FreezeframeClient admin, String run) {
    if (!admin.getStatus(run).state().isFinished()) {
      admin.cancelRun(run);
    }
    if (!options.keepsRuns) {
      admin.deleteRun(run);
    }
  }
}
