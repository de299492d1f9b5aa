package dev.freezeframe.benchmarks.workload;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A generated workflow.
 *
 * <p>Live tasks run until they get a stop message, which spreads along a tree of channels. The
 * tree's root depends on a gate task, which blocks in {@code receive}, and so holds no CPU slot,
 * until it is restarted with a command that exits. Nothing has consumed anything from the gate, so
 * that restart reruns no other task.
 */
public final class Workload {
  /** The CPU request of a task that mostly sleeps: one slot holds 100 of them. */
  public static final double IDLE_CPU_COUNT = 0.01;

  private static final int STOP_TREE_FAN_OUT = 16;
  private static final double ESTIMATE_ERROR_SIGMA = 0.2;

  private final String name;
  private final Duration heartbeatInterval;
  private final List<GeneratedTask> tasks = new ArrayList<>();
  private final List<GeneratedTask> liveTasks = new ArrayList<>();
  private @Nullable GeneratedTask gate;
  private TaskProgram program = TaskProgram.NATIVE;
  private boolean omitsProgram;

  Workload(String name, Duration heartbeatInterval) {
    this.name = name;
    this.heartbeatInterval = heartbeatInterval;
  }

  public TaskProgram getProgram() {
    return program;
  }

  public void setProgram(TaskProgram program) {
    this.program = program;
  }

  /** Returns all tasks in index order. */
  public List<GeneratedTask> getTasks() {
    return Collections.unmodifiableList(tasks);
  }

  /** Returns the tasks that run until they are stopped. */
  public List<GeneratedTask> getLiveTasks() {
    return Collections.unmodifiableList(liveTasks);
  }

  /** Returns the gate, which only a workload with live tasks has. */
  public Optional<GeneratedTask> findGate() {
    return Optional.ofNullable(gate);
  }

  /** Returns the command with which a restart of the gate stops the live tasks. */
  public String formatGateExitCommand() {
    GeneratedTask exitingTask = createTask("gate");
    exitingTask.setOption(TaskOption.TASK_COUNT, tasks.size());
    exitingTask.setOutputBytes(Long.BYTES);
    return exitingTask.formatCommand(program);
  }

  /** Leaves the task program out of the inputs, since simulated workers store no files. */
  public Workload omitProgram() {
    omitsProgram = true;
    return this;
  }

  /**
   * Gives each task the {@code estimated_duration} that an earlier build could have supplied: its
   * CPU time and the time to transfer its data, with a lognormal error.
   */
  public void addDurationEstimates(double networkBytesPerSecond, RandomGenerator random) {
    for (GeneratedTask task : tasks) {
      long byteCount = task.sumInputBytes() + task.getOption(TaskOption.OUTPUT_BYTES);
      double durationMs =
          task.getOption(TaskOption.CPU_MS) + 1e3 * byteCount / networkBytesPerSecond;
      double errorFactor = Math.exp(random.nextGaussian(0, ESTIMATE_ERROR_SIGMA));
      task.setEstimatedDuration(Duration.ofMillis(1 + Math.round(durationMs * errorFactor)));
    }
  }

  public long sumOption(TaskOption option) {
    return tasks.stream().mapToLong(task -> task.getOption(option)).sum();
  }

  /** Writes the workflow into {@code directory}, which holds the {@link TaskProgram}. */
  public Path writeFile(Path directory) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode document = mapper.createObjectNode().put("name", name);
    ObjectNode definitions = document.putObject("tasks");
    for (GeneratedTask task : tasks) {
      task.setOption(TaskOption.TASK_COUNT, tasks.size());
      task.writeDefinition(
          definitions.putObject(task.getId()),
          program,
          omitsProgram ? List.of() : List.of(program.fileName));
    }
    Path file = Files.createTempFile(directory, name, ".json");
    mapper.writeValue(file.toFile(), document);
    return file;
  }

  GeneratedTask addTask(String kind) {
    tasks.add(createTask(kind));
    return tasks.getLast();
  }

  private GeneratedTask createTask(String kind) {
    GeneratedTask task = new GeneratedTask(kind, tasks.size());
    task.setOption(TaskOption.HEARTBEAT_MS, heartbeatInterval.toMillis());
    return task;
  }

  /** Adds the live tasks, their gate and the root of their stop tree. */
  List<GeneratedTask> addLiveTasks(int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      GeneratedTask task = addTask("live");
      task.setFlag(TaskOption.RUNS_UNTIL_STOP);
      task.setCpuCount(IDLE_CPU_COUNT);
      if (index > 0) {
        liveTasks.get((index - 1) / STOP_TREE_FAN_OUT).addChannel(ChannelKind.STOP, task);
      }
      liveTasks.add(task);
    }
    gate = addTask("gate");
    gate.setCpuCount(IDLE_CPU_COUNT);
    liveTasks.getFirst().addChannel(ChannelKind.STOP, gate);
    gate.setOutputBytes(Long.BYTES);
    GeneratedTask root = addTask("stop");
    root.addProducer(gate);
    root.setCpuCount(IDLE_CPU_COUNT);
    root.addChannel(ChannelKind.STOP, liveTasks.getFirst());
    return getLiveTasks();
  }
}
