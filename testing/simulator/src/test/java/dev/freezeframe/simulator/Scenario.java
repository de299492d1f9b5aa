package dev.freezeframe.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.freezeframe.coordinator.control.ClusterView;
import dev.freezeframe.coordinator.control.CommandResult;
import dev.freezeframe.coordinator.control.RunReport;
import dev.freezeframe.coordinator.epoch.MissingTask;
import dev.freezeframe.protocol.AttemptId;
import dev.freezeframe.protocol.Breakpoint;
import dev.freezeframe.protocol.EpochCommand;
import dev.freezeframe.protocol.FailurePolicy;
import dev.freezeframe.protocol.Location;
import dev.freezeframe.protocol.MissingAttempt;
import dev.freezeframe.protocol.RunCreated;
import dev.freezeframe.protocol.RunHeader;
import dev.freezeframe.protocol.TaskPlan;
import dev.freezeframe.protocol.TaskState;
import dev.freezeframe.worker.channel.endpoint.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One scripted run on a cluster without random faults. Every checker stays active. */
final class Scenario {
  static final Instruction CONNECT = new Instruction.Call(new Request.Connect(false));
  static final Instruction CONNECT_COOPERATIVELY = new Instruction.Call(new Request.Connect(true));
  static final Instruction SAFEPOINT = new Instruction.Call(new Request.Safepoint("label"));
  static final Instruction DRAIN = new Instruction.Drain(1);
  static final Duration BEYOND_FENCE_TIMEOUT = ClusterShape.FENCE_TIMEOUT.multipliedBy(2);

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  final Simulation simulation;
  final Map<String, Integer> poolDepths = new HashMap<>();
  private final List<TaskPlan.Builder> tasks = new ArrayList<>();
  private final List<Function<AttemptId, List<Instruction>>> programs = new ArrayList<>();
  private String run;

  /** Creates four workers with one slot each, so each task has a worker of its own. */
  Scenario() {
    this(new ClusterShape(4, 4, 1, false), Interceptor.NONE);
  }

  Scenario(ClusterShape shape, Interceptor interceptor) {
    simulation = new Simulation(new EventQueue(1), shape, interceptor);
    simulation.runFor(Duration.ofSeconds(1));
  }

  Scenario(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Returns a scenario for a further run on the same cluster. */
  Scenario createAnotherRun() {
    return new Scenario(simulation);
  }

  static Instruction closeChannelTo(int receiver) {
    return new Instruction.Call(new Request.CloseChannel(Workload.getTaskName(receiver)));
  }

  static Instruction computeFor(int seconds) {
    return new Instruction.Compute(Duration.ofSeconds(seconds));
  }

  static Instruction receiveWithin(Duration timeout) {
    return new Instruction.Call(new Request.Receive(1, OptionalLong.of(timeout.toNanos())));
  }

  static Instruction sendTo(int receiver) {
    return new Instruction.Send(receiver, 1, 0);
  }

  TaskPlan.Builder addTask(Instruction... program) {
    return addTask(_ -> List.of(program));
  }

  /** Adds a task whose program is chosen when an attempt is launched. */
  TaskPlan.Builder addTask(Function<AttemptId, List<Instruction>> program) {
    programs.add(program);
    tasks.add(Workload.createTask(tasks.size()));
    return tasks.getLast();
  }

  /** Submits the tasks and lets them run for half a second. */
  void startRun() {
    startRun(RunCreated.newBuilder().setFailurePolicy(FailurePolicy.FAILURE_POLICY_CONTINUE));
  }

  void startRun(RunCreated.Builder options) {
    List<TaskPlan> plans = tasks.stream().map(TaskPlan.Builder::build).toList();
    run =
        awaitReply(
            simulation.client.submitRun(
                new Workload(
                    plans,
                    poolDepths,
                    options.build(),
                    attempt -> programs.get(attempt.getTask()).apply(attempt))));
    simulation.runFor(Duration.ofMillis(500));
  }

  PendingReply<CommandResult> sendCommand(EpochCommand.Builder command) {
    return simulation.client.executeCommand(run, command);
  }

  RunReport executeCommand(EpochCommand.Builder command) {
    return awaitReply(sendCommand(command)).report();
  }

  void setSafepointBreakpoint() {
    Location.Builder location =
        Location.newBuilder().setKind(Location.Kind.SAFEPOINT).setLabel("label");
    awaitReply(
        simulation.client.setBreakpoint(
            run, Breakpoint.newBuilder().setGlob("*").setLocation(location)));
  }

  RunReport getStatus() {
    return awaitReply(simulation.client.getStatus(run));
  }

  ClusterView getCluster() {
    return awaitReply(simulation.client.getCluster());
  }

  String planWorker(int task) {
    return awaitReply(simulation.client.planWorker(run, task)).orElseThrow().getWorker();
  }

  /** Returns why each missing task is missing. */
  Map<Integer, MissingAttempt.Reason> getMissingTasks() {
    return getStatus().missingTasks().stream()
        .collect(Collectors.toMap(missing -> missing.attempt().getTask(), MissingTask::reason));
  }

  RunHeader getHeader() {
    return simulation.state.getRun(run).getHeader();
  }

  TaskState getTask(int task) {
    return simulation.state.getRun(run).getTasks(task);
  }

  List<Integer> getAttemptNumbers() {
    return simulation.state.getRun(run).getTasksList().stream()
        .map(task -> task.getCurrent().getNumber())
        .toList();
  }

  SimulatedAttempt getAttempt(int task) {
    return simulation
        .checker
        .findAttempt(simulation.state.getCurrentAttempt(run, task))
        .orElseThrow();
  }

  SimulatedWorker getWorkerOf(int task) {
    return simulation.getWorker(getTask(task).getCurrent().getWorker().getWorker());
  }

  SimulatedWorker getWorkerOf(AttemptId attempt) {
    return simulation.getWorker(
        simulation.state.getTask(attempt).getCurrent().getWorker().getWorker());
  }

  /** Drops the frames from the coordinators to {@code worker}. */
  void blockDirectives(SimulatedWorker worker) {
    simulation
        .getCoordinators()
        .forEach(
            coordinator -> simulation.network.blockFrames(coordinator.getId(), worker.getId()));
  }

  /** Delays the frames from {@code worker} to the coordinators. */
  void holdReports(SimulatedWorker worker) {
    simulation
        .getCoordinators()
        .forEach(coordinator -> simulation.network.holdFrames(worker.getId(), coordinator.getId()));
  }

  void isolateWorker(SimulatedWorker worker) {
    blockDirectives(worker);
    holdReports(worker);
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.runUntil(condition, TIMEOUT)).as("condition reached").isTrue();
  }

  void awaitState(RunHeader.State state) {
    waitUntil(() -> getHeader().getState() == state);
  }

  void freezeRun() {
    assertThat(executeCommand(Commands.createPause()).run().header().getState())
        .isEqualTo(RunHeader.State.FROZEN);
  }

  /** Heals the network, resumes the run and returns its attempt numbers once it has succeeded. */
  List<Integer> finishRun() {
    simulation.network.removeFaults();
    if (getHeader().hasPause()) {
      executeCommand(Commands.createResume());
    }
    awaitState(RunHeader.State.SUCCEEDED);
    return getAttemptNumbers();
  }

  private <T> T awaitReply(PendingReply<T> reply) {
    waitUntil(reply::isDone);
    return reply.getResult();
  }
}
